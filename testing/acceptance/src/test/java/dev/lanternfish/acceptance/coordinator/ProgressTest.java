package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.inBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement's progress is the share of its calls that the gateway has answered. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProgressTest {
  private static final double CALLS = 2000;

  @AutoClose private final TestCluster cluster = TestCluster.start(1, 2).withModels(400);

  @BeforeAll
  void createTickets() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE tickets WITH (partitioning = 'month') AS"
              + " SELECT id, id / 2000 AS month FROM generate_series(0, 19999) id");
    }
  }

  /** The conditions are such that no file can be skipped by its statistics. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clustered | $job SELECT $ask FROM tickets WHERE month % 10 = 7
          scattered | $job SELECT $ask FROM tickets WHERE id % 10 = 7
          guarded | $job SELECT CASE WHEN month % 10 = 7 THEN $ask END FROM tickets
          staged | $job SELECT $ask FROM (SELECT id FROM tickets GROUP BY id HAVING max(month) = 7) t
          streamed | SELECT count($ask) FROM tickets WHERE month % 10 = 7
          """)
  void rowsThatNeedNoAnswerAreNoProgress(String name, String template) throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    String statement =
        template
            .replace("$job", "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS".formatted(name))
            .replace("$ask", "ai_complete('[tag:%s] ' || id)".formatted(name));
    String running =
        " FROM system.queries WHERE state = 'running' AND sql LIKE '%%tag:' || '%s%%'"
            .formatted(name);
    try (Sql user = cluster.connect();
        Sql watcher = cluster.connect()) {
      var _ = inBackground(user, statement);
      await().atMost(Duration.ofMinutes(1)).until(() -> answered(name) > CALLS / 8);
      cluster.gateway().configure(Map.of("stalled", true));

      await()
          .untilAsserted(
              () ->
                  assertThat(watcher.number("SELECT progress" + running))
                      .isCloseTo(answered(name) / CALLS, within(0.01)));
      watcher.run(
          "CANCEL QUERY '%s'"
              .formatted(watcher.rows("SELECT query_id" + running).getFirst().getFirst()));
    }
  }

  private long answered(String tag) {
    return cluster.gateway().stats().tag(tag).answered;
  }
}
