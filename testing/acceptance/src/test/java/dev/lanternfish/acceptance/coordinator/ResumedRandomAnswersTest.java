package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.execution.HalfDoneJob;
import dev.lanternfish.acceptance.execution.NumberingGateway;
import dev.lanternfish.acceptance.execution.RandomAnswerQueries;
import dev.lanternfish.acceptance.execution.RandomAnswerQueries.Generated;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that goes on finds the answers above temperature 0 that it has paid for. */
@Timeout(180)
class ResumedRandomAnswersTest {
  /** The calls that can be open, and so lost, when the budget ends the first run. */
  private static final int OPEN_CALLS = 32;

  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(400);

  @AutoClose private static final NumberingGateway numbers = new NumberingGateway();

  @BeforeAll
  static void createModel() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("ALTER GATEWAY main SET (max_in_flight = %d)".formatted(OPEN_CALLS));
      sql.run("CREATE MODEL warm WITH (gateway = 'main', name = 'quill-small', temperature = 0.7)");
      numbers.createModel(sql);
      RandomAnswerQueries.createSources(sql, cluster.dir());
    }
  }

  @Test
  void groupsThatCountTheirRows() throws Exception {
    assertBoughtOnce("counted", "SELECT id / 2, count(*) FROM numbers WHERE %s GROUP BY 1");
  }

  @Test
  void groupsThatStopAtTheirFirstMatch() throws Exception {
    assertBoughtOnce("matched", "SELECT DISTINCT id / 2 FROM numbers WHERE %s");
  }

  @Test
  void aLimitOverASubquery() throws Exception {
    assertBoughtOnce(
        "limited",
        "SELECT id FROM numbers WHERE id IN (SELECT id / 2 FROM numbers WHERE %s) ORDER BY id LIMIT 200");
  }

  @Test
  void aLimitOverExists() throws Exception {
    assertBoughtOnce(
        "searched",
        "SELECT id FROM numbers n WHERE EXISTS (SELECT FROM numbers WHERE id / 2 = n.id AND %s) ORDER BY id LIMIT 200");
  }

  @Test
  void generatedJobsThatAreResumedOrRestarted() throws Exception {
    var queries = new RandomAnswerQueries(4, cluster.dir());
    List<HalfDoneJob> restarted = new ArrayList<>();
    try (Sql sql = cluster.connect()) {
      for (int i = 0; i < 6; i++) {
        HalfDoneJob.creatingTable(sql, "resumed" + i, next(queries, i, sql), numbers)
            .assertFinishesWithItsAnswers(sql);
        restarted.add(
            HalfDoneJob.creatingTable(sql, "restarted" + i, next(queries, i, sql), numbers));
      }
    }
    cluster.nodes().down();
    cluster.nodes().up();
    try (Sql sql = cluster.connect()) {
      for (HalfDoneJob job : restarted) {
        job.assertFinishesWithItsAnswers(sql);
      }
    }
  }

  private static Generated next(RandomAnswerQueries queries, int turn, Sql sql)
      throws SQLException {
    Generated query = queries.next(sql);
    return turn % 2 == 0 ? query : query.underLimits();
  }

  /** Each job updates all of a table's rows, which a merge moves to another file meanwhile. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE $ SET a = @",
        "UPDATE $ SET a = @ FROM (SELECT k FROM keys_b GROUP BY k) b WHERE $.k = b.k",
        "UPDATE $ SET a = (SELECT @ FROM keys_b WHERE k = $.k GROUP BY k)",
        "MERGE INTO $ USING (SELECT DISTINCT k FROM keys_b) b ON $.k = b.k WHEN MATCHED THEN UPDATE SET a = @"
      })
  void aJobThatLosesARace(String statement) throws Exception {
    String name = "raced" + Integer.toHexString(statement.hashCode());
    var update = new Generated(statement.replace("$", name), 30);
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE %s (k int, a text) WITH (auto_optimize = 'off')".formatted(name));
      for (int file = 0; file < 3; file++) {
        sql.run("INSERT INTO %s (k) SELECT i %% 3 FROM generate_series(1, 10) i".formatted(name));
      }
      HalfDoneJob job =
          HalfDoneJob.running(
              sql, update.asking(NumberingGateway.MODEL, name), name, update, numbers);
      sql.run("OPTIMIZE " + name);
      job.assertFinishesWithItsAnswers(sql);
    }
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
