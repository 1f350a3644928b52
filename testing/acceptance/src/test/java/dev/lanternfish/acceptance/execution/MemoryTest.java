package dev.lanternfish.acceptance.execution;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Waiting holds no thread and a bounded number of bytes, on a worker of 1 GB. */
class MemoryTest {
  private static final NodeMemory BUDGET = NodeMemory.parse("1g");
  private static final int ROWS = 50_000;
  private static final String THREADS = "jvm_threads_live_threads";

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(1, 1, shape -> shape.withWorkerMemory(BUDGET), Map.of()).withModels(3000);

  private static final Rig rig = new Rig(cluster);
  private static long workerPid;

  @BeforeAll
  static void load() throws Exception {
    rig.createTickets("tickets", 2, ROWS / 2);
    workerPid = worker().process().orElseThrow().pid();
  }

  private static LocalNode worker() throws IOException {
    return rig.workers().getFirst();
  }

  @BeforeEach
  void resetGateway() {
    cluster.gateway().reset();
  }

  @AfterEach
  void theWorkerStayedWithinItsBudgetAndHoldsNothing() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    String peak =
        Files.readAllLines(Path.of("/proc/%d/status".formatted(workerPid))).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .findAny()
            .orElseThrow();
    assertThat(Long.parseLong(peak.replaceAll("\\D", "")) << 10).isLessThan(BUDGET.totalBytes());
    Rig.eventually().until(() -> rig.workerMetric(Rig.BUFFERED_BYTES) == 0);
  }

  @Test
  void aStalledGatewayStopsAScanOfMoreTextThanTheWorkerHasMemory() throws Exception {
    try (Sql sql = rig.connectCold();
        Sql other = cluster.connect()) {
      sql.run(
          "CREATE TABLE long_tickets AS SELECT id, body || repeat('x', 100000) AS body FROM tickets WHERE id <= 12000");
      cluster.gateway().configure(Map.of("stalled", true));
      Rig.inBackground(() -> sql.rows("SELECT id, body, ai_summarize(body) FROM long_tickets"));
      assertThat(Rig.settled(rig::calls)).isLessThan(2000);
      assertThat(Rig.settled(() -> rig.workerMetric(Rig.BUFFERED_BYTES)))
          .isLessThan(BUDGET.operatorBytes());
      assertThat(other.number("SELECT sum(id) FROM tickets")).isEqualTo(ROWS * (ROWS + 1.0) / 2);
      sql.connection().unwrap(PGConnection.class).cancelQuery();
    }
  }

  /** While the gateway stalls, nothing drains what the statements have read. */
  @Test
  void manyQueriesAboutRowsOfMegabytesRunOrFailAlone() throws Exception {
    int statements = 40;
    int repeats = 6_000_000 / 32;
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE wide AS SELECT i AS id, repeat(md5(i::text), %d) AS body FROM generate_series(1, 4) i"
              .formatted(repeats));
    }
    cluster.gateway().configure(Map.of("stalled", true, "context_tokens", 10_000_000));
    List<Future<Boolean>> ran =
        IntStream.range(0, statements)
            .mapToObj(_ -> Rig.inBackground(() -> asksAboutWideRows(32 * repeats)))
            .toList();
    Rig.settled(rig::calls);
    try (Sql other = cluster.connect()) {
      assertThat(other.number("SELECT sum(id) FROM tickets")).isEqualTo(ROWS * (ROWS + 1.0) / 2);
    }
    Rig.settled(() -> rig.workerMetric(Rig.BUFFERED_BYTES));
    cluster.gateway().configure(Map.of("stalled", false));

    int finished = 0;
    for (Future<Boolean> each : ran) {
      finished += each.get(3, MINUTES) ? 1 : 0;
    }
    assertThat(finished).isPositive();
    assertThat(worker().log()).content().doesNotContain("OutOfMemoryError");
  }

  /** False if it was refused for want of memory. */
  private static boolean asksAboutWideRows(int length) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(sql.rows("SELECT id, length(body), ai_summarize('a ' || body) FROM wide"))
          .extracting(row -> row.getFirst() + " " + row.get(1))
          .containsExactlyInAnyOrder("1 " + length, "2 " + length, "3 " + length, "4 " + length);
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("53200");
      return false;
    }
  }

  @Test
  void aClientThatStopsReadingStopsTheCalls() throws Exception {
    try (Sql sql = rig.connectCold()) {
      CopyOut copy =
          sql.connection()
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT repeat('x', 1000), ai_summarize(body) FROM tickets) TO STDOUT");
      assertThat(Rig.settled(rig::calls)).isLessThan(ROWS / 2);
      assertThat(copy.readFromCopy()).isNotEmpty();
      sql.connection().abort(Runnable::run);
    }
  }

  @Test
  void idleCursorsMakeRoomForOtherStatementsAndThenGoOn() throws Exception {
    List<ResultSet> cursors = new ArrayList<>();
    try (Sql sql = cluster.connect()) {
      sql.connection().setAutoCommit(false);
      // Their readers alone would fill the worker's pool.
      for (int cursor = 0; cursor < 130; cursor++) {
        Statement statement = sql.connection().createStatement();
        statement.setFetchSize(1000);
        cursors.add(statement.executeQuery("SELECT id, body FROM tickets"));
      }
      for (ResultSet rows : cursors.subList(0, 5)) {
        List<Long> ids = new ArrayList<>();
        while (rows.next()) {
          ids.add(rows.getLong(1));
        }
        assertThat(ids.stream().sorted().toList())
            .isEqualTo(LongStream.rangeClosed(1, ROWS).boxed().toList());
      }
    }
  }

  @Test
  void hundredsOfStatementsQueueAndAllFinish() throws Exception {
    int statements = 200;
    int rowsEach = 10;
    long threadsBefore = rig.workerMetric(THREADS);
    cluster.gateway().configure(Map.of("stalled", true));
    List<Future<List<List<String>>>> results =
        IntStream.range(0, statements)
            .mapToObj(
                number ->
                    Rig.inBackground(
                        () -> {
                          try (Sql sql = rig.connectCold()) {
                            return sql.rows(
                                "SELECT id, ai_summarize(body), ai_complete(ai_summarize(body)) FROM tickets WHERE id %% %d = %d"
                                    .formatted(ROWS / rowsEach, number));
                          }
                        }))
            .toList();
    try (Sql sql = cluster.connect()) {
      Rig.eventually()
          .until(
              () ->
                  sql.number(
                          "SELECT count(*) FROM system.queries WHERE state IN ('queued', 'running')")
                      > statements);
      assertThat(Rig.settled(() -> cluster.gateway().stats().distinctInputs))
          .isLessThan(statements * rowsEach);
      assertThat(sql.number("SELECT sum(id) FROM tickets")).isEqualTo(ROWS * (ROWS + 1.0) / 2);
    }
    assertThat(rig.workerMetric(THREADS)).isLessThan(threadsBefore + statements / 2);
    cluster.gateway().configure(Map.of("stalled", false));
    for (Future<List<List<String>>> result : results) {
      assertThat(result.get(3, MINUTES)).hasSize(rowsEach);
      Rig.assertOwnAnswers(result.get());
    }
  }
}
