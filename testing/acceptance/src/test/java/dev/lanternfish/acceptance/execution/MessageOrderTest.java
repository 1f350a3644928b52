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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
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
  void aLargeStatementThatRunsHoldsUpNoOther() throws Exception {
    wire.send(Wire.query(NEVER_ANSWERED.formatted("large") + " -- " + "x".repeat(4_000_000)));
    Rig.eventually().until(() -> traffic("large").inFlight > 0);

    try (Wire other = new Wire(cluster)) {
      other.waitAtMost(Duration.ofSeconds(5));
      assertThat(other.ask("SELECT 7 -- " + "x".repeat(100_000))).startsWith("7");
    }
  }

  @Test
  void largeMessagesThatNeverArriveHoldUpOthersOnlyForATurn() throws Exception {
    byte[] large = Wire.query("SELECT 7 -- " + "x".repeat(4_000_000));
    wire.send(Arrays.copyOf(large, 1_000_000));

    try (Wire other = new Wire(cluster)) {
      other.waitAtMost(Duration.ofSeconds(30));
      assertThat(other.ask(large)).startsWith("7");
    }
    assertThat(wire.ask(Arrays.copyOfRange(large, 1_000_000, large.length))).startsWith("7");
  }

  /** No server can tell such a cancel from a late one, which must spare the next statement. */
  @Test
  @KnownBug(value = "K32", failure = "not found: .\"ERROR 57014\"")
  void aCancelThatOvertakesItsStatementStopsIt() throws Exception {
    assertCancelledAfter(0);
  }

  @Test
  @KnownBug(value = "Z6045", failure = "Expecting actual: .\"7\", \"DELETE 1\", \"DELETE 1\". to")
  void aFinishedPortalOfADeleteCountsNoMoreRows() throws Exception {
    sql.run("CREATE TABLE deleted_once AS SELECT 7 AS id");
    assertThat(
            wire.ask(
                Wire.parse("", "DELETE FROM deleted_once RETURNING id"),
                Wire.bind("", ""),
                Wire.execute("", 0),
                Wire.execute("", 0),
                Wire.sync()))
        .containsExactly("7", "DELETE 1", "DELETE 0");
  }

  @Test
  @KnownBug(value = "Z6045", failure = "Expecting actual: .\"ERROR 25P01\". to")
  void statementsInOneMessageMayDeclareACursor() throws Exception {
    assertThat(wire.ask("DECLARE seven CURSOR FOR SELECT 7; FETCH seven"))
        .containsExactly("DECLARE CURSOR", "7", "FETCH 1");
  }

  @Test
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

  @Test
  void aWriteWithARowLimitRunsAgainAfterAConflict() throws Exception {
    sql.run("CREATE TABLE counters AS SELECT 0 AS n, '' AS note");
    cluster.gateway().configure(Map.of("stalled", true));
    wire.send(
        Wire.parse(
            "", "UPDATE counters SET n = n + 1, note = ai_complete(note || 'x') RETURNING n"),
        Wire.bind("", ""),
        Wire.execute("", 1),
        Wire.sync());
    Rig.eventually()
        .until(
            () ->
                sql.number(
                        "SELECT sum(calls) FROM system.queries WHERE sql LIKE 'UPDATE counters%'")
                    > 0);
    sql.run("UPDATE counters SET n = 10");
    cluster.gateway().configure(Map.of("stalled", false));

    assertThat(wire.readUntil('Z')).startsWith("11").noneMatch(reply -> reply.startsWith("ERROR"));
  }

  @Test
  void aCancelStopsAStatementWhoseFirstByteHasArrived() throws Exception {
    assertCancelledAfter(1);
  }

  @Test
  void aCancelStopsAStatementThatIsStillBeingRead() throws Exception {
    assertCancelledAfter(20);
  }

  /** The rest comes only after the cancel, which holds the server where a busy one can be. */
  private void assertCancelledAfter(int bytes) throws Exception {
    byte[] write =
        Wire.query("CREATE TABLE cancelled_%d AS SELECT ai_complete('late')".formatted(bytes));
    wire.send(Arrays.copyOf(write, bytes));
    wire.cancel();

    assertThat(wire.ask(Arrays.copyOfRange(write, bytes, write.length)))
        .containsExactly("ERROR 57014");
  }

  @Test
  void aCloseIsSeenBehindALongPipeline() throws Exception {
    wire.send(Wire.query(NEVER_ANSWERED.formatted("pipeline")));
    Rig.eventually().until(() -> traffic("pipeline").inFlight > 0);
    AtomicLong sent = new AtomicLong();
    var _ =
        Rig.inBackground(
            () -> {
              while (sent.incrementAndGet() < 500) {
                wire.send(Wire.query("SELECT 1 -- " + "x".repeat(10_000)));
              }
              return null;
            });
    Rig.settled(sent::get);

    wire.close();

    try {
      await()
          .atMost(Duration.ofSeconds(8))
          .untilAsserted(() -> assertThat(traffic("pipeline").inFlight).as("open calls").isZero());
    } finally {
      sql.run("SELECT pg_terminate_backend(%d)".formatted(wire.processId()));
    }
  }

  @Test
  void aPortalReadsTheRowsOfItsBind() throws Exception {
    sql.run("CREATE TABLE queue AS SELECT generate_series(1, 3) AS id");
    wire.ask("BEGIN");
    wire.ask(
        Wire.parse("all", "SELECT id FROM queue ORDER BY id"),
        Wire.bind("rows", "all"),
        Wire.sync());
    wire.ask("DELETE FROM queue");

    assertThat(wire.ask(Wire.execute("rows", 0), Wire.sync()))
        .containsExactly("1", "2", "3", "SELECT 3");
  }

  @Test
  void aCancelOfAQuietConnectionSparesItsNextStatement() throws Exception {
    for (int i = 0; i < 50; i++) {
      wire.cancel();
      assertThat(wire.ask("SELECT 7")).startsWith("7");
    }
  }

  @Test
  void aRowThatCannotBeSentFailsItsWriteBeforeTheCommit() throws Exception {
    sql.run("CREATE TABLE far (t timestamptz)");
    wire.ask("SET TimeZone = 'Pacific/Kiritimati'");
    List<String> replies = wire.ask("INSERT INTO far VALUES ('294247-01-10 04:00+00') RETURNING t");
    boolean failed = replies.getLast().startsWith("ERROR");
    assertThat(sql.number("SELECT count(*) FROM far")).isEqualTo(failed ? 0 : 1);
  }

  /** This option is refused after the server has asked for the data, and before it reads any. */
  @Test
  void aCopyThatFailsBeforeItsFirstReadIsAnsweredOnce() throws Exception {
    sql.run("CREATE TABLE unread (n int)");
    wire.send(
        Wire.parse("", "COPY unread FROM STDIN (FORMAT csv, FORCE_QUOTE (n))"),
        Wire.bind("", ""),
        Wire.execute("", 0),
        Wire.sync());
    wire.readUntil('G');
    assertThat(wire.ask(Wire.message('c'), Wire.sync()))
        .singleElement()
        .asString()
        .startsWith("ERROR");
    assertThat(wire.ask("SELECT 7")).startsWith("7");
  }

  @Test
  void aCancelBehindAnUnansweredCloseSparesTheNextStatement() throws Exception {
    wire.send(Wire.message('C', "Sgone\0".getBytes(UTF_8)));
    wire.cancel();
    assertThat(wire.ask("SELECT 7")).startsWith("7");
  }

  /** The Close and the Sync wait behind nothing, so the cancel can come before or after them. */
  @Test
  void aCancelPassesACloseOnItsWayToTheStatement() throws Exception {
    byte[] query = Wire.query("SELECT 7");
    for (int i = 0; i < 200; i++) {
      wire.send(Wire.message('C', "Sgone\0".getBytes(UTF_8)), Wire.sync(), Arrays.copyOf(query, 1));
      wire.cancel();
      wire.readUntil('Z');
      assertThat(wire.ask(Arrays.copyOfRange(query, 1, query.length)))
          .containsExactly("ERROR 57014");
    }
  }
}
