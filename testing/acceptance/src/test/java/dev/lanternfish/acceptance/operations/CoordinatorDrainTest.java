package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.execution.Rig;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What SIGTERM does to a coordinator. */
class CoordinatorDrainTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Well short of the 25 s for which a coordinator may drain. */
  private static final Duration EARLY = Duration.ofSeconds(18);

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 2).withModels(10);

  private List<LocalNode> coordinators = List.of();

  @BeforeEach
  void startAll() throws Exception {
    cluster.nodes().up();
    coordinators = cluster.nodes().nodes(Role.COORDINATOR);
  }

  @Test
  void aLeaderHandsOverItsJobAndItsLeadWhileItsStatementsFinish() throws Exception {
    int leaver = leader();
    String stayer = coordinators.get(1 - leaver).name();
    try (Sql survivor = connect(1 - leaver);
        Sql idle = connect(leaver);
        Sql busy = connect(leaver);
        Sql transaction = connect(leaver)) {
      idle.run(
          "SUBMIT JOB night AS CREATE TABLE digest AS SELECT i, ai_complete('job ' || i) FROM generate_series(1, 2000) i");
      transaction.run("BEGIN; CREATE TABLE kept AS SELECT 1 AS n");
      var query =
          new FutureTask<>(
              () -> busy.rows("SELECT ai_complete('query ' || i) FROM generate_series(1, 1000) i"));
      Thread.startVirtualThread(query);
      awaitValue(survivor, "SELECT count(*) FROM system.queries WHERE calls > 0", "2");

      ProcessHandle process = stop(leaver);

      awaitValue(survivor, "SELECT name FROM system.nodes WHERE keeper", stayer);
      awaitValue(survivor, "SELECT coordinator FROM system.jobs", stayer);
      assertThat(query).isNotDone();
      assertThatThrownBy(() -> connect(leaver))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
      assertThatThrownBy(() -> idle.run("SELECT 1")).isInstanceOf(SQLException.class);
      assertThat(cluster.gateway().stats().maxWindow).isLessThanOrEqualTo(10);

      transaction.run("COMMIT; SUBMIT JOB late AS INSERT INTO kept SELECT 2");
      survivor.run("ALTER GATEWAY main SET (requests_per_second = 2000)");
      assertThat(query.get()).hasSize(1000);
      assertThat(process.onExit()).succeedsWithin(EARLY);
      survivor.run("WAIT FOR JOB night");
      survivor.run("WAIT FOR JOB late");
      assertThat(survivor.rows("SELECT count(*), count(DISTINCT i) FROM digest"))
          .containsExactly(List.of("2000", "2000"));
      assertThat(survivor.number("SELECT sum(n) FROM kept")).isEqualTo(3);
    }
  }

  @Test
  void theCallsThatAreOpenAtAHandOverAreNotSentAgain() throws Exception {
    try (Sql leaver = connect(0);
        Sql survivor = connect(1)) {
      cluster.gateway().configure(Map.of("stalled", true));
      try {
        leaver.run("SET model_hedging = off");
        leaver.run(
            "SUBMIT JOB moved AS CREATE TABLE moved AS SELECT ai_complete('[tag:moved] ' || i) FROM generate_series(1, 5) i");
        await().atMost(PATIENCE).until(() -> cluster.gateway().stats().tag("moved").arrivals > 0);
        assertThat(stop(0).onExit()).succeedsWithin(PATIENCE);
      } finally {
        cluster.gateway().configure(Map.of("stalled", false));
        survivor.run("WAIT FOR JOB moved");
        survivor.run("DROP JOB moved");
      }
    }

    assertThat(cluster.gateway().stats().tag("moved").arrivals).isEqualTo(5);
  }

  @Test
  void cancellingAJobThatWasJustHandedOverAbortsItsOpenCalls() throws Exception {
    try (Sql leaver = connect(0);
        Sql survivor = connect(1)) {
      cluster.gateway().configure(Map.of("stalled", true));
      try {
        leaver.run(
            "SUBMIT JOB dropped AS CREATE TABLE dropped AS SELECT ai_complete('[tag:dropped] ' || i) FROM generate_series(1, 5) i");
        await().atMost(PATIENCE).until(() -> cluster.gateway().stats().tag("dropped").arrivals > 0);
        ProcessHandle process = stop(0);
        awaitValue(
            survivor,
            "SELECT coordinator FROM system.jobs WHERE name = 'dropped'",
            coordinators.get(1).name());

        survivor.run("CANCEL JOB dropped");

        await().atMost(PATIENCE).until(() -> cluster.gateway().stats().inFlight == 0);
        assertThat(process.onExit()).succeedsWithin(PATIENCE);
        assertThat(survivor.number("SELECT calls FROM system.jobs WHERE name = 'dropped'"))
            .isEqualTo((double) cluster.gateway().stats().tag("dropped").arrivals);
      } finally {
        cluster.gateway().configure(Map.of("stalled", false));
        survivor.run("DROP JOB dropped");
      }
    }
  }

  @Test
  void idleSessionsDoNotDelayAStop() throws Exception {
    int leaver = leader();
    try (Sql idle = connect(leaver)) {
      idle.run("SELECT 1");
      assertThat(stop(leaver).onExit()).succeedsWithin(EARLY);
    }
  }

  @Test
  void theDrainIsShortWhenEveryCoordinatorStops() throws Exception {
    try (Sql first = connect(0);
        Sql second = connect(1)) {
      first.run("BEGIN; SELECT 1");
      second.run("BEGIN; SELECT 1");
      var endless =
          new FutureTask<>(
              () ->
                  first.rows("SELECT max(md5(n::text)) FROM generate_series(1, 1000000000000) n"));
      Thread.startVirtualThread(endless);
      for (ProcessHandle process : List.of(stop(0), stop(1))) {
        assertThat(process.onExit()).succeedsWithin(EARLY);
      }
      assertThatThrownBy(endless::get).cause().hasFieldOrPropertyWithValue("SQLState", "57P01");
    }
  }

  @Test
  @KnownBug(value = "Z1150", failure = "expected: 20.0 but was", intermittent = true)
  void theHistoryHasABatchThatIsBilledBetweenTwoRuns() throws Exception {
    int leader = leader();
    try (FakeModel provider = FakeModel.start(Map.of("batch_median", "1s", "batch_sigma", 0));
        Sql holder = connect(1 - leader);
        Sql survivor = connect(leader)) {
      holder.run(
          "CREATE GATEWAY batches WITH (url = '%s', requests_per_second = 100, batch = 'on', batch_poll = '50ms')"
              .formatted(provider.url()));
      holder.run("CREATE MODEL batched WITH (gateway = 'batches')");
      holder.run(
          "SUBMIT JOB billed DEADLINE '1 hour' AS CREATE TABLE billed AS SELECT ai_summarize('t' || i, model => 'batched') FROM generate_series(1, 20) i");
      awaitValue(
          survivor, "SELECT sum(requests) FROM system.batches WHERE provider_id IS NOT NULL", "20");
      try {
        Rig.signal("STOP", coordinators.get(1 - leader));
        survivor.run("WAIT FOR JOB billed");
      } finally {
        coordinators.get(1 - leader).kill();
      }
      survivor.run("DROP JOB billed");
      survivor.run("DROP MODEL batched; DROP GATEWAY batches");

      assertThat(
              survivor.number("SELECT sum(calls) FROM system.query_history WHERE job = 'billed'"))
          .isEqualTo(20);
    }
  }

  private ProcessHandle stop(int coordinator) throws Exception {
    ProcessHandle process = coordinators.get(coordinator).process().orElseThrow();
    process.destroy();
    return process;
  }

  private int leader() throws Exception {
    try (Sql sql = cluster.connect()) {
      var leaders =
          await()
              .atMost(PATIENCE)
              .until(
                  () -> sql.rows("SELECT name FROM system.nodes WHERE keeper"),
                  rows -> !rows.isEmpty());
      return leaders.contains(List.of(coordinators.getFirst().name())) ? 0 : 1;
    }
  }

  private static Sql connect(int coordinator) throws Exception {
    return new Sql(cluster.nodes().connect(coordinator));
  }

  private static void awaitValue(Sql sql, String query, String value) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(sql.rows(query)).containsExactly(List.of(value)));
  }
}
