package dev.lanternfish.acceptance.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.Wire;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Traffic;
import dev.lanternfish.knownbugs.KnownBug;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Orders of messages that drivers use, and that plain statements do not show. */
@Timeout(120)
class MessageOrderTest {
  private static final String NEVER_ANSWERED = "SELECT ai_complete('[tag:%s] SLOWROW')";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(500);

  @AutoClose private Sql sql;
  @AutoClose private Wire wire;

  @BeforeEach
  void connect() throws Exception {
    cluster.gateway().configure(Map.of("tail_max", "10000s", "stalled", false));
    sql = cluster.connect();
    wire = new Wire(cluster);
    wire.ask("SET model_hedging = off");
  }

  private static Traffic traffic(String tag) {
    return cluster.gateway().stats().tag(tag);
  }

  @Test
  void aWriteThatRunsAgainAtSyncKeepsItsBudget() throws Exception {
    sql.run(
        "CREATE TABLE notes AS SELECT '[tag:rerun] ' || generate_series(1, 20) AS body, '' AS answer");
    wire.ask("SET max_model_calls = 25");
    wire.send(
        Wire.parse("", "UPDATE notes SET answer = ai_complete(body)"),
        Wire.bind("", ""),
        Wire.execute("", 0),
        Wire.flush());
    wire.readUntil('C');
    sql.run("UPDATE notes SET body = body || ' edited'");

    wire.ask(Wire.sync());

    assertThat(traffic("rerun").arrivals).isBetween(20L, 25L);
  }

  @Test
  @KnownBug("R5")
  void aSessionThatHasOnlyPreparedIsNotIdleInATransaction() throws Exception {
    sql.run("CREATE TABLE prepared AS SELECT 7 AS id");
    wire.ask("SET idle_in_transaction_session_timeout = '200ms'");
    wire.send(Wire.parse("read", "SELECT id FROM prepared"), Wire.flush());
    wire.readUntil('1');

    wire.waitAtMost(Duration.ofSeconds(3));
    assertThatThrownBy(() -> wire.readUntil('E'), "the server ended the session")
        .isInstanceOf(SocketTimeoutException.class);

    wire.waitAtMost(Duration.ofMinutes(1));
    assertThat(wire.ask(Wire.bind("", "read"), Wire.execute("", 0), Wire.sync())).startsWith("7");
  }

  @Test
  @KnownBug("K4")
  void aLargeStatementThatRunsHoldsUpNoOther() throws Exception {
    wire.send(Wire.query(NEVER_ANSWERED.formatted("large") + " -- " + "x".repeat(4_000_000)));
    Rig.eventually().until(() -> traffic("large").inFlight > 0);

    try (Wire other = new Wire(cluster)) {
      other.waitAtMost(Duration.ofSeconds(5));
      assertThat(other.ask("SELECT 7 -- " + "x".repeat(100_000))).startsWith("7");
    }
  }

  @Test
  @KnownBug("B7")
  void copyTakesAllItsRowsInOneMessage() throws Exception {
    sql.run("CREATE TABLE frame (body text)");
    wire.send(Wire.query("COPY frame FROM STDIN"));
    wire.readUntil('G');

    wire.send(Wire.message('d', ("x".repeat(999) + "\n").repeat(70_000).getBytes(UTF_8)));

    assertThat(wire.ask(Wire.message('c'))).containsExactly("COPY 70000");
  }

  /**
   * The kernel probes a full window after 13, 26 and 52 s, so the client goes just after a probe.
   */
  @Test
  @KnownBug(value = "K20", intermittent = true)
  void aClientThatStoppedReadingAndThenVanishesIsNoticed() throws Exception {
    String running =
        "SELECT count(*) FROM system.queries WHERE sql LIKE 'SELECT repeat%' AND ended_at IS NULL";
    ProcessBuilder command =
        new ProcessBuilder(
            TestCluster.tool("python").toString(),
            "-c",
            """
            import ctypes, psycopg, socket, struct, sys, time
            db = psycopg.connect()
            db.pgconn.send_query(b"SELECT repeat('x', 500) FROM generate_series(1, 1000000)")
            time.sleep(16)
            SO_ATTACH_FILTER, return_nothing = 26, (ctypes.c_uint64 * 1)(6)
            own = socket.socket(fileno=db.pgconn.socket)
            own.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(return_nothing)))
            print("deaf", flush=True)
            sys.stdin.read()
            """);
    command.environment().putAll(cluster.nodes().clientEnvironment(0));
    Process client = command.redirectErrorStream(true).start();
    try {
      assertThat(client.inputReader().readLine()).isEqualTo("deaf");
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(sql.number(running)).as("its statements").isZero());
    } finally {
      client.destroyForcibly();
    }
  }
}
