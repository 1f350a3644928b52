package dev.lanternfish.acceptance.execution;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** However a statement ends, its calls stop and its buffers are freed. */
class CancelTest {
  private static final String LONG_QUERY = "SELECT count(ai_summarize(body)) FROM tickets";
  private static final Duration PROMISED = Duration.ofSeconds(2);
  private static final Duration PROMISED_IF_NEVER_TOLD = Duration.ofSeconds(5);

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(500);
  private static final Rig rig = new Rig(cluster);
  private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    rig.createTickets("tickets", 4, 50_000);
    cluster
        .gateway()
        .configure(
            Map.of(
                "median", "50ms", "tail_share", 0.1, "tail_min", "10000s", "tail_max", "10000s"));
  }

  @BeforeEach
  void connect() throws Exception {
    sql = rig.connectCold();
    cluster.gateway().reset();
  }

  @AfterEach
  void disconnect() throws Exception {
    sql.close();
  }

  private Future<?> startCalling(String query) {
    Future<?> running = Rig.inBackground(() -> sql.rows(query));
    Rig.eventually().until(() -> rig.calls() > 200);
    return running;
  }

  private static void assertFailsWith(String state, Future<?> running) {
    assertThatThrownBy(() -> running.get(1, MINUTES))
        .cause()
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
  }

  private static void assertStopped(Instant ended, Duration freedWithin) throws Exception {
    Instant[] lastHeld = {ended};
    Rig.eventually()
        .until(
            () -> {
              Instant asked = Instant.now();
              boolean held =
                  cluster.gateway().stats().inFlight > 0
                      || rig.workerMetric(Rig.BUFFERED_BYTES) > 0;
              lastHeld[0] = held ? asked : lastHeld[0];
              return !held;
            });
    assertThat(lastHeld[0]).isBefore(ended.plus(freedWithin));
    Rig.settled(rig::calls);
    assertThat(Instant.ofEpochMilli((long) (cluster.gateway().stats().lastArrival * 1000)))
        .isBefore(ended.plus(PROMISED));
  }

  @Test
  void aCancelRequest() throws Exception {
    Future<?> running = startCalling(LONG_QUERY);
    sql.connection().unwrap(PGConnection.class).cancelQuery();
    assertStopped(Instant.now(), PROMISED);
    assertFailsWith("57014", running);
  }

  @Test
  void aClosedConnection() throws Exception {
    startCalling(LONG_QUERY);
    sql.connection().abort(Runnable::run);
    assertStopped(Instant.now(), PROMISED);
  }

  @Test
  void aSatisfiedLimit() throws Exception {
    assertThat(sql.rows("SELECT id FROM tickets WHERE ai_filter(body, 'late?') LIMIT 3"))
        .hasSize(3);
    assertStopped(Instant.now(), PROMISED);
  }

  @Test
  void anErrorInTheQuery() throws Exception {
    // Each file has rows near its start that divide by zero, since any file may be read first.
    assertFailsWith(
        "22012",
        Rig.inBackground(
            () ->
                sql.rows(
                    "SELECT sum(length(ai_summarize(body)) / (id % 50000 / 100 - 3)) FROM tickets")));
    assertStopped(Instant.now(), PROMISED);
  }

  @Test
  void aCoordinatorThatFallsSilent() throws Exception {
    startCalling(LONG_QUERY);
    LocalNode coordinator = cluster.nodes().nodes(Role.COORDINATOR).getFirst();
    Rig.signal("STOP", coordinator);
    try {
      assertStopped(Instant.now(), PROMISED_IF_NEVER_TOLD);
    } finally {
      sql.connection().abort(Runnable::run);
      Rig.signal("CONT", coordinator);
    }
    try (Sql later = cluster.connect()) {
      assertThat(later.number("SELECT count(*) FROM tickets WHERE body <> ''")).isEqualTo(200_000);
    }
    Rig.eventually().until(() -> cluster.gateway().stats().inFlight == 0);
  }
}
