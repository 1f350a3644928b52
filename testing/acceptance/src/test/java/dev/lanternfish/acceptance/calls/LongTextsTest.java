package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LongTextsTest {
  /** The gateway's port takes connections, and nobody reads them. */
  @Test
  void textsThatWaitForASlowGatewayLeaveTheLinksTheirMemory() throws Exception {
    try (ServerSocket slow = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        TestCluster cluster = TestCluster.start(2, 1);
        Sql sql = cluster.connect()) {
      sql.run(
          "CREATE GATEWAY slow WITH (url = 'http://127.0.0.1:%d/v1', requests_per_second = 1000)"
              .formatted(slow.getLocalPort()));
      sql.run("CREATE MODEL slow WITH (gateway = 'slow')");
      sql.run(
          "CREATE TABLE books AS SELECT repeat(md5(i::text), 480000) AS body FROM generate_series(1, 40) i");
      sql.run("SET statement_timeout = '10s'");
      assertThatThrownBy(() -> sql.run("SELECT count(ai_summarize(body)) FROM books"))
          .hasFieldOrPropertyWithValue("SQLState", "57014");
      for (LocalNode node : cluster.nodes().nodes()) {
        assertThat(Files.readString(node.log()).contains("OutOfMemoryError"))
            .as(node.name())
            .isFalse();
      }
    }
  }

  /**
   * With only stored answers allowed, the texts are computed but never sent. No heap has room for
   * all.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ai_complete(repeat('a', 15000000 - id) || id) FROM ids WHERE id > 2000",
        "SELECT ai_complete(repeat('a', CASE WHEN id > 2000 THEN 15000000 ELSE 1 END) || id) FROM ids"
      })
  void longTextsThatACallComputesFromShortRowsFitInMemory(String query) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1).withModels(1000);
        Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE ids AS SELECT id FROM generate_series(1, 2064) id");
      sql.run("SET model_cache = 'only'; SET model_sub_batch = 64");

      assertThat(sql.rows(query)).hasSize(query.contains("WHERE") ? 64 : 2064);
    }
  }
}
