package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.Answers;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Resource groups, and the turns that large statements take, on two coordinators. */
@Timeout(180)
class ResourceGroupsTest {
  private static final String ENDLESS =
      "SELECT count(*) FROM tickets, generate_series(1, 1000000 + id) n WHERE md5(body || n) = ''";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 2).withModels(3000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql admin;
  private final List<Sql> sessions = new ArrayList<>();

  @BeforeAll
  static void load() throws Exception {
    rig.createTickets("tickets", 8, 25_000);
    cluster.gateway().configure(Map.of("tail_share", 0));
    try (Sql sql = cluster.connect()) {
      sql.run("GRANT SELECT ON tickets TO PUBLIC; GRANT USAGE ON MODEL small TO PUBLIC");
      sql.run("GRANT CREATE ON SCHEMA public TO PUBLIC");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    admin = cluster.connect();
  }

  @AfterEach
  void endSessions() throws Exception {
    for (Sql session : sessions) {
      end(session);
    }
    cluster.nodes().up();
    Rig.eventually()
        .until(
            () -> admin.number("SELECT count(*) FROM system.queries WHERE ended_at IS NULL") == 1);
  }

  private static void end(Sql session) throws SQLException {
    session.connection().abort(Runnable::run);
  }

  private Sql login(String user, int coordinator) throws Exception {
    String port = cluster.nodes().clientEnvironment(coordinator).get("PGPORT");
    sessions.add(
        new Sql(
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/lanternfish", user, user)));
    return sessions.getLast();
  }

  /** A user in a group of the same name. */
  private void createUser(String name, String groupOptions) throws SQLException {
    admin.run(
        """
        CREATE RESOURCE GROUP %1$s WITH (%2$s); CREATE USER %1$s PASSWORD '%1$s';
        ALTER USER %1$s SET resource_group = '%1$s'"""
            .formatted(name, groupOptions));
  }

  private static Future<List<List<String>>> start(Sql session, String query) {
    return Rig.inBackground(() -> session.rows(query));
  }

  private void awaitGroup(String name, int large, int queued) {
    String use =
        "SELECT running_large, queued FROM system.resource_groups WHERE name = "
            + Sql.literal(name);
    Rig.eventually()
        .untilAsserted(
            () -> assertThat(admin.rows(use)).containsExactly(List.of("" + large, "" + queued)));
  }

  private static void assertFails(Sql session, String sql, String state, String words) {
    assertThatThrownBy(() -> session.run(sql))
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
  }

  @Test
  void aUserHasTheirOwnGroupOrElseThatOfTheirNearestRole() throws Exception {
    admin.run(
        """
        CREATE RESOURCE GROUP far WITH (weight = 3, max_running = 2); CREATE RESOURCE GROUP near;
        CREATE ROLE company; CREATE ROLE team; CREATE USER ana PASSWORD 'ana';
        GRANT company TO team; GRANT team TO ana""");
    Sql ana = login("ana", 1);
    String own =
        "SELECT q.resource_group, g.weight, g.max_running FROM system.queries q, system.resource_groups g WHERE q.ended_at IS NULL";
    assertThat(ana.rows(own)).hasToString("[[default, 1, null]]");
    admin.run("ALTER ROLE company SET resource_group = 'far'");
    assertThat(ana.rows(own)).hasToString("[[far, 3, 2]]");
    admin.run("ALTER ROLE team SET resource_group = near");
    assertThat(ana.rows(own)).hasToString("[[near, 1, null]]");
    admin.run(
        "ALTER USER ana SET resource_group = 'far'; ALTER RESOURCE GROUP far RESET (max_running)");
    assertThat(ana.rows(own)).hasToString("[[far, 3, null]]");

    assertFails(ana, "ALTER USER ana RESET resource_group", "42501", "administrator");
    assertFails(ana, "SET resource_group = 'near'", "42704", "resource_group");
    assertFails(admin, "DROP RESOURCE GROUP near", "2BP01", "team");
    admin.run("ALTER ROLE team RESET resource_group; DROP RESOURCE GROUP near");
    assertFails(admin, "ALTER ROLE team SET resource_group = near", "42704", "near");
    assertFails(admin, "DROP RESOURCE GROUP default", "2BP01", "default");
    assertFails(admin, "CREATE RESOURCE GROUP default", "42710", "default");
    assertFails(admin, "ALTER RESOURCE GROUP far SET (weight = 0)", "22023", "weight");
    assertFails(admin, "ALTER RESOURCE GROUP far RESET (height)", "22023", "height");
  }

  @Test
  void maxRunningHoldsAcrossCoordinatorsForLargeStatementsAndJobs() throws Exception {
    createUser("bo", "max_running = 1");
    Sql first = login("bo", 0);
    Sql second = login("bo", 1);
    start(first, ENDLESS);
    awaitGroup("bo", 1, 0);
    start(second, ENDLESS);
    awaitGroup("bo", 1, 1);

    Sql third = login("bo", 1);
    third.run("SUBMIT JOB copying AS CREATE TABLE copied AS SELECT id FROM tickets");
    awaitGroup("bo", 1, 2);
    assertThat(third.rows("SELECT state, resource_group FROM system.jobs"))
        .containsExactly(List.of("queued", "bo"));
    assertThat(third.number("SELECT count(*) FROM tickets WHERE body <> ''")).isEqualTo(200_000);

    end(first);
    awaitGroup("bo", 1, 1);
    admin.run("ALTER RESOURCE GROUP bo SET (max_running = 2)");
    assertThat(third.rows("WAIT FOR JOB copying"))
        .containsExactly(List.of("copying", "committed", "200000"));
    awaitGroup("bo", 1, 0);
  }

  @Test
  void aStatementThatCallsModelsPausesAndPaysForNothingTwice() throws Exception {
    createUser("cy", "max_running = 1");
    Sql blocker = login("cy", 0);
    blocker.run("CREATE TABLE held (id bigint, summary text)");
    admin.run(
        """
        CREATE GATEWAY slow WITH (url = '%s/', requests_per_minute = 1);
        CREATE MODEL slow WITH (gateway = 'slow'); GRANT USAGE ON MODEL slow TO cy"""
            .formatted(cluster.gateway().url()));
    blocker.run(
        "SUBMIT JOB slow AS CREATE TABLE slow AS SELECT ai_complete(body, model => 'slow') FROM tickets WHERE id < 100");
    awaitGroup("cy", 1, 0);

    Sql session = login("cy", 1);
    session.run("SET model_cache = 'off'; SET model_hedging = off");
    var rows =
        start(
            session,
            "SELECT id, ai_complete('[tag:paused] ' || body) FROM tickets WHERE id <= 12000");
    awaitGroup("cy", 1, 1);
    assertThat(Rig.settled(() -> cluster.gateway().stats().tag("paused").arrivals))
        .isLessThan(12_000);

    blocker.run("CANCEL JOB slow");
    assertThat(rows.get())
        .hasSize(12_000)
        .allMatch(
            row -> row.get(1).equals(Answers.to("[tag:paused] ticket " + row.getFirst()).text()));
    assertThat(cluster.gateway().stats().tag("paused").arrivals).isEqualTo(12_000);
  }

  @Test
  void aJobKeepsItsPlaceThroughATakeoverButNotThroughACancel() throws Exception {
    createUser("hal", "max_running = 1");
    String submit =
        "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS SELECT ai_complete('%1$s ' || body) FROM tickets";
    Sql session = login("hal", 0);
    login("hal", 1).run(submit.formatted("early"));
    awaitJobsOfHal("[[early, running, coordinator-1]]");
    session.run(submit.formatted("late"));
    awaitJobsOfHal("[[early, running, coordinator-1], [late, queued, coordinator-0]]");
    String calls = "SELECT calls FROM system.jobs WHERE name = ";
    Rig.eventually().until(() -> admin.number(calls + "'early'") > 0);

    cluster.nodes().nodes(Role.COORDINATOR).get(1).kill();
    awaitJobsOfHal("[[early, running, coordinator-0], [late, queued, coordinator-0]]");
    awaitGroup("hal", 1, 1);
    awaitJobsOfHal("[[early, running, coordinator-0], [late, queued, coordinator-0]]");

    session.run("CANCEL JOB early");
    Rig.eventually().until(() -> admin.number(calls + "'late'") > 0);
    session.run("RESUME JOB early");
    awaitJobsOfHal("[[early, queued, coordinator-0], [late, running, coordinator-0]]");
    session.run("CANCEL JOB early");
    session.run("CANCEL JOB late");
  }

  private void awaitJobsOfHal(String jobs) {
    String list =
        "SELECT name, state, coordinator FROM system.jobs WHERE resource_group = 'hal' ORDER BY 1";
    Rig.eventually().untilAsserted(() -> assertThat(admin.rows(list)).hasToString(jobs));
  }

  @Test
  void aWriteThatMadeWayBeginsAgainAndCommitsEachRowOnce() throws Exception {
    createUser("di", "max_running = 1");
    Sql blocker = login("di", 0);
    start(blocker, ENDLESS);
    awaitGroup("di", 1, 0);

    // The work doubles until, on this machine, it is large.
    Sql writer = login("di", 1);
    String queued = "SELECT queued FROM system.resource_groups WHERE name = 'di'";
    for (int times = 16; !blocker.connection().isClosed(); times *= 2) {
      String write =
          """
          CREATE TABLE counts%1$d AS SELECT id %% 10 AS digit, count(*) AS found
          FROM tickets, generate_series(id, id + %1$d - 1) n WHERE md5(body || n) <> '' GROUP BY 1"""
              .formatted(times);
      Future<?> written =
          Rig.inBackground(
              () -> {
                writer.run(write);
                return true;
              });
      Rig.eventually().until(() -> written.isDone() || admin.number(queued) == 1);
      if (!written.isDone()) {
        end(blocker);
      }
      written.get();
      assertThat(writer.rows("SELECT found FROM counts" + times))
          .hasSize(10)
          .containsOnly(List.of("" + 20_000 * times));
    }
  }

  @Test
  void aCursorThatIsNotReadGivesUpItsPlaceToItsOwnSession() throws Exception {
    createUser("ed", "max_running = 1");
    Sql session = login("ed", 1);
    session.run("BEGIN; DECLARE answers CURSOR FOR SELECT id, ai_summarize(body) FROM tickets");
    Rig.assertOwnAnswers(session.rows("FETCH 4100 FROM answers"));
    start(session, ENDLESS);
    String large =
        "SELECT count(*) FROM system.resource_groups WHERE name = 'ed' AND running = 2 AND running_large = 1 AND processor_seconds > 10";
    Rig.eventually().until(() -> admin.number(large) == 1);
  }

  @Test
  void aGroupsMembersTogetherStayWithinItsMonthlyCost() throws Exception {
    admin.run(
        """
        CREATE MODEL priced WITH (gateway = 'main', input_price = 100, output_price = 100, max_output_tokens = 50);
        GRANT USAGE ON MODEL priced TO PUBLIC""");
    createUser("flo", "monthly_model_cost = 2");
    admin.run("CREATE USER gus PASSWORD 'gus'; ALTER USER gus SET resource_group = flo");
    String query =
        "SELECT count(ai_complete(current_user || body, model => 'priced')) FROM tickets";
    for (var rows : List.of(start(login("flo", 0), query), start(login("gus", 1), query))) {
      assertThatThrownBy(rows::get)
          .hasMessageContaining("monthly_model_cost of resource group \"flo\"");
    }
    double spent = admin.number("SELECT sum(cost) FROM system.usage WHERE model = 'priced'");
    assertThat(spent).isBetween(1.5, 2.0);
    assertThat(
            admin.number("SELECT cost_this_month FROM system.resource_groups WHERE name = 'flo'"))
        .isCloseTo(spent, within(1e-6));

    admin.run("ALTER RESOURCE GROUP flo SET (monthly_model_cost = 3)");
    assertThat(login("gus", 0).number(query + " WHERE id % 20000 = 0")).isEqualTo(10);
  }

  @Test
  void aPortalThatWaitsForItsClientHoldsNoPlace() throws Exception {
    createUser("ida", "max_running = 1");
    Sql session = login("ida", 0);
    session.connection().setAutoCommit(false);
    try (var statement = session.connection().createStatement()) {
      statement.setFetchSize(1);
      statement.execute(
          "EXPLAIN ANALYZE SELECT ai_complete('portal ' || body) FROM tickets WHERE id <= 9000");

      login("ida", 1).run("SUBMIT JOB beside AS CREATE TABLE beside AS SELECT id FROM tickets");
      Rig.eventually()
          .untilAsserted(
              () ->
                  assertThat(admin.rows("SELECT state FROM system.jobs WHERE name = 'beside'"))
                      .hasToString("[[committed]]"));
    }
  }

  @Test
  void aLongQueueHoldsStatementsBeforeTheyTakeMemory() throws Exception {
    createUser("jo", "max_running = 1");
    start(login("jo", 0), ENDLESS);
    awaitGroup("jo", 1, 0);
    admin.run(
        """
        CREATE GATEWAY trickle WITH (url = '%s', requests_per_second = 1);
        CREATE MODEL trickle WITH (gateway = 'trickle'); GRANT USAGE ON MODEL trickle TO jo"""
            .formatted(cluster.gateway().url().toString().replace("127.0.0.1", "localhost")));

    for (int i = 0; i < 11; i++) {
      start(login("jo", 0), "SELECT max(ai_complete(body, model => 'trickle')) FROM tickets");
    }

    awaitGroup("jo", 1, 3);
    assertThat(
            admin.rows(
                "SELECT sum(buffered_bytes), sum(calls) FROM system.queries WHERE state = 'queued'"))
        .hasToString("[[0, 0]]");
  }

  @Test
  void workInADroppedGroupKeepsToItsUsersNewGroup() throws Exception {
    createUser("kim", "max_running = 1");
    Sql blocker = login("kim", 0);
    start(blocker, ENDLESS);
    awaitGroup("kim", 1, 0);
    Sql session = login("kim", 1);
    session.run(
        "SUBMIT JOB moved AS CREATE TABLE moved AS SELECT ai_complete('moved ' || body, max_tokens => 20) FROM tickets WHERE id < 3000");
    awaitGroup("kim", 1, 1);

    admin.run(
        """
        CREATE RESOURCE GROUP renamed WITH (max_running = 1, monthly_model_cost = 0.001);
        ALTER USER kim SET resource_group = renamed; DROP RESOURCE GROUP kim""");

    awaitGroup("renamed", 1, 1);
    end(blocker);
    assertFails(session, "WAIT FOR JOB moved", "53400", "resource group \"renamed\"");
  }

  @Test
  void aMemberSeesOnlyTheFiguresThatALimitMakesTheirConcern() throws Exception {
    createUser("lee", "weight = 1");
    Sql lee = login("lee", 1);
    String figures = "SELECT cost_this_month, running, calls FROM system.resource_groups";
    assertThat(lee.rows(figures)).hasToString("[[null, null, null]]");

    admin.run("ALTER RESOURCE GROUP lee SET (max_running = 2, monthly_model_cost = 1)");
    assertThat(lee.rows(figures)).hasToString("[[0, 0, null]]");
  }

  @Test
  void aResumedJobKeepsItsBudgetUnlessTheSessionNamesIt() throws Exception {
    createUser("max", "weight = 1");
    admin.run("ALTER USER max SET max_model_calls = 100000");
    Sql night = login("max", 0);
    night.run("SET max_model_calls = 20");
    night.run(
        "SUBMIT JOB capped AS CREATE TABLE capped AS SELECT ai_complete('capped ' || body) FROM tickets WHERE id <= 200");
    assertFails(night, "WAIT FOR JOB capped", "53400", "max_model_calls");

    Sql morning = login("max", 1);
    assertFails(morning, "RESUME JOB capped; WAIT FOR JOB capped", "53400", "max_model_calls");
    morning.run("RESET max_model_calls; RESUME JOB capped; WAIT FOR JOB capped");
  }
}
