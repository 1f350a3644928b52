package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.answers;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.inBackground;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.store.JumpingClock;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Daily limits, blame and a change of gateway, on a whole cluster with two coordinators. */
@Timeout(120)
class CallGuardsTest {
  @TempDir private static Path directory;
  @AutoClose private static TestCluster cluster;
  private static JumpingClock clock;

  @AutoClose private Sql admin;

  @BeforeAll
  static void start() throws Exception {
    clock = new JumpingClock(directory);
    cluster = TestCluster.start(2, 2, shape -> shape, clock.environment()).withModels(2000);
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE numbers AS SELECT * FROM generate_series(1, 20000) AS id");
      sql.run("GRANT SELECT ON numbers TO PUBLIC; GRANT USAGE ON MODEL small TO PUBLIC");
      sql.run("GRANT CREATE ON SCHEMA public TO PUBLIC");
      // No test meets a midnight that it did not ask for.
      clock.jump(Duration.ofHours(24 + 12 - LocalTime.now(ZoneOffset.UTC).getHour()), sql);
    }
  }

  @BeforeEach
  void connect() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false, "fail_with", "none"));
    cluster.gateway().reset();
    admin = cluster.connect();
  }

  private Sql newUser(String name, int coordinator) throws Exception {
    admin.run("CREATE USER " + name + " PASSWORD 'a long passphrase'");
    Sql session =
        new Sql(
            DriverManager.getConnection(
                cluster.nodes().jdbcUrl(coordinator), name, "a long passphrase"));
    session.run("SET model_hedging = off");
    return session;
  }

  private static double bill() {
    return cluster.gateway().stats().bill;
  }

  @Test
  void aRolesLimitBindsItsMembersTogetherAndANewRoleOfItsNameInheritsNothing() throws Exception {
    String role =
        "CREATE ROLE emea; ALTER ROLE emea SET daily_model_cost = 0.005; GRANT emea TO ana, bo";
    try (Sql ana = newUser("ana", 0);
        Sql bo = newUser("bo", 1)) {
      admin.run(role);
      for (var each :
          List.of(
              inBackground(ana, answers("ana", 20_000)), inBackground(bo, answers("bo", 20_000)))) {
        assertThat(each.join()).hasMessageContaining("daily_model_cost of \"emea\"");
      }
      assertThat(bill()).isBetween(0.0045, 0.005);

      admin.run("DROP ROLE emea");
      admin.run(role);
      ana.run(answers("ana-again", 100));
    }
  }

  @Test
  void aStatementThatNeedsMostOfTheLimitGetsItWhileAnotherCoordinatorIsIdle() throws Exception {
    try (Sql cy = newUser("cy", 0);
        Sql elsewhere =
            new Sql(
                DriverManager.getConnection(
                    cluster.nodes().jdbcUrl(1), "cy", "a long passphrase"))) {
      cy.run(answers("cy-0", 500));
      admin.run("ALTER USER cy SET daily_model_cost = " + bill() * 4.3);
      elsewhere.run("BEGIN; DECLARE c CURSOR FOR " + answers("cy-0", 500) + "; FETCH 1 FROM c");

      cy.run(answers("cy-1", 1500));
      assertFails(cy, answers("cy-2", 500), "53400");
    }
  }

  @Test
  void abandonedRequestsUseUpTheLimit() throws Exception {
    try (Sql di = newUser("di", 0)) {
      admin.run("ALTER USER di SET daily_model_cost = 1");
      cluster.gateway().configure(Map.of("stalled", true));
      di.run("SUBMIT JOB stalled AS CREATE TABLE never AS " + answers("di", 200));
      await().atMost(Duration.ofSeconds(60)).until(() -> cluster.gateway().stats().inFlight == 200);
      di.run("CANCEL JOB stalled");

      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  di.number("SELECT coalesce(sum(input_tokens), 0) FROM system.usage") >= 200 * 10);
    }
  }

  @Test
  void midnightRenewsARunningJobsLimit() throws Exception {
    try (Sql ed = newUser("ed", 0)) {
      ed.run(answers("ed-1", 1000));
      admin.run("ALTER USER ed SET daily_model_cost = " + bill() * 1.5);
      cluster.gateway().configure(Map.of("stalled", true));
      ed.run("SUBMIT JOB overnight AS CREATE TABLE digest AS " + answers("ed-2", 1000));
      await().atMost(Duration.ofSeconds(60)).until(() -> cluster.gateway().stats().inFlight > 0);

      clock.jump(Duration.ofDays(1), admin);
      cluster.gateway().configure(Map.of("stalled", false));

      ed.run("WAIT FOR JOB overnight");
      assertFails(ed, answers("ed-3", 1000), "53400");
    }
  }

  @Test
  void aJobThatFailedOnOneUnexplainedRefusalCommitsWhenResumedUnderTheNullPolicy()
      throws Exception {
    admin.run(
        "SUBMIT JOB refused AS CREATE TABLE mostly AS SELECT ai_summarize(CASE id WHEN 900 THEN"
            + " 'NORETRYROW' ELSE 'refused ' || id END) AS answer FROM numbers WHERE id <= 1000");
    assertThatThrownBy(() -> admin.run("WAIT FOR JOB refused")).hasMessageContaining("NORETRYROW");

    admin.run("SET model_error_policy = 'null'");
    admin.run("RESUME JOB refused");
    admin.run("WAIT FOR JOB refused");

    assertThat(admin.number("SELECT count(answer) FROM mostly")).isEqualTo(999);
  }

  @Test
  void aFallbackServesDuringAnOutageAndAJobFollowsItsModelToAnotherGateway() throws Exception {
    try (FakeModel spare = FakeModel.start(Map.of("median", "5ms", "tail_share", 0))) {
      admin.run(
          "CREATE GATEWAY spare WITH (url = '%s', requests_per_second = 500)"
              .formatted(spare.url()));
      admin.run("CREATE MODEL safe WITH (gateway = 'main', fallback_gateway = 'spare')");
      String query =
          "SELECT count(ai_summarize('safe ' || id, model => 'safe')) FROM numbers WHERE id <= ";
      cluster.gateway().configure(Map.of("fail_with", "unavailable"));
      assertThat(admin.number(query + 300)).isEqualTo(300);
      assertThat(spare.client().stats().arrivals).isGreaterThanOrEqualTo(300);

      admin.run("ALTER MODEL safe RESET (fallback_gateway)");
      admin.run("ALTER MODEL safe SET (gateway = 'spare')");
      spare.client().configure(Map.of("fail_with", "unavailable"));
      admin.run("SET model_hedging = off");
      admin.run("SUBMIT JOB moved AS CREATE TABLE counted AS " + query + 600);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  admin.number(
                          "SELECT count(*) FROM system.jobs WHERE waiting_for LIKE '%spare%503%'")
                      == 1);
      cluster.gateway().configure(Map.of("fail_with", "none"));
      cluster.gateway().reset();
      admin.run("ALTER MODEL safe SET (gateway = 'main')");
      admin.run("DROP GATEWAY spare");
      admin.run("WAIT FOR JOB moved");

      assertThat(admin.number("SELECT * FROM counted")).isEqualTo(600);
      assertThat(admin.number(query + 600)).isEqualTo(600);
      assertThat(cluster.gateway().stats().arrivals).isEqualTo(300);
    }
  }
}
