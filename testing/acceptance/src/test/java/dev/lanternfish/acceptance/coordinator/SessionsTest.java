package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.answers;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.inBackground;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Traffic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Transactions, cancellation and access across two coordinators. */
@Timeout(120)
class SessionsTest {
  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(1000);

  @AutoClose private Sql first;
  @AutoClose private Sql second;

  @BeforeEach
  void connect() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    first = cluster.connect();
    second = new Sql(cluster.nodes().connect(1));
    first.run("SET model_hedging = off");
  }

  private static Sql logIn(String user, int coordinator) throws Exception {
    return new Sql(
        DriverManager.getConnection(cluster.nodes().jdbcUrl(coordinator), user, "secret"));
  }

  private static Traffic traffic(String tag) {
    return cluster.gateway().stats().tag(tag);
  }

  @Test
  void othersSeeAllOfATransactionOrNone() throws Exception {
    first.run("CREATE TABLE seen (id int)");
    first.run("BEGIN; INSERT INTO seen VALUES (1); CREATE TABLE seen_too AS SELECT * FROM seen");
    second.run("BEGIN; INSERT INTO seen VALUES (2)");
    assertThat(second.number("SELECT sum(id) FROM seen")).isEqualTo(2);
    first.run("COMMIT");
    assertThat(second.number("SELECT sum(id) + (SELECT count(*) FROM seen_too) FROM seen"))
        .isEqualTo(4);
    first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM seen");
    second.run("COMMIT");
    assertThat(first.number("SELECT sum(id) FROM seen")).isEqualTo(1);
    first.run("COMMIT");
    assertThat(first.number("SELECT sum(id) FROM seen")).isEqualTo(3);
    assertFails(first, "BEGIN ISOLATION LEVEL SERIALIZABLE", "0A000");
  }

  @Test
  void ofTwoConflictingChangesOnlyTheFirstCommits() throws Exception {
    first.run("CREATE TABLE counter AS SELECT 0 AS n");
    first.run("BEGIN; UPDATE counter SET n = n + 1");
    second.run("UPDATE counter SET n = n + 10");
    assertFails(first, "COMMIT", "40001");
    assertThat(first.number("SELECT n FROM counter")).isEqualTo(10);

    first.run("BEGIN; INSERT INTO counter VALUES (1)");
    second.run("DROP TABLE counter; CREATE TABLE counter (n int)");
    assertFails(first, "COMMIT", "40001");
    assertThat(first.number("SELECT count(*) FROM counter")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"request", "query-id", "backend", "timeout", "disconnect"})
  void aCancelledWriteStopsItsCallsAndLeavesNothing(String route) throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    if (route.equals("timeout")) {
      first.run("SET statement_timeout = '4s'");
    }
    var write = inBackground(first, "CREATE TABLE cancelled AS " + answers(route, 50));
    await().until(() -> traffic(route).arrivals > 0);
    String listed = " FROM system.queries WHERE sql LIKE 'CREATE%[tag:" + route + "]%'";
    int processId = first.connection().unwrap(PGConnection.class).getBackendPID();
    switch (route) {
      case "request" -> first.connection().unwrap(PGConnection.class).cancelQuery();
      case "query-id" ->
          second.run(
              "CANCEL QUERY '"
                  + second.rows("SELECT query_id" + listed).getFirst().getFirst()
                  + "'");
      case "backend" -> second.run("SELECT pg_cancel_backend(" + processId + ")");
      case "disconnect" -> first.connection().abort(Runnable::run);
      default -> {}
    }
    assertThat(write.join())
        .hasFieldOrPropertyWithValue("SQLState", route.equals("disconnect") ? "08006" : "57014");
    await().until(() -> traffic(route).inFlight == 0);
    await()
        .until(
            () ->
                second
                    .rows("SELECT state, buffered_bytes" + listed)
                    .equals(List.of(List.of("cancelled", "0"))));
    assertFails(second, "SELECT * FROM cancelled", "42P01");
  }

  @Test
  void aClientsRowLimitBoundsTheCalls() throws Exception {
    try (var statement = first.connection().createStatement()) {
      statement.setMaxRows(5);
      statement.executeQuery(answers("max-rows", 20_000)).close();
    }
    first.run("BEGIN; DECLARE few CURSOR FOR " + answers("cursor", 20_000));
    assertThat(traffic("cursor").arrivals).isZero();
    assertThat(first.rows("FETCH 5 FROM few")).hasSize(5);
    await().pollDelay(1, SECONDS).until(() -> traffic("cursor").inFlight == 0);
    int slack = 2 * 16;
    assertThat(traffic("max-rows").arrivals).isBetween(5L, 5L + slack);
    assertThat(traffic("cursor").arrivals).isBetween(5L, 5L + slack);
    assertThat(first.rows("FETCH 100 FROM few")).hasSize(100);
  }

  @Test
  void nullsAreCountedByReason() throws Exception {
    first.run("SET model_error_policy = 'null'");
    try (var statement = first.connection().createStatement()) {
      statement.execute(
          "SELECT ai_summarize(t) FROM unnest(ARRAY['ok', 'POISON', 'POISON 2', 'REFUSEDROW']) AS t");
      assertThat((Throwable) statement.getWarnings())
          .hasMessage("3 model calls failed and gave NULL: 2 input too long, 1 refused");
    }
  }

  @Test
  void aBadDefinitionNamesItsCauseAndChangesNothing() throws Exception {
    String url = "url = '" + cluster.gateway().url() + "'";
    assertFails(first, "CREATE GATEWAY g WITH (requests_per_second = 5)", "22023")
        .hasMessageContaining("\"url\"");
    assertFails(first, "CREATE GATEWAY g WITH (" + url + ", rate = 5)", "22023")
        .hasMessageContaining("\"rate\"");
    assertFails(first, "ALTER GATEWAY main SET (requests_per_second = -1)", "22023");
    assertFails(first, "ALTER GATEWAY main SET (api_key_env = 'sk-123')", "22023")
        .hasMessageNotContaining("sk-123");
    assertFails(first, "CREATE MODEL m WITH (gateway = 'g')", "42704");
    assertFails(first, "CREATE MODEL m WITH (gateway = 'main', kind = 'image')", "22023");
    assertFails(first, "DROP GATEWAY main", "2BP01");
    assertThat(second.rows("SELECT name, requests_per_second FROM system.gateways"))
        .containsExactly(List.of("main", "1000"));
    assertThat(second.number("SELECT count(*) FROM system.models")).isEqualTo(2);
  }

  @Test
  void clearingTheCacheMakesTheNextRunPayAgain() throws Exception {
    first.run(answers("cleared", 10));
    first.run(answers("cleared", 10));
    assertThat(traffic("cleared").arrivals).isEqualTo(10);
    second.run("CLEAR MODEL CACHE FOR MODEL small");
    first.run(answers("cleared", 10));
    assertThat(traffic("cleared").arrivals).isEqualTo(20);
  }

  @Test
  void aUserMayDoOnlyWhatWasGranted() throws Exception {
    first.run("CREATE USER ana PASSWORD 'secret'; CREATE ROLE analysts; GRANT analysts TO ana");
    first.run(
        "CREATE VIEW few_numbers AS SELECT * FROM numbers WHERE id <= 3; GRANT SELECT ON few_numbers TO analysts");
    try (Sql ana = logIn("ana", 1)) {
      assertThat(ana.number("SELECT count(*) FROM few_numbers")).isEqualTo(3);
      for (String refused :
          List.of(
              "SELECT * FROM numbers",
              "CREATE VIEW mine AS SELECT * FROM numbers",
              "INSERT INTO numbers VALUES (0)",
              "TRUNCATE numbers",
              "DROP TABLE numbers",
              "GRANT SELECT ON numbers TO ana",
              "SELECT ai_complete('x')",
              "SELECT * FROM read_csv('" + cluster.dir() + "/none.csv')",
              "COPY few_numbers TO '" + cluster.dir() + "/none.csv'",
              "ALTER GATEWAY main SET (requests_per_second = 1)",
              "ALTER USER ana SUPERUSER",
              "ALTER USER admin PASSWORD 'x'",
              "ALTER USER ana RESET daily_model_cost")) {
        assertFails(ana, refused, "42501");
      }
      assertThat(ana.rows("SELECT DISTINCT user_name FROM system.queries"))
          .containsExactly(List.of("ana"));
      String othersQuery =
          first
              .rows("SELECT query_id FROM system.queries WHERE user_name = 'admin'")
              .getFirst()
              .getFirst();
      assertFails(ana, "CANCEL QUERY '" + othersQuery + "'", "42501");
      first.run("GRANT USAGE ON MODEL small TO ana; REVOKE analysts FROM ana");
      assertThat(ana.rows("SELECT ai_complete('x')"))
          .containsExactly(List.of(Answers.to("x").text()));
      assertFails(ana, "SELECT * FROM few_numbers", "42501");
      ana.run("ALTER USER ana PASSWORD 'other'");
    }
    assertThatThrownBy(() -> logIn("ana", 0)).hasFieldOrPropertyWithValue("SQLState", "28P01");
    assertFails(first, "DROP USER ana", "2BP01");
    assertFails(first, "ALTER USER admin NOLOGIN", "55006");
  }

  @Test
  void aDailyLimitHoldsForStatementsSideBySideOnAnyCoordinator() throws Exception {
    double limit = 0.005;
    first.run(
        "CREATE USER bo PASSWORD 'secret'; GRANT SELECT ON numbers TO bo; GRANT USAGE ON MODEL small TO bo");
    first.run("ALTER USER bo SET daily_model_cost = " + limit);
    double before = cluster.gateway().stats().bill;
    try (Sql one = logIn("bo", 0);
        Sql two = logIn("bo", 0);
        Sql three = logIn("bo", 1)) {
      var all =
          List.of(
              inBackground(one, answers("bo-1", 20_000)),
              inBackground(two, answers("bo-2", 20_000)),
              inBackground(three, answers("bo-3", 20_000)));
      all.forEach(each -> assertThat(each.join()).hasFieldOrPropertyWithValue("SQLState", "53400"));
      assertFails(three, answers("bo-4", 20_000), "53400");
      double billed = cluster.gateway().stats().bill - before;
      assertThat(billed).isBetween(limit / 2, limit);
      assertThat(three.number("SELECT cost FROM system.usage WHERE model = 'small'"))
          .isBetween(billed * 0.9, limit);
    }
  }

  @Test
  void aViewAndAConcurrentChangeOfColumnsNeverDisagree() throws Exception {
    first.run("CREATE TABLE wide AS SELECT 1 AS a, 2 AS b, 3 AS c, 4 AS d, 5 AS e");
    first.run("BEGIN; CREATE VIEW too_late AS SELECT b FROM wide");
    second.run("ALTER TABLE wide DROP COLUMN a");
    assertFails(first, "COMMIT", "40001");

    first.run("BEGIN; ALTER TABLE wide DROP COLUMN b");
    second.run("CREATE VIEW only_d AS SELECT d FROM wide");
    first.run("COMMIT");
    assertThat(second.number("SELECT * FROM only_d")).isEqualTo(4);

    first.run("BEGIN; ALTER TABLE wide DROP COLUMN c");
    second.run("CREATE VIEW only_c AS SELECT c FROM wide");
    assertFails(first, "COMMIT", "2BP01");
    assertThat(first.number("SELECT * FROM only_c")).isEqualTo(3);
  }

  @Test
  void temporaryTablesAreOneSessionsOwn() throws Exception {
    first.run("CREATE TEMPORARY TABLE scratch AS SELECT 1");
    assertFails(second, "SELECT * FROM scratch", "42P01");
    first.run("DISCARD ALL");
    assertFails(first, "SELECT * FROM scratch", "42P01");
  }

  @Test
  void anExternalTableIsReadInPlaceByThoseWhoAreGrantedIt() throws Exception {
    first.run("CREATE TABLE elsewhere AS SELECT 7 AS id");
    first.run("INSERT INTO elsewhere VALUES (8)");
    Path newest;
    try (Stream<Path> files = Files.walk(cluster.dir().resolve("store/tables"))) {
      newest =
          files
              .filter(path -> path.toString().endsWith(".metadata.json"))
              // The audit records are a table too, and are written in the background.
              .filter(path -> !contentOf(path.toFile(), UTF_8).contains("query_tag"))
              .max(
                  Comparator.comparingLong(
                      path ->
                          Long.parseLong(path.getFileName().toString().replaceFirst("-.*", ""))))
              .orElseThrow();
    }
    first.run("CREATE TABLE lake () WITH (external_location = " + Sql.literal(newest) + ")");
    first.run("CREATE USER cy PASSWORD 'secret'; GRANT SELECT ON lake TO cy");
    try (Sql cy = logIn("cy", 1)) {
      assertThat(cy.number("SELECT sum(id) FROM lake")).isEqualTo(15);
    }
    assertThatThrownBy(() -> first.run("INSERT INTO lake VALUES (9)"))
        .isInstanceOf(SQLException.class);
    first.run("DROP TABLE lake");
    assertThat(first.number("SELECT count(*) FROM elsewhere")).isEqualTo(2);
  }

  @Test
  void aPreparedStatementFollowsAColumnsNewScale() throws Exception {
    first.run("CREATE TABLE rates AS SELECT 1.5::numeric(5, 1) AS rate");
    try (var read = first.connection().prepareStatement("SELECT rate FROM rates")) {
      // The driver prepares a statement on the server at its fifth run.
      for (int i = 0; i < 8; i++) {
        read.executeQuery().close();
      }
      second.run("ALTER TABLE rates ALTER rate TYPE numeric(9, 4); UPDATE rates SET rate = 1.2345");
      try (var rows = read.executeQuery()) {
        rows.next();
        assertThat(rows.getObject(1)).hasToString("1.2345");
      }
    }
  }
}
