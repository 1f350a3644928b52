package dev.lanternfish.acceptance.execution;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lost worker costs time, and never a row, a wrong row or a repeated one. */
class RecoveryTest {
  private static final int FILES = 12;
  private static final int ROWS = 6000;

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1).withModels(1500);
  private static final Rig rig = new Rig(cluster);
  private Sql sql;
  private LocalNode victim;

  @BeforeAll
  static void load() throws Exception {
    rig.createTickets("tickets", FILES, ROWS / FILES);
    rig.createTickets("wide", FILES, 50_000);
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE numbers (id bigint)");
      for (int file = 0; file < 3; file++) {
        sql.run("INSERT INTO numbers SELECT generate_series(1, 300000)");
      }
    }
  }

  @BeforeEach
  void connect() throws Exception {
    cluster.nodes().up();
    sql = rig.connectCold();
    Rig.eventually()
        .until(
            () ->
                sql.number(
                        "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND state = 'active'")
                    == 3);
    victim = rig.workers().getFirst();
    cluster.gateway().reset();
  }

  @AfterEach
  void disconnect() throws Exception {
    sql.close();
  }

  private Future<List<List<String>>> startAndRunAWhile(String... statements) {
    Future<List<List<String>>> running =
        Rig.inBackground(
            () -> {
              for (String statement : List.of(statements).subList(0, statements.length - 1)) {
                sql.run(statement);
              }
              return sql.rows(statements[statements.length - 1]);
            });
    Rig.eventually().until(() -> rig.calls() > ROWS / 6);
    return running;
  }

  private Future<List<List<String>>> startWriting(String table) {
    return startAndRunAWhile(
        "CREATE TABLE %s AS SELECT id, ai_summarize(body) FROM tickets".formatted(table),
        "SELECT * FROM " + table);
  }

  private static void assertEveryRowOnce(Future<List<List<String>>> result) throws Exception {
    assertThat(result.get(3, MINUTES)).hasSize(ROWS);
    Rig.assertOwnAnswers(result.get());
  }

  @Test
  void aWriteOutlivesAKilledWorker() throws Exception {
    Future<List<List<String>>> result = startWriting("after_kill");
    victim.kill();
    assertEveryRowOnce(result);
  }

  @Test
  void aFrozenWorkerThatWakesAddsNoRows() throws Exception {
    Future<List<List<String>>> result = startWriting("after_freeze");
    Rig.signal("STOP", victim);
    try (Sql other = cluster.connect()) {
      Rig.eventually()
          .until(
              () -> other.number("SELECT count(*) FROM system.nodes WHERE role = 'worker'") == 2);
    } finally {
      Rig.signal("CONT", victim);
    }
    assertEveryRowOnce(result);
  }

  @Test
  void aPlannedStopPaysForNothingTwice() throws Exception {
    sql.run("SET model_hedging = 'off'");
    Future<List<List<String>>> result = startWriting("after_drain");
    ProcessHandle process = victim.process().orElseThrow();
    process.destroy();
    assertEveryRowOnce(result);
    process.onExit().get(2, MINUTES);
    assertThat(cluster.gateway().stats().answered).isLessThan(ROWS + ROWS / 50);
  }

  @Test
  void eachRowHasASampleOfItsOwnThatARedoneWriteFindsAgain() throws Exception {
    sql.run(
        "CREATE MODEL warm WITH (gateway = 'main', kind = 'chat', name = 'quill-small', temperature = 0.7)");
    sql.run("SET model_hedging = 'off'");
    Future<List<List<String>>> result =
        startAndRunAWhile(
            "CREATE TABLE jokes AS SELECT id, ai_complete('a joke', model => 'warm') FROM tickets",
            "SELECT DISTINCT id FROM jokes");
    Rig.eventually().until(() -> rig.calls() > ROWS * 2 / 3);
    victim.kill();
    assertThat(result.get(3, MINUTES)).hasSize(ROWS);
    // The victim had read about a third of the rows so far, and owned a third of their answers.
    assertThat(cluster.gateway().stats().answered).isBetween((long) ROWS, ROWS + ROWS / 6L);
  }

  @Test
  void aQueryWithExchangesIsReplayed() throws Exception {
    Future<List<List<String>>> result =
        startAndRunAWhile(
            "SELECT min(id), ai_summarize(body) AS summary FROM tickets GROUP BY summary ORDER BY 1");
    victim.kill();
    assertEveryRowOnce(result);
  }

  /** The join's rows come in another order each time, and all of them pass. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "wide|''",
        "wide|ORDER BY t.id % 2",
        "(SELECT id, body FROM wide WHERE id <= 30000 AND ai_filter(body, 'any?') EXCEPT SELECT 0, '')|''",
        "(SELECT id, max(body) AS body FROM wide GROUP BY id)|''",
        "(SELECT 50 * row_number() OVER (PARTITION BY id % 50 ORDER BY id, body) - id % 50 AS id, body FROM wide)|''"
      })
  void aReplayDoesNotSpendALimitsAllowanceAgain(String rows, String order) throws Exception {
    int limit = ROWS / 2;
    cluster.gateway().configure(Map.of("true_percent", 100));
    sql.run("SET model_hedging = 'off'");
    sql.run("DROP TABLE IF EXISTS chosen");
    Future<List<List<String>>> result =
        startAndRunAWhile(
            """
            CREATE TABLE chosen AS SELECT t.id FROM %s t JOIN wide u ON t.id = u.id
            WHERE ai_filter(t.body, 'any?') %s LIMIT %d"""
                .formatted(rows, order, limit),
            "SELECT DISTINCT id FROM chosen");
    victim.kill();
    assertThat(result.get(3, MINUTES)).hasSize(limit);
    assertThat(cluster.gateway().stats().distinctInputs).isLessThanOrEqualTo(limit + 3 * 16);
  }

  @Test
  @KnownBug(value = "K10", failure = "to be less than or equal to", intermittent = true)
  void aReplayOfASampleDoesNotSpendALimitsAllowanceAgain() throws Exception {
    aReplayDoesNotSpendALimitsAllowanceAgain("(SELECT * FROM wide WHERE random() < 0.5)", "");
  }

  /** The window's keys do not show that no two rows tie. */
  @Test
  @KnownBug(value = "K10", failure = "to be less than or equal to", intermittent = true)
  void aReplayOfAWindowWithTiesDoesNotSpendALimitsAllowanceAgain() throws Exception {
    aReplayDoesNotSpendALimitsAllowanceAgain(
        "(SELECT 50 * row_number() OVER (PARTITION BY id % 50 ORDER BY id) - id % 50 AS id, body FROM wide)",
        "");
  }

  /** Here the calls stand above a join with the LIMIT's rows, and run on the workers. */
  @Test
  void aReplayDoesNotChooseOtherRowsForAWrite() throws Exception {
    int limit = ROWS / 2;
    sql.run("SET model_hedging = 'off'");
    Future<List<List<String>>> result =
        startAndRunAWhile(
            "CREATE TABLE batch AS SELECT id, ai_summarize(body) FROM wide WHERE id IN (SELECT id FROM wide WHERE random() < 0.008 LIMIT %d)"
                .formatted(limit),
            "SELECT DISTINCT id FROM batch");
    victim.kill();
    assertThat(result.get(3, MINUTES)).hasSize(limit);
    assertThat(cluster.gateway().stats().distinctInputs).isEqualTo(limit);
  }

  @Test
  void aReplayDoesNotChooseOtherRowsForAQuery() throws Exception {
    int limit = ROWS / 2;
    sql.run("SET model_hedging = 'off'");
    Future<List<List<String>>> result =
        startAndRunAWhile(
            "SELECT count(ai_summarize(body)) FROM wide WHERE id IN (SELECT id FROM wide WHERE random() < 0.008 LIMIT %d)"
                .formatted(limit));
    victim.kill();
    assertThat(result.get(3, MINUTES)).containsExactly(List.of(String.valueOf(limit)));
    assertThat(cluster.gateway().stats().distinctInputs).isLessThanOrEqualTo(limit + 3 * 16);
  }

  @Test
  void onceRowsHaveLeftTheErrorIsRetryable() throws Exception {
    sql.connection().setAutoCommit(false);
    try (Statement statement = sql.connection().createStatement()) {
      statement.setFetchSize(1000);
      ResultSet rows =
          statement.executeQuery("SELECT id, repeat('x', 100) || id FROM numbers ORDER BY 2");
      for (LocalNode worker : rig.workers().subList(0, 2)) {
        worker.kill();
      }
      assertThatThrownBy(
              () -> {
                while (rows.next()) {
                  assertThat(rows.getLong(1)).isPositive();
                }
              })
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    }
  }
}
