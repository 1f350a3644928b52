package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated query gets its earlier result, and only when running it would give the same. */
class ResultCacheTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start(1, 2, UnaryOperator.identity(), Map.of("LANTERNFISH_RESULT_CACHE", "32m"))
          .withModels(100);

  @AutoClose private static Sql admin;
  @AutoClose private static Sql elsewhere;

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @BeforeAll
  static void define() throws Exception {
    admin = CLUSTER.connect();
    elsewhere = new Sql(CLUSTER.nodes().connect(1));
    admin.run(
        """
        CREATE TABLE t AS
          SELECT i AS id, 'r' || i % 3 AS region, 'today' AS word, DATE '2020-01-01' + i AS day
          FROM generate_series(1, 100) i;
        CREATE VIEW clock AS SELECT current_date AS day;
        CREATE FUNCTION dice() RETURNS float8 LANGUAGE sql RETURN random();
        CREATE USER ann PASSWORD 'secret';
        CREATE USER bob PASSWORD 'secret';
        CREATE ROLE team;
        GRANT SELECT ON t TO ann, bob
        """);
  }

  private static Sql connect(String user) throws IOException, SQLException {
    return new Sql(DriverManager.getConnection(CLUSTER.nodes().jdbcUrl(0), user, "secret"));
  }

  private static List<String> column(String query) throws SQLException {
    return admin.rows(query).stream().map(List::getFirst).toList();
  }

  private static List<String> ofRuns(String query, String column) throws SQLException {
    return column(
        "SELECT %s FROM system.queries WHERE sql = %s ORDER BY started_at"
            .formatted(column, Sql.literal(query)));
  }

  private static boolean hits(Sql session, String query) throws SQLException {
    session.run(query);
    return ofRuns(query, "cached").getLast().equals("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT region, count(*), sum(id) FROM t GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT date_trunc('month', day), rank() OVER (ORDER BY id) FROM t WHERE day > '2020-02-01'",
        "WITH c AS (SELECT id FROM t) SELECT * FROM c JOIN c d USING (id) WHERE id IN (TABLE c)",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 9) TABLE r",
        "SELECT (SELECT max(id) FROM t), current_user, x FROM unnest(ARRAY[1, 2]) x",
        "SELECT id FROM t WHERE region LIKE 'none%' AND age(day, day) = '0 days'",
        "SELECT count(*) FROM t WHERE search(region, 'r1 OR r2')",
        "SELECT FROM t LIMIT 3"
      })
  void aPlainQueryRunsOnce(String query) throws Exception {
    List<List<String>> first = admin.rows(query);
    assertThat(admin.rows(query)).isEqualTo(first);
    assertThat(ofRuns(query, "cached")).containsExactly("f", "t");
    assertThat(ofRuns(query, "rows")).containsOnly(String.valueOf(first.size()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ai_sentiment(region) FROM t",
        "SELECT random() FROM t",
        "SELECT dice()",
        "WITH c AS MATERIALIZED (SELECT random() FROM t) SELECT * FROM c, c d LIMIT 1",
        "SELECT id FROM t WHERE EXISTS (SELECT FROM t u WHERE u.id < t.id * random())",
        "SELECT sum(id) FILTER (WHERE day < now()) FROM t",
        "SELECT id FROM t ORDER BY random()",
        "SELECT id FROM t LIMIT extract(day FROM now())",
        "SELECT age(day) FROM t",
        "TABLE clock",
        "SELECT id FROM t WHERE day < 'today'",
        "SELECT '{yesterday}'::date[]",
        "SELECT '{to\\day}'::date[]",
        "SELECT word::date FROM t",
        "SELECT ('to' || 'day')::date",
        "SELECT session_user",
        "SELECT pg_backend_pid()",
        "SELECT count(*) FROM pg_class",
        "SELECT has_table_privilege('t', 'select')",
        "SELECT count(*) FROM system.audit",
        "SELECT count(*) FROM t TABLESAMPLE BERNOULLI (50) REPEATABLE (1)",
        "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '2999-01-01'"
      })
  void whatIsNotProvedRepeatableRunsEachTime(String query) throws Exception {
    admin.run(query);
    assertThat(hits(admin, query)).isFalse();
  }

  @Test
  void filesTemporaryTablesAndOwnWritesAreReadEachTime() throws Exception {
    Path file = Files.writeString(CLUSTER.dir().resolve("one.csv"), "n\n1\n");
    try (Sql session = CLUSTER.connect()) {
      session.run("CREATE TEMP TABLE scratch AS SELECT 1 AS n");
      for (String query : List.of("TABLE scratch", "SELECT * FROM read_csv('" + file + "')")) {
        session.run(query);
        assertThat(hits(session, query)).isFalse();
      }
      session.run("SELECT count(id) FROM t");
      session.run("BEGIN; INSERT INTO t (id) VALUES (0)");
      assertThat(session.number("SELECT count(id) FROM t")).isEqualTo(101);
      assertThat(hits(session, "SELECT count(id) FROM t")).isFalse();
      session.run("ROLLBACK");
      assertThat(session.number("SELECT count(id) FROM t")).isEqualTo(100);
    }
  }

  @Test
  void theSettingAndExplainRunIt() throws Exception {
    try (Sql session = CLUSTER.connect()) {
      session.run("SELECT min(id) FROM t");
      assertThat(session.rows("EXPLAIN ANALYZE SELECT min(id) FROM t")).isNotEmpty();
      assertThat(ofRuns("EXPLAIN ANALYZE SELECT min(id) FROM t", "cached")).containsExactly("f");
      session.run("SET result_cache = 'off'; SELECT min(id) FROM t");
      assertThat(hits(session, "SELECT min(id) FROM t")).isFalse();
    }
  }

  @Test
  void parametersAndRowLimitsKeepTheirMeaning() throws Exception {
    String query = "SELECT id FROM t WHERE id <= ? ORDER BY id";
    try (PreparedStatement statement = admin.connection().prepareStatement(query)) {
      for (int[] run : new int[][] {{5, 2}, {5, 0}, {6, 0}, {5, 3}, {6, 0}}) {
        statement.setInt(1, run[0]);
        statement.setMaxRows(run[1]);
        int count = 0;
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            assertThat(rows.getInt(1)).isEqualTo(++count);
          }
        }
        assertThat(count).isEqualTo(run[1] == 0 ? run[0] : run[1]);
      }
    }
    assertThat(ofRuns(query.replace("?", "$1"), "cached")).containsExactly("f", "f", "f", "t", "t");
  }

  @Test
  void aHitIsAuditedAndARevocationElsewhereBindsAtOnce() throws Exception {
    admin.run("CREATE TABLE pay AS SELECT 1 AS n; GRANT SELECT ON pay TO ann");
    try (Sql ann = connect("ann")) {
      ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      ann.run("TABLE pay");
      assertThat(hits(ann, "TABLE pay")).isTrue();
      elsewhere.run("REVOKE SELECT ON pay FROM ann");
      assertThat(outcome(ann, "TABLE pay")).isEqualTo("42501");
    }
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(
                        column(
                            "SELECT relations FROM system.audit WHERE sql = 'TABLE pay' AND state = 'finished'"))
                    .containsExactly("{public.pay}", "{public.pay}"));
  }

  @Test
  void workOnOtherTablesKeepsAResultAndDefinitionsAndErasureDoNot() throws Exception {
    String query = "SELECT max(day) FROM t";
    admin.run(query);
    elsewhere.run("CREATE TABLE other AS SELECT 1 AS n");
    elsewhere.run("INSERT INTO other VALUES (2)");
    elsewhere.run("SUBMIT JOB more AS INSERT INTO other VALUES (3)");
    elsewhere.run("WAIT FOR JOB more");
    elsewhere.run("DELETE FROM other WHERE n = 1");
    assertThat(hits(admin, query)).isTrue();
    for (String change :
        List.of(
            "VACUUM other RETAIN '0 hours'",
            "CREATE ROLE another",
            "GRANT SELECT ON other TO bob",
            "REVOKE SELECT ON other FROM bob",
            "CREATE VIEW seen AS TABLE other",
            "DROP VIEW seen")) {
      elsewhere.run(change);
      assertThat(hits(admin, query)).as(change).isFalse();
      assertThat(hits(admin, query)).as(change).isTrue();
    }
  }

  @Test
  void resultsAreBoundedInBytes() throws Exception {
    String megabytes = "SELECT repeat('x', 100000) || i FROM generate_series(1, %d) i";
    admin.run(megabytes.formatted(110));
    assertThat(hits(admin, megabytes.formatted(110))).isFalse();
    for (int rows = 90; rows < 94; rows++) {
      admin.run(megabytes.formatted(rows));
    }
    for (int again = 0; again < 5; again++) {
      assertThat(hits(admin, megabytes.formatted(93))).isTrue();
    }
    assertThat(hits(admin, megabytes.formatted(90))).isFalse();
  }

  @Test
  void equalQueriesThatArriveTogetherRunOnce() throws Exception {
    String chart = "SELECT count(*) FROM t, generate_series(1, 100000) i WHERE i % id >= 0";
    List<Future<Object>> viewers = Stream.generate(() -> view(chart)).limit(8).toList();
    for (Future<Object> viewer : viewers) {
      assertThat(viewer.get()).isEqualTo(List.of(List.of("10000000")));
    }
    assertThat(ofRuns(chart, "cached")).hasSize(8).containsOnlyOnce("f");
  }

  @Test
  void aCancelledQueryFailsNoneThatWaitsAndOneOfThoseRunsNext() throws Exception {
    String endless = "SELECT count(*) FROM t, generate_series(1, 1000000000000) i WHERE i % id < 0";
    List<Future<Object>> viewers = Stream.generate(() -> view(endless)).limit(4).toList();
    cancelOne(endless, "running", List.of("queued", "queued", "queued", "running"));
    cancelOne(endless, "queued", List.of("cancelled", "queued", "queued", "running"));
    cancelOne(endless, "running", List.of("cancelled", "cancelled", "queued", "running"));
    cancelOne(endless, "running", List.of("cancelled", "cancelled", "cancelled", "running"));
    for (Future<Object> viewer : viewers) {
      assertThat(viewer.get()).isEqualTo("57014");
    }
  }

  private Future<Object> view(String query) {
    return threads.submit(
        () -> {
          try (Sql viewer = connect("bob")) {
            return outcome(viewer, query);
          }
        });
  }

  /** Waits until a query's runs are in these states, and then cancels one. */
  private static void cancelOne(String query, String state, List<String> all) throws SQLException {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> assertThat(ofRuns(query, "state")).containsExactlyInAnyOrderElementsOf(all));
    String id = ofRuns(query, "query_id").get(ofRuns(query, "state").indexOf(state));
    admin.run("CANCEL QUERY " + Sql.literal(id));
  }

  @Test
  void aClientThatStopsReadingHoldsUpNoOther() throws Exception {
    try (Sql idle = CLUSTER.connect();
        Sql busy = CLUSTER.connect()) {
      String declare = "BEGIN; DECLARE c CURSOR FOR SELECT id + 1 FROM t ORDER BY 1";
      idle.run(declare);
      assertThat(idle.number("FETCH 1 FROM c")).isEqualTo(2);
      busy.run(declare);
      assertThat(busy.rows("FETCH ALL FROM c")).hasSize(100);
      assertThat(idle.rows("FETCH ALL FROM c")).hasSize(99);
    }
  }

  @Test
  void aReaderUnderAPolicyHasResultsOfTheirOwn() throws Exception {
    admin.run(
        """
        CREATE TABLE notes AS SELECT unnest(ARRAY['ann', 'bob', 'crew']) AS reader;
        CREATE ROLE crew;
        GRANT SELECT ON notes TO ann, bob;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY members ON notes USING (pg_has_role(reader, 'member'))
        """);
    String query = "SELECT string_agg(reader, ' ' ORDER BY reader) FROM notes";
    try (Sql ann = connect("ann");
        Sql bob = connect("bob")) {
      assertThat(ann.rows(query)).containsExactly(List.of("ann"));
      assertThat(hits(ann, query)).isTrue();
      assertThat(bob.rows(query)).containsExactly(List.of("bob"));
      elsewhere.run("GRANT crew TO ann");
      assertThat(ann.rows(query)).containsExactly(List.of("ann crew"));
    }
  }

  @Test
  void aScoreIsKeptOnlyWhileItsIndexExists() throws Exception {
    admin.run("CREATE TABLE texts AS SELECT region FROM t");
    admin.run("CREATE INDEX words ON texts USING text (region)");
    String query = "SELECT max(search_score(region, 'r1')) FROM texts";
    double score = admin.number(query);
    assertThat(hits(admin, query)).isTrue();
    elsewhere.run("INSERT INTO texts VALUES ('r2')");
    assertThat(admin.number(query)).isGreaterThan(score);
    elsewhere.run("DROP INDEX words");
    assertThat(outcome(admin, query)).isEqualTo("0A000");
  }

  @Test
  void aResultBelongsToItsRoleAndNeedsItsColumns() throws Exception {
    admin.run("CREATE ROLE interns; GRANT interns TO ann; GRANT SELECT (id) ON t TO interns");
    String query = "SELECT current_user, max(id) FROM t";
    try (Sql ann = connect("ann")) {
      ann.run(query + "; TABLE t");
      ann.run("SET ROLE interns");
      assertThat(outcome(ann, "TABLE t")).isEqualTo("42501");
      assertThat(ann.rows(query)).containsExactly(List.of("interns", "100"));
      assertThat(hits(ann, query)).isTrue();
      elsewhere.run("REVOKE SELECT (id) ON t FROM interns");
      assertThat(outcome(ann, query)).isEqualTo("42501");
    }
  }

  @Test
  void anErrorIsNotKept() {
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> admin.run("SELECT 1 / (id - 100) FROM t"))
          .hasMessageContaining("division by zero");
    }
  }

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(n), min(at)::text FROM facts",
          "SELECT * FROM facts ORDER BY n, owner LIMIT 4",
          "SELECT * FROM shown ORDER BY 1",
          "SELECT scaled(n), current_user FROM facts ORDER BY 1",
          "SELECT count(*) FROM facts WHERE search(owner, 'ann')",
          "SELECT search_score(owner, 'ann') FROM facts ORDER BY 1",
          "TABLE totals");

  /** Each is given a small number, and a user. */
  private static final List<String> CHANGES =
      List.of(
          "INSERT INTO facts (n, owner, at) VALUES (%1$d, '%2$s', '2020-01-01 23:00Z')",
          "DELETE FROM facts WHERE n = %d",
          "UPDATE facts SET n = n + 1 WHERE n = %d",
          "ALTER TABLE facts ADD COLUMN extra%d int",
          "CREATE OR REPLACE VIEW shown AS SELECT n FROM facts WHERE n > %d OR owner = current_user",
          "CREATE OR REPLACE FUNCTION scaled(x int) RETURNS int LANGUAGE sql STABLE RETURN x * %d",
          "REFRESH MATERIALIZED VIEW totals",
          "CREATE TABLE side.facts AS SELECT * FROM public.facts WHERE n < %d",
          "GRANT SELECT ON side.facts TO %2$s",
          "DROP TABLE side.facts",
          "GRANT SELECT ON facts, shown TO %2$s",
          "REVOKE SELECT ON facts, shown FROM %2$s",
          "ALTER TABLE facts ENABLE ROW LEVEL SECURITY",
          "ALTER TABLE facts DISABLE ROW LEVEL SECURITY",
          "CREATE POLICY own ON facts USING (owner = current_user OR n > %d)",
          "CREATE POLICY teams ON facts USING (pg_has_role('team', 'member') AND scaled(n) > %d)",
          "DROP POLICY own ON facts",
          "CREATE INDEX owners ON facts USING text (owner)",
          "DROP INDEX owners",
          "GRANT SELECT (n) ON facts TO %2$s",
          "REVOKE SELECT (n) ON facts FROM %2$s",
          "GRANT team TO %2$s",
          "REVOKE team FROM %2$s");

  private static final List<String> IN_SESSION =
      List.of(
          "SET TIME ZONE 'Asia/Tokyo'",
          "SET search_path = side, public",
          "SET ROLE team",
          "RESET ROLE",
          "RESET ALL",
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "ROLLBACK",
          "ROLLBACK");

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyResultIsTheUncachedOne(long seed) throws Exception {
    elsewhere.run(
        """
        DROP SCHEMA IF EXISTS side CASCADE;
        DROP TABLE IF EXISTS facts CASCADE;
        CREATE SCHEMA side;
        GRANT USAGE ON SCHEMA side TO PUBLIC;
        CREATE TABLE facts (n int, owner text, at timestamptz);
        INSERT INTO facts VALUES (1, 'ann', '2020-01-02 23:00Z'), (2, 'bob', NULL);
        CREATE VIEW shown AS SELECT n FROM facts;
        CREATE OR REPLACE FUNCTION scaled(x int) RETURNS int LANGUAGE sql STABLE RETURN x;
        CREATE MATERIALIZED VIEW totals AS SELECT sum(n) FROM facts;
        GRANT team TO bob;
        CREATE POLICY low ON facts USING (n < 2);
        GRANT SELECT ON facts, shown, totals TO ann, team
        """);
    var random = new Random(seed);
    List<String> history = new ArrayList<>();
    try (Sql ann = connect("ann");
        Sql bob = connect("bob")) {
      for (int step = 0; step < 40; step++) {
        boolean byAnn = random.nextBoolean();
        boolean inSession = random.nextInt(4) == 0;
        String change =
            pick(inSession ? IN_SESSION : CHANGES, random)
                .formatted(random.nextInt(5), byAnn ? "ann" : "bob");
        Object outcome = outcome(inSession ? (byAnn ? ann : bob) : elsewhere, change);
        assertThat(outcome).as(change).isNotIn("0A000", "42601");
        history.add(change + ": " + outcome);
        for (Sql session : List.of(ann, bob, admin)) {
          String query = pick(QUERIES, random);
          Object cached = outcomeUnder("on", session, query);
          assertThat(List.of(cached, outcomeUnder("on", session, query)))
              .as("%s after %s", query, history)
              .containsOnly(outcomeUnder("off", session, query));
        }
      }
    } finally {
      admin.run("RESET ALL");
    }
    assertThat(
            admin.number("SELECT count(*) FROM system.queries WHERE cached AND user_name = 'ann'"))
        .isGreaterThan(5);
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** An error leaves the session's transaction as it was. */
  private static Object outcomeUnder(String setting, Sql session, String query)
      throws SQLException {
    session.run("SET result_cache = " + setting);
    boolean inTransaction = !(outcome(session, "SAVEPOINT before") instanceof String);
    Object outcome = outcome(session, query);
    if (inTransaction) {
      session.run("ROLLBACK TO before; RELEASE before");
    }
    return outcome;
  }

  /** Its rows, or its SQLSTATE. */
  private static Object outcome(Sql session, String statement) {
    try {
      if (!statement.matches("(SELECT|TABLE) .*")) {
        session.run(statement);
        return List.of();
      }
      return session.rows(statement);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
