package dev.lanternfish.acceptance.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.lanternfish.acceptance.Wire;
import dev.lanternfish.knownbugs.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
  @KnownBug(value = "K2", intermittent = true)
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
  @KnownBug(value = "K2", intermittent = true)
  void rowsThatOpenTransactionsHaveInserted() throws Exception {
    nodes.run("CREATE TABLE notes (body text)");
    String insert = "INSERT INTO notes VALUES ('%s')".formatted("x".repeat(60_000));

    assertSurvives(
        () -> {
          for (int session = 0; session < 30; session++) {
            Wire wire = connect();
            wire.ask("BEGIN");
            for (int row = 0; row < 250; row++) {
              assertThat(wire.ask(insert)).isSubsetOf("INSERT 0 1", "ERROR 53200", "ERROR 25P02");
            }
          }
        });
  }

  @Test
  @KnownBug(value = "H4", intermittent = true)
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
  @KnownBug(value = "H12", intermittent = true)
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
