package dev.lanternfish.acceptance.operations;

import static dev.lanternfish.acceptance.operations.Deployment.COORDINATOR;
import static dev.lanternfish.acceptance.operations.Deployment.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The shipped rules, with only their waits cut short. */
@Timeout(600)
class AlertsTest {
  private static final Path RULES =
      Path.of(System.getProperty("lanternfish.home"), "deploy/alerts.yml");

  @Test
  void eachAlertFiresWhenItsTroubleComes(@TempDir Path dir) throws Exception {
    String rules =
        Files.readString(RULES)
            .replaceAll("for: \\d+m", "for: 0s")
            .replace("stalled_seconds) > 60", "stalled_seconds) > 2");
    try (var model = FakeModel.start(Map.of("median", "5ms", "tail_share", 0, "quota", 0));
        var cluster = new Deployment(dir)) {
      cluster.start(COORDINATOR, "worker");
      List<String> targets =
          List.of(cluster.httpAddress(COORDINATOR), cluster.httpAddress("worker"));
      try (var prometheus = new Prometheus(dir, rules, targets);
          Sql sql = cluster.connect(cluster.adminPassword())) {
        sql.run(
            "CREATE GATEWAY main WITH (url = '%s', requests_per_second = 1000, tokens_per_minute = 10000000)"
                .formatted(model.url()));
        sql.run(
            "CREATE MODEL small WITH (gateway = 'main', name = 'quill-small', input_price = 1)");
        sql.run(
            "CREATE MODEL dear WITH (gateway = 'main', name = 'quill-large', input_price = 1000000)");
        sql.run("SELECT ai_complete('hello')");
        eventually(
            "the rules to run on figures from both nodes",
            () ->
                prometheus
                    .labels(
                        "lanternfish:quota_used:ratio and on () lanternfish_model_cost_today > 0 and on () lanternfish_gateway_replies_total{status='200'} > 0",
                        "gateway")
                    .contains("main"));
        assertThat(firing(prometheus)).isSubsetOf("LanternfishNodeNotReady");

        sql.run("SELECT ai_complete(repeat('word ', 2000), model => 'dear')");
        sql.run("CREATE TABLE t AS SELECT n FROM generate_series(0, 19) n");
        sql.run("SUBMIT JOB broken AS CREATE TABLE u AS SELECT 1 / n FROM t");
        model.client().configure(Map.of("fail_with", "unavailable"));
        sql.run("SUBMIT JOB stuck AS CREATE TABLE v AS SELECT ai_summarize('ticket ' || n) FROM t");
        sql.run(
            "ALTER USER admin SET daily_model_cost = "
                + sql.number("SELECT sum(cost) * 1.05 FROM system.usage"));
        cluster.renewCertificate(3);
        awaitFiring(
            prometheus,
            "Overspend",
            "DailyLimitNear",
            "JobFailed",
            "JobStuck",
            "QuotaIdle",
            "GatewayErrors",
            "CertificateExpiring");

        eventually(
            "the outage to be named",
            () -> !sql.rows("SELECT 1 FROM system.job_time WHERE cause = 'gateway'").isEmpty());
        model.client().configure(Map.of("fail_with", "none"));
        sql.run("WAIT FOR JOB stuck");
        assertThat(
                sql.number(
                    "SELECT seconds FROM system.job_time WHERE name = 'stuck' AND cause = 'gateway'"))
            .isPositive();
        eventually(
            "the job's alerts to end",
            () ->
                firing(prometheus).stream()
                    .noneMatch(name -> name.matches(".*(JobStuck|QuotaIdle)")));

        Files.writeString(cluster.certificate, "no certificate");
        // Both copies of the head must go at once, or a node writes the first again.
        Path catalog = cluster.store.resolve("catalog");
        Path aside = Files.move(catalog, dir.resolve("catalog"));
        for (String copy : List.of("head", "head-next")) {
          Files.move(aside.resolve(copy), dir.resolve(copy));
        }
        Files.move(aside, catalog);
        for (String node : cluster.nodes()) {
          eventually(
              node + " to miss the store",
              () -> cluster.get(node, "/ready").body().contains("store"));
        }
        awaitFiring(prometheus, "ReloadFailing", "NodeNotReady");
        Files.move(dir.resolve("head"), catalog.resolve("head"));
        for (String node : cluster.nodes()) {
          eventually(node + " to recover", () -> cluster.get(node, "/ready").statusCode() == 200);
        }
      }
    }
    assertThat(Pattern.compile("- alert:").matcher(rules).results())
        .as("alerts, each awaited above")
        .hasSize(9);
  }

  private static void awaitFiring(Prometheus prometheus, String... alerts) {
    for (String alert : alerts) {
      eventually(alert, () -> firing(prometheus).contains("Lanternfish" + alert));
    }
  }

  private static List<String> firing(Prometheus prometheus) throws Exception {
    return prometheus.labels("ALERTS{alertstate='firing'}", "alertname");
  }
}
