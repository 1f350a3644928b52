package dev.lanternfish.acceptance.quota;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The quota on real processes, judged at the gateway, while a job wants more than all of it. */
class QuotaTest {
  /** The least that has two owners. */
  private static final int QUOTA = 501;

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 2).withModels(QUOTA);

  @BeforeAll
  static void startAnEndlessJob() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 500000) AS n");
      sql.run("SUBMIT JOB endless AS CREATE TABLE t AS SELECT ai_complete('n' || n) FROM numbers");
    }
  }

  @BeforeEach
  void awaitFullRate() {
    // More than one owner's share, and little enough to expect of a busy machine.
    awaitSecond(arrivals -> arrivals > 0.75 * QUOTA);
  }

  @AfterEach
  void theRateReturnsAndNoSecondWasOverTheQuota() {
    awaitFullRate();
    assertThat(cluster.gateway().stats().maxWindow).isLessThanOrEqualTo(QUOTA);
  }

  @Test
  void aFrozenOwnersShareMovesAndComesBack() throws Exception {
    LocalNode worker = cluster.nodes().nodes(Role.WORKER).getFirst();
    signal(worker, "STOP");
    try {
      awaitThat(() -> workers() == 1);
      awaitFullRate();
    } finally {
      signal(worker, "CONT");
    }
    awaitThat(() -> workers() == 2);
  }

  @Test
  void anOwnerAndTheLeaderDieTogether() throws Exception {
    String leader = query("SELECT name FROM system.nodes WHERE keeper");
    cluster.nodes().nodes(Role.WORKER).getLast().kill();
    for (LocalNode coordinator : cluster.nodes().nodes(Role.COORDINATOR)) {
      if (coordinator.name().equals(leader)) {
        coordinator.kill();
      }
    }
    cluster.nodes().up();
    awaitThat(() -> workers() == 2);
  }

  @Test
  void aLoweredQuotaBindsWhenTheStatementReturns() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("ALTER GATEWAY main SET (requests_per_second = 100)");
      Stats before = cluster.gateway().reset();
      awaitThat(() -> cluster.gateway().stats().arrivals > 250);
      Stats lowered = cluster.gateway().stats();
      sql.run("ALTER GATEWAY main SET (requests_per_second = " + QUOTA + ")");

      assertThat(before.maxWindow).isLessThanOrEqualTo(QUOTA);
      assertThat(lowered.maxWindow).isLessThanOrEqualTo(100);
    }
  }

  @Test
  void refusalsStopWhenTheRealLimitIsHalf() throws Exception {
    Stats before = cluster.gateway().stats();
    cluster.gateway().configure(Map.of("quota", QUOTA / 2));
    Thread.sleep(Duration.ofSeconds(10));
    Stats settled = cluster.gateway().reset();
    awaitThat(() -> cluster.gateway().stats().arrivals > 1500);
    Stats after = cluster.gateway().stats();
    cluster.gateway().configure(Map.of("quota", 0));

    assertThat(settled.maxWindow).isLessThanOrEqualTo(QUOTA);
    assertThat(settled.refused429).isGreaterThan(before.refused429);
    assertThat(after.refused429).isLessThan(after.arrivals / 100);
  }

  /** Waits for a whole second, later than now, whose arrivals pass the test. */
  private static void awaitSecond(LongPredicate test) {
    int known = cluster.gateway().stats().arrivalsPerSecond.size();
    awaitThat(
        () -> {
          List<Long> seconds = cluster.gateway().stats().arrivalsPerSecond;
          return seconds.size() >= known + 2 && test.test(seconds.get(seconds.size() - 2));
        });
  }

  private static void awaitThat(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(200)).until(condition);
  }

  private static int workers() throws Exception {
    return Integer.parseInt(query("SELECT count(*) FROM system.nodes WHERE role = 'worker'"));
  }

  private static String query(String text) throws Exception {
    try (Sql sql = cluster.connect()) {
      return sql.rows(text).getFirst().getFirst();
    }
  }

  private static void signal(LocalNode node, String signal) throws Exception {
    String command = "kill -" + signal + " " + node.process().orElseThrow().pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
