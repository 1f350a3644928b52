package dev.lanternfish.acceptance.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.lanternfish.acceptance.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whatever clients send or leave unread may be refused, but never fills the coordinator's heap. */
@Timeout(120)
class SessionMemoryTest {
  @AutoClose private final SmallNodes nodes = SmallNodes.start();
  @AutoClose private final Closer clients = Closer.create();

  private Wire connect() throws Exception {
    return clients.register(new Wire(nodes.cluster()));
  }

  /** A failure of the clients is reported only if no node's log explains it. */
  private void assertSurvives(ThrowingCallable load) throws Exception {
    Throwable failure = catchThrowable(load);
    nodes.assertNoHeapWasFull();
    assertThat(failure).isNull();
    assertThat(nodes.ask("SELECT 7")).startsWith("7");
  }

  @Test
  void preparedStatements() throws Exception {
    String list = IntStream.range(100_000, 108_000).mapToObj(String::valueOf).collect(joining(","));
    Wire wire = connect();

    assertSurvives(
        () -> {
          List<String> errors = List.of();
          for (int i = 0; i < 1500 && errors.isEmpty(); i++) {
            errors =
                wire.ask(Wire.parse("s" + i, "SELECT %d IN (%s)".formatted(i, list)), Wire.sync());
          }
          assertThat(errors).isSubsetOf("ERROR 53200");
        });
  }

  @Test
  void portalsWithLongParameters() throws Exception {
    Wire wire = connect();
    wire.ask("BEGIN");
    wire.ask(Wire.parse("length", "SELECT length($1)"), Wire.sync());
    String value = "x".repeat(400_000);

    assertRefusedAtLast(i -> wire.ask(Wire.bind("p" + i, "length", value), Wire.sync()));
    assertThat(
            wire.ask(
                Wire.parse("end", "ROLLBACK"),
                Wire.bind("", "end"),
                Wire.execute("", 0),
                Wire.sync()))
        .containsExactly("ROLLBACK");
    assertThat(wire.ask(Wire.bind("", "length", value), Wire.execute("", 0), Wire.sync()))
        .startsWith("400000");
  }

  @Test
  void savepointsWithLongSettings() throws Exception {
    Wire wire = connect();
    wire.ask("BEGIN");

    assertRefusedAtLast(
        i -> wire.ask("SET query_tag = '%s'; SAVEPOINT s".formatted("x".repeat(1_000_000))));
  }

  @Test
  void oneUserLeavesRoomForOthersAndGivesAllBackByLeaving() throws Exception {
    nodes.run("CREATE USER ana PASSWORD 'her-password'");
    String sql = "SELECT 7 -- " + "x".repeat(60_000);
    try (Wire ana = new Wire(nodes.cluster(), "ana", "her-password")) {
      assertRefusedAtLast(i -> ana.ask(Wire.parse("s" + i, sql), Wire.sync()));

      assertThat(ana.ask("SELECT 7")).startsWith("7");
      assertThat(connect().ask(Wire.parse("other", sql), Wire.sync())).isEmpty();
    }
    Wire again = clients.register(new Wire(nodes.cluster(), "ana", "her-password"));
    Rig.eventually().until(() -> again.ask(Wire.parse("", sql), Wire.sync()).isEmpty());
    for (int i = 0; i < 500; i++) {
      assertThat(again.ask(Wire.parse("s" + i, sql), Wire.sync())).isEmpty();
    }
  }

  @Test
  void queriesThatHaveEndedKeepNothingInOpenTransactions() throws Exception {
    String ids =
        IntStream.range(0, 100_000).mapToObj(String::valueOf).collect(joining(",", "{", "}"));

    assertSurvives(
        () -> {
          for (int session = 0; session < 60; session++) {
            Wire wire = connect();
            wire.ask("BEGIN");
            assertThat(
                    wire.ask(
                        Wire.parse("", "SELECT cardinality($1::bigint[])"),
                        Wire.bind("", "", ids),
                        Wire.execute("", 0),
                        Wire.execute("", 0),
                        Wire.sync()))
                .containsExactly("100000", "SELECT 1", "SELECT 0");
          }
        });
  }

