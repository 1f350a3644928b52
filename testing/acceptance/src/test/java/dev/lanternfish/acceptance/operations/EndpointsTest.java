package dev.lanternfish.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EndpointsTest {
  private static final String KEY = "sk-a-key-that-must-stay-hidden";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(1, 1, shape -> shape, Map.of("MODEL_KEY", KEY, "LANTERNFISH_LOG", "DEBUG"))
          .withModels(100);

  @Test
  void everyNodeServesMetricsAndHealth() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("SELECT ai_complete('hello')");
    }

    for (LocalNode node : cluster.nodes().nodes()) {
      assertThat(get(node, "/health", "").statusCode()).isEqualTo(200);
      assertThat(get(node, "/ready", "").statusCode()).isEqualTo(200);
      assertThat(get(node, "/metrics", "").body()).contains("lanternfish_cluster_members 2.0");
    }
    assertThat(get(cluster.nodes().nodes().getLast(), "/metrics", "").body())
        .containsPattern("lanternfish_gateway_requests_total\\{gateway=\"main\".*} [1-9]");
  }

  @Test
  void logsNameAFailedStatementButNeitherItsTextNorTheKey() throws Exception {
    String id;
    try (Sql sql = cluster.connect()) {
      sql.run("ALTER GATEWAY main SET (api_key_env = 'MODEL_KEY')");
      assertThatThrownBy(() -> sql.run("SELECT ai_complete('POISON confidential')"))
          .hasMessageNotContaining(KEY);
      assertThatThrownBy(() -> sql.run("SELECT t::int FROM unnest(ARRAY['confidential']) t"))
          .hasMessageContaining("invalid input");
      id =
          sql.rows(
                  "SELECT query_id FROM system.queries WHERE state = 'failed' AND sql LIKE '%POISON%'")
              .getFirst()
              .getFirst();
    }

    for (LocalNode node : cluster.nodes().nodes()) {
      assertThat(Files.readString(node.log())).doesNotContain(KEY, "confidential");
    }
    assertThat(Files.readString(cluster.nodes().nodes().getFirst().log())).contains(id);
  }

  @Test
  void aGatewayIsNeverSentTheClustersSecret() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE GATEWAY other WITH (url = '%s', api_key_env = 'LANTERNFISH_SECRET')"
              .formatted(cluster.gateway().url()));
      sql.run("CREATE MODEL elsewhere WITH (gateway = 'other')");

      assertThatThrownBy(() -> sql.run("SELECT ai_complete('[tag:other]', model => 'elsewhere')"))
          .hasMessageContaining("no usable LANTERNFISH_SECRET");
    }
    assertThat(cluster.gateway().stats().tag("other").arrivals).isZero();
  }

  @Test
  void theIcebergCatalogListsWhatAUserMayRead() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE shown (a int); CREATE TABLE hidden (a int); CREATE USER ana PASSWORD 'pw'; GRANT SELECT ON shown TO ana");
      sql.run(
          "CREATE MATERIALIZED VIEW unfilled AS TABLE shown WITH NO DATA; GRANT SELECT ON unfilled TO ana");
    }
    LocalNode coordinator = cluster.nodes().nodes().getFirst();

    assertThat(get(coordinator, "/iceberg/v1/namespaces/public/tables", "ana:pw").body())
        .contains("shown")
        .doesNotContain("hidden", "unfilled");
    assertThat(get(coordinator, "/iceberg/v1/namespaces/public/tables", "ana:wrong").statusCode())
        .isEqualTo(401);
  }

  private static HttpResponse<String> get(LocalNode node, String path, String login)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.status().httpPort() + path))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
