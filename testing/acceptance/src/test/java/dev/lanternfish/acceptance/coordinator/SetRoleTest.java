package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What SET ROLE does to all that PostgreSQL lacks. {@link PrivilegeOracleTest} has the rest. */
@Timeout(120)
class SetRoleTest {
  private static final String DENIED = "42501";
  private static final String UNSUPPORTED = "0A000";

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(1, 1, UnaryOperator.identity(), Map.of("LANTERNFISH_RESULT_CACHE", "8m"))
          .withModels(1000);

  @AutoClose private static Sql admin;

  @BeforeAll
  static void createRoles() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE ROLE staff; GRANT USAGE ON MODEL small TO staff;
        CREATE TABLE notes AS SELECT generate_series(1, 5) AS id; GRANT ALL ON notes TO staff""");
  }

  /** A session of a new member of staff, who has set that role. */
  private static Sql member(String user) throws Exception {
    admin.run("CREATE USER %1$s PASSWORD 'pw'; GRANT staff TO %1$s".formatted(user));
    return asStaff(user);
  }

  private static Sql asStaff(String user) throws Exception {
    var session = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "pw"));
    session.run("SET ROLE staff");
    return session;
  }

  @Test
  void theUserWhoLoggedInPaysAndIsRecorded() throws Exception {
    String ask = "SELECT ai_summarize('paid ' || id) FROM notes";
    try (Sql ana = member("ana");
        Sql bo = member("bo")) {
      admin.run("CREATE RESOURCE GROUP anas; ALTER USER ana SET resource_group = anas");
      ana.run("SET model_hedging = off");
      bo.run("SET model_hedging = off");
      cluster.gateway().reset();
      ana.run(ask);
      bo.run(ask);
      assertThat(cluster.gateway().stats().calls()).as("they share no answers").isEqualTo(10);
      ana.run("RESET ROLE");
      ana.run(ask);
      assertThat(cluster.gateway().stats().calls()).as("hers stay hers").isEqualTo(10);

      ana.run("SET ROLE staff");
      awaitRows(
          ana, "SELECT user_name, resource_group, calls FROM system.usage", "ana", "anas", "5");
      awaitRows(bo, "SELECT user_name FROM system.audit WHERE sql = " + Sql.literal(ask), "bo");
      awaitRows(bo, "SELECT DISTINCT user_name FROM system.queries", "bo");

      admin.run("ALTER USER ana SET daily_model_cost = 0");
      assertFails(ana, "SELECT ai_summarize('over the limit')", "53400");
    }
  }

  private static void awaitRows(Sql session, String query, String... row) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(session.rows(query)).containsExactly(List.of(row)));
  }

  @Test
  void sharedAnswersGoByTheGroupsOfTheUserWhoLoggedIn() throws Exception {
    String ask = "SELECT ai_summarize('shared', model => 'pooled')";
    try (Sql cy = member("cy");
        Sql di = member("di")) {
      admin.run(
          """
          CREATE ROLE pool; GRANT pool TO cy, di;
          CREATE MODEL pooled WITH (gateway = 'main', share_answers = 'pool'); GRANT USAGE ON MODEL pooled TO staff""");
      cy.run("SET model_hedging = off");
      cluster.gateway().reset();
      cy.run(ask);
      di.run(ask);
      assertThat(cluster.gateway().stats().calls()).isOne();
    }
  }

  @Test
  void losingTheMembershipIsARevocation() throws Exception {
    try (Sql idle = member("eve");
        Sql writer = asStaff("eve");
        Sql reader = asStaff("eve");
        Sql running = asStaff("eve")) {
      writer.run("BEGIN; DELETE FROM notes; RESET ROLE");
      reader.run("DECLARE c CURSOR WITH HOLD FOR TABLE notes");
      reader.run("RESET ROLE");
      String endless = "SELECT count(*) FROM generate_series(1, 9000000000000) n WHERE n % 7 = 8";
      var stopped = CompletableFuture.runAsync(() -> assertFails(running, endless, DENIED));
      awaitRows(
          admin, "SELECT state FROM system.queries WHERE sql = " + Sql.literal(endless), "running");

      admin.run("REVOKE staff FROM eve");
      stopped.join();
      assertFails(writer, "COMMIT", DENIED);
      assertFails(reader, "FETCH c", DENIED);
      assertFails(idle, "SELECT current_user", DENIED);
      assertFails(idle, "SET ROLE staff", DENIED);
      idle.run("RESET ROLE");
      awaitRows(idle, "SELECT current_user", "eve");
    }
  }

  @Test
  void aCachedResultNeedsTheMembershipToo() throws Exception {
    try (Sql ida = member("ida")) {
      String query = "SELECT current_user, count(*) FROM notes";
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> {
                assertThat(ida.rows(query)).containsExactly(List.of("staff", "5"));
                assertThat(ida.number("SELECT count(*) FROM system.queries WHERE cached"))
                    .isPositive();
              });
      admin.run("REVOKE staff FROM ida");
      assertFails(ida, query, DENIED);
    }
  }

  @Test
  void aSessionCanLeaveARoleThatWasDropped() throws Exception {
    admin.run("CREATE ROLE brief");
    try (Sql boss = cluster.connect()) {
      boss.run("SET ROLE brief");
      admin.run("DROP ROLE brief");
      assertFails(boss, "TABLE notes", DENIED);
      boss.run("DISCARD ALL");
      awaitRows(boss, "SELECT current_user", "admin");
    }
  }

  @Test
  void anAdministratorGivesUpTheirPowersAndNobodyGainsThem() throws Exception {
    try (Sql boss = cluster.connect();
        Sql fay = member("fay")) {
      boss.run("SET ROLE staff");
      assertFails(boss, "CREATE ROLE more", DENIED);
      assertFails(boss, "SELECT FROM read_csv('none.csv')", DENIED);
      awaitRows(boss, "SELECT DISTINCT user_name FROM system.sessions", "admin");

      admin.run(
          "CREATE ROLE root SUPERUSER; CREATE USER gus PASSWORD 'pw'; GRANT root, gus TO fay");
      assertFails(fay, "SET ROLE root", DENIED);
      fay.run("SET ROLE gus");
      assertFails(fay, "ALTER USER gus PASSWORD 'mine'", DENIED);
      admin.run("ALTER USER gus SUPERUSER");
      assertFails(fay, "CREATE ROLE more", DENIED);
    }
  }

  @Test
  void whileSharingIsOffAMemberCannotPassOwnRowsToTheRole() throws Exception {
    try (Sql pia = member("pia")) {
      admin.run(
          """
          CREATE TABLE pay AS SELECT 'pia' AS who; GRANT SELECT ON pay TO staff;
          ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON pay USING (who = session_user)""");
      admin.run("ALTER SYSTEM SET users_may_share = off");
      try {
        awaitRows(pia, "TABLE pay", "pia");
        assertFails(pia, "CREATE TABLE public.pay_of_all AS TABLE pay", DENIED);
        pia.run("CREATE TABLE public.notes_of_all AS TABLE notes");
        pia.run("RESET ROLE");
        pia.run("CREATE TABLE public.own_pay AS TABLE pay");
      } finally {
        admin.run("ALTER SYSTEM SET users_may_share = on");
      }
    }
  }

  @Test
  void theRoleOwnsWhatIsCreatedButNoJob() throws Exception {
    try (Sql hal = member("hal")) {
      hal.run("CREATE SCHEMA staff; CREATE TABLE made AS TABLE notes");
      awaitRows(
          hal,
          "SELECT schemaname, tableowner FROM pg_tables WHERE tablename = 'made'",
          "staff",
          "staff");

      assertFails(hal, "SUBMIT JOB j AS DELETE FROM notes", UNSUPPORTED);
      assertFails(hal, "SUBMIT JOB j SCHEDULE '0 1 * * *' AS DELETE FROM notes", UNSUPPORTED);
      assertFails(hal, "SELECT set_config('role', 'none', false)", UNSUPPORTED);
      assertFails(hal, "ALTER USER hal SET role = staff", UNSUPPORTED);
      hal.run("RESET ROLE");
      hal.run("SUBMIT JOB j AS CREATE TABLE who AS SELECT current_user::text; WAIT FOR JOB j");
      awaitRows(hal, "TABLE who", "hal");
    }
  }
}
