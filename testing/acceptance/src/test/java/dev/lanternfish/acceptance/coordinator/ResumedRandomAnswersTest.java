package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job that goes on finds the answers above temperature 0 that it has paid for. */
@Timeout(180)
class ResumedRandomAnswersTest {
  /** The calls that can be open, and so lost, when the budget ends the first run. */
  private static final int OPEN_CALLS = 32;

  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(400);

  @BeforeAll
  static void createModel() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("ALTER GATEWAY main SET (max_in_flight = %d)".formatted(OPEN_CALLS));
      sql.run("CREATE MODEL warm WITH (gateway = 'main', name = 'quill-small', temperature = 0.7)");
    }
  }

  @Test
  void groupsThatCountTheirRows() throws Exception {
    assertBoughtOnce("counted", "SELECT id / 2, count(*) FROM numbers WHERE %s GROUP BY 1");
  }

  @Test
  @KnownBug("Z4244")
  void groupsThatStopAtTheirFirstMatch() throws Exception {
    assertBoughtOnce("matched", "SELECT DISTINCT id / 2 FROM numbers WHERE %s");
  }

  @Test
  @KnownBug("Z4245")
  void aLimitOverASubquery() throws Exception {
    assertBoughtOnce(
        "limited",
        "SELECT id FROM numbers WHERE id IN (SELECT id / 2 FROM numbers WHERE %s) ORDER BY id LIMIT 200");
  }

  private static void assertBoughtOnce(String name, String query) throws Exception {
    String rows =
        query.formatted(
            "id <= 600 AND ai_filter('[tag:%s] ' || id, 'Is it?', model => 'warm')"
                .formatted(name));
    try (Sql sql = cluster.connect()) {
      sql.run("SET model_hedging = off; SET max_model_calls = 150");
      sql.run("SUBMIT JOB %s AS CREATE TABLE %s AS %s".formatted(name, name, rows));
      assertFails(sql, "WAIT FOR JOB " + name, "53400");
      sql.run("RESET max_model_calls; RESUME JOB %s; WAIT FOR JOB %s".formatted(name, name));
    }
    List<Long> repeats = cluster.gateway().stats().repeats.getOrDefault(name, List.of());
    assertThat(repeats.stream().mapToLong(Long::longValue).sum()).isLessThanOrEqualTo(OPEN_CALLS);
  }
}