  /** Their trees would take all the heap. */
  @Test
  void driversCachesOfStatementsAreNotRefused() throws Exception {
    String list = IntStream.range(1000, 2000).mapToObj(String::valueOf).collect(joining(","));
    List<Wire> pool = new ArrayList<>();
    for (int session = 0; session < 24; session++) {
      pool.add(connect());
    }

    assertSurvives(
        () -> {
          for (Wire wire : pool) {
            for (int i = 0; i < 256; i++) {
              wire.send(Wire.parse("s" + i, "SELECT %d IN (%s)".formatted(1000 + i, list)));
            }
            wire.send(Wire.sync());
          }
          for (Wire wire : pool) {
            assertThat(wire.readUntil('Z')).isEmpty();
            assertThat(wire.ask(Wire.bind("", "s0"), Wire.execute("", 0), Wire.sync()))
                .startsWith("t");
          }
        });
  }

  private interface Step {
    List<String> run(int number) throws Exception;
  }

  private void assertRefusedAtLast(Step step) throws Exception {
    assertSurvives(
        () -> {
          for (int i = 0; !step.run(i).contains("ERROR 53200"); i++) {
            assertThat(i).as("steps that were not refused").isLessThan(2000);
          }
        });
  }

  @Test
  void rowsThatOpenTransactionsHaveInserted() throws Exception {
    nodes.run("CREATE TABLE notes (body text)");
    String insert = "INSERT INTO notes VALUES ('%s')".formatted("x".repeat(60_000));

    assertSurvives(
        () -> {
          List<Callable<Void>> sessions = new ArrayList<>();
          for (int session = 0; session < 30; session++) {
            Wire wire = connect();
            sessions.add(() -> insertWithoutCommit(wire, insert));
          }
          try (ExecutorService sixAtATime = Executors.newFixedThreadPool(6)) {
            for (Future<Void> session : sixAtATime.invokeAll(sessions)) {
              session.get();
            }
          }
        });
  }

  private static Void insertWithoutCommit(Wire wire, String insert) throws Exception {
    wire.ask("BEGIN");
    for (int row = 0; row < 250; row++) {
      assertThat(wire.ask(insert)).isSubsetOf("INSERT 0 1", "ERROR 53200", "ERROR 25P02");
    }
    return null;
  }

  @Test
  void messagesThatWaitBehindBusyStatements() throws Exception {
    nodes.cluster().withModels(500).gateway().configure(Map.of("tail_max", "10000s"));
    byte[] waiting = Wire.query("SELECT 1 -- " + "x".repeat(50_000));
    AtomicLong sent = new AtomicLong();

    assertSurvives(
        () -> {
          for (int session = 0; session < 120; session++) {
            Wire wire = connect();
            wire.send(Wire.query("SELECT ai_complete('SLOWROW')"));
            var _ =
                Rig.inBackground(
                    () -> {
                      for (int message = 0; message < 90; message++) {
                        wire.send(waiting);
                        sent.incrementAndGet();
                      }
                      return null;
                    });
          }
          Rig.settled(sent::get);
        });
  }

  @Test
  void resultsThatClientsDoNotRead() throws Exception {
    nodes.run(
        "CREATE TABLE docs AS SELECT id, repeat(md5(id::text), 3000) AS body FROM generate_series(1, 600) id;"
            + "CREATE USER ana PASSWORD 'her-password'; GRANT SELECT ON docs TO ana");

    assertSurvives(
        () -> {
          for (int session = 0; session < 250; session++) {
            clients
                .register(new Wire(nodes.cluster(), "ana", "her-password"))
                .send(Wire.query("SELECT * FROM docs"));
          }
          await()
              .during(Duration.ofSeconds(8))
              .atMost(Duration.ofSeconds(12))
              .failFast(nodes::assertNoHeapWasFull)
              .untilAsserted(nodes::assertNoHeapWasFull);
        });
  }
}
