package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.answers;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Budgets and daily limits hold, and nobody waits for them for ever, when something is lost. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostSpendingTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String PASSWORD = "a-long-password";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(400);

  @AutoClose
  private static final FakeModel paid = FakeModel.start(Map.of("median", "5ms", "tail_share", 0));

  private static double progressBefore;
  private static double progressAfter;
  private static long limitedAtTheKill;

  @BeforeAll
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 20000) AS id");
      sql.run("GRANT SELECT ON numbers TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC");
      sql.run(
          "ALTER MODEL small SET (input_price = 0, output_price = 1000, max_output_tokens = 100)");
      sql.run("GRANT USAGE ON MODEL small TO PUBLIC");
    }
    killTheCoordinatorOfThreeJobs();
  }

  private static Sql newUser(String name, double dailyLimit) throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE USER %s PASSWORD '%s'".formatted(name, PASSWORD));
      sql.run("ALTER USER %s SET daily_model_cost = %s".formatted(name, dailyLimit));
    }
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), name, PASSWORD));
  }

  private static long arrivals(String tag) {
    return cluster.gateway().stats().tag(tag).arrivals;
  }

  private static void killTheCoordinatorOfThreeJobs() throws Exception {
    String progress = "SELECT progress FROM system.jobs WHERE name = 'counted'";
    cluster.gateway().configure(Map.of("true_percent", 100));
    try (Sql admin = cluster.connect();
        Sql ana = newUser("ana", 30)) {
      admin.run(
          "CREATE GATEWAY paid WITH (url = '%s', requests_per_second = 100)".formatted(paid.url()));
      admin.run(
          "CREATE MODEL dear WITH (gateway = 'paid', input_price = 0, output_price = 1000, max_output_tokens = 100)");
      admin.run("GRANT USAGE ON MODEL dear TO ana; SET model_hedging = off");
      ana.run(
          "SUBMIT JOB daily AS CREATE TABLE daily AS SELECT ai_summarize('' || id, model => 'dear') FROM numbers");
      admin.run("SET max_model_calls = 1000");
      admin.run("SUBMIT JOB counted AS CREATE TABLE counted AS " + answers("counted", 20000));
      admin.run("RESET max_model_calls");
      admin.run(
          "SUBMIT JOB limited AS CREATE TABLE limited AS SELECT id, row_number() OVER () FROM numbers WHERE random() < 0.5 AND ai_filter('[tag:limited] ' || id, 'Is it?') LIMIT 900");
      await().atMost(PATIENCE).until(() -> arrivals("limited") > 300 && arrivals("counted") > 300);
      progressBefore = admin.number(progress);
      assertThat(admin.rows("SELECT state FROM system.jobs WHERE name = 'counted'"))
          .containsExactly(List.of("running"));
    }
    cluster.nodes().nodes(Member.Role.COORDINATOR).getFirst().kill();
    limitedAtTheKill = arrivals("limited");
    cluster.nodes().up();
    try (Sql admin = cluster.connect()) {
      progressAfter = admin.number(progress);
      assertFails(admin, "WAIT FOR JOB counted", "53400");
      assertFails(admin, "WAIT FOR JOB daily", "53400");
      admin.run("WAIT FOR JOB limited");
    }
  }

  @Test
  void aKilledCoordinatorVoidsNoLimit() {
    assertThat(arrivals("counted")).isLessThanOrEqualTo(1000);
    assertThat(paid.client().stats().outputTokens).isLessThanOrEqualTo(30_000);
  }

  @Test
  void progressDoesNotGoBackAtATakeover() {
    assertThat(progressAfter).isGreaterThanOrEqualTo(progressBefore);
  }

  @Test
  void theHistoryHasTheCallsOfARunThatWasKilled() throws Exception {
    String runs = " FROM system.query_history WHERE job = 'counted'";
    try (Sql admin = cluster.connect()) {
      assertThat(admin.rows("SELECT error_code" + runs + " ORDER BY started_at"))
          .containsExactly(List.of("08006"), List.of("53400"));
      assertThat(admin.number("SELECT min(calls)" + runs)).isPositive();
      assertThat(admin.number("SELECT sum(calls)" + runs)).isLessThanOrEqualTo(arrivals("counted"));
    }
  }

  @Test
  @KnownBug(value = "Z412", failure = "expected: \\d+.0 but was", intermittent = true)
  void aJobsFiguresCountWhatWasSentJustBeforeAKill() throws Exception {
    try (Sql admin = cluster.connect()) {
      assertThat(admin.number("SELECT calls FROM system.jobs WHERE name = 'counted'"))
          .isEqualTo((double) arrivals("counted"));
    }
  }

  @Test
  void aReplayDoesNotSpendALimitsAllowanceAgain() {
    assertThat(limitedAtTheKill).as("it was still running at the kill").isLessThan(900);
    // One worker's sub-batch, and as many requests that were open at the kill.
    assertThat(arrivals("limited")).isLessThanOrEqualTo(900 + 2 * 16);
  }

  @Test
  void aJobInAnOutageLeavesItsUsersMoneyToOtherStatements() throws Exception {
    try (FakeModel down = FakeModel.start(Map.of("fail_with", "unavailable"));
        Sql admin = cluster.connect();
        Sql bo = newUser("bo", 10)) {
      admin.run(
          "CREATE GATEWAY down WITH (url = '%s', requests_per_second = 20)".formatted(down.url()));
      admin.run(
          "CREATE MODEL stuck WITH (gateway = 'down', input_price = 0, output_price = 1000, max_output_tokens = 100)");
      admin.run("GRANT USAGE ON MODEL stuck TO bo");
      bo.run(
          "SUBMIT JOB stuck AS CREATE TABLE stuck AS SELECT ai_complete('' || id, model => 'stuck') FROM numbers");
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  admin.number(
                          "SELECT count(*) FROM system.jobs WHERE name = 'stuck' AND waiting_for LIKE 'gateway%'")
                      == 1);

      bo.run("SET statement_timeout = '60s'");
      assertThat(bo.rows(answers("beside", 1))).hasSize(1);
      bo.run("CANCEL JOB stuck");
    }
  }
}
