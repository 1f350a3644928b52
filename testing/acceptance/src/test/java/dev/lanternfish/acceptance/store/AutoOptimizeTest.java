package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which tables have their files merged unasked, and that nobody pays for it. */
@Timeout(180)
class AutoOptimizeTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(1, 1).withModels(1000);

  private long files(Sql sql, String table) throws SQLException {
    return (long)
        sql.number("SELECT files FROM system.relations WHERE name = '%s'".formatted(table));
  }

  @Test
  void filesAreMergedWhereThatCostsNoWriterJobOrViewAnything() throws Exception {
    try (Sql sql = cluster.connect();
        Sql writer = cluster.connect()) {
      List<String> spared = List.of("manual", "limited", "grouped", "watched");
      List<String> merged = List.of("fed", "changed", "raced", "source");
      for (String table : Iterables.concat(merged, spared)) {
        sql.run("CREATE TABLE %s (id int, body text)".formatted(table));
        for (int id = 1; id <= 4; id++) {
          sql.run("INSERT INTO %s VALUES (%d, '%s %d')".formatted(table, id, table, id));
        }
      }
      sql.run("ALTER TABLE manual SET (auto_optimize = 'off')");
      sql.run("CREATE MODEL sampler WITH (gateway = 'main', temperature = 0.7)");
      sql.run(
          "CREATE MATERIALIZED VIEW jokes AS SELECT id, ai_complete(body, model => 'sampler') FROM fed");
      sql.run("CREATE MATERIALIZED VIEW any_two AS SELECT ai_summarize(body) FROM limited LIMIT 2");
      sql.run(
          "CREATE MATERIALIZED VIEW gist AS SELECT ai_summarize(string_agg(body, ',')) FROM grouped");
      cluster.gateway().configure(Map.of("stalled", true));
      sql.run("SUBMIT JOB digest AS CREATE TABLE digest AS SELECT ai_summarize(body) FROM fed");
      sql.run(
          "SUBMIT JOB edit AS UPDATE changed SET body = ai_summarize(body) || '!' WHERE id = 1");
      sql.run(
          "SUBMIT JOB making AS CREATE MATERIALIZED VIEW made AS SELECT ai_summarize(body) FROM watched LIMIT 2");
      // After a lost race, this job fails if its source has changed too.
      sql.run(
          "SUBMIT JOB chance AS UPDATE raced SET body = ai_summarize(body) || '!' WHERE random() < 2 AND id IN (SELECT id FROM source ORDER BY random() LIMIT 4)");
      writer.run("BEGIN; DELETE FROM fed WHERE id = 2");

      sql.run("ALTER SYSTEM SET auto_optimize_delay = 0");

      for (String table : merged) {
        await().atMost(Duration.ofMinutes(1)).until(() -> files(sql, table) == 1);
      }
      sql.run("DELETE FROM fed WHERE id = 3");
      sql.run("DELETE FROM raced WHERE id = 3");
      writer.run("COMMIT");
      await().atMost(Duration.ofMinutes(1)).until(() -> files(sql, "fed") == 1);
      assertThat(sql.number("SELECT sum(id) FROM fed")).isEqualTo(1 + 4);
      for (String table : spared) {
        assertThat(files(sql, table)).as(table).isEqualTo(4);
      }

      cluster.gateway().configure(Map.of("stalled", false));
      sql.run("WAIT FOR JOB digest");
      sql.run("WAIT FOR JOB edit");
      sql.run("WAIT FOR JOB making");
      sql.run("WAIT FOR JOB chance");
      assertThat(sql.rows("SELECT id, body = 'changed ' || id FROM changed ORDER BY id"))
          .hasToString("[[1, f], [2, t], [3, t], [4, t]]");
      assertThat(sql.number("SELECT sum(id) FROM raced WHERE body <> 'raced ' || id"))
          .isEqualTo(1 + 2 + 4);
      assertThat(cluster.nodes().nodes(Role.COORDINATOR).getFirst().log())
          .content()
          .contains("Job chance goes on")
          .doesNotContain("Job edit goes on");
      assertThat(sql.number("SELECT count(*) FROM digest")).isEqualTo(4);
      cluster.gateway().reset();
      sql.run("REFRESH MATERIALIZED VIEW jokes");
      assertThat(cluster.gateway().stats().inputTokens).isZero();

      sql.run("DROP MATERIALIZED VIEW made");
      await().atMost(Duration.ofMinutes(1)).until(() -> files(sql, "watched") == 1);
    }
  }
}
