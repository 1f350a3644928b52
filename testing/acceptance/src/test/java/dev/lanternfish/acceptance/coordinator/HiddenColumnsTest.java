package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.observe;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a reader of some columns sees or sends depends on the other columns. */
@Timeout(300)
class HiddenColumnsTest {
  private static final String DENIED = "42501";
  private static final String UNSUPPORTED = "0A000";

  /** The hidden columns of each world. */
  private static final List<String> WORLDS =
      List.of(
          "NULL::int AS pay, NULL::text AS note",
          "3500 - n * 500 AS pay, 'REFUSEDROW ' || n AS note",
          "n % 2 AS pay, repeat('SECRET ' || n, 900) AS note");

  private static final String FIGURES =
      """
      SELECT rows, progress, estimated_calls, calls, input_tokens, output_tokens, cost, failed_rows, error
      FROM system.queries WHERE sql = %s""";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(5000);
  @AutoClose private static Sql admin;
  private static int runs;
  @AutoClose private final Sql ana = connect("ana");

  HiddenColumnsTest() throws Exception {}

  @BeforeAll
  static void load() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE USER ana PASSWORD 'pw'; CREATE USER bo PASSWORD 'pw'; GRANT USAGE ON MODEL small TO ana;
        ALTER USER ana SET model_cache = off; ALTER USER ana SET model_hedging = off""");
    for (int world = 0; world < WORLDS.size(); world++) {
      admin.run(
          """
          CREATE SCHEMA world%1$d; SET LOCAL search_path = world%1$d; GRANT USAGE ON SCHEMA world%1$d TO ana;
          CREATE TABLE staff AS SELECT n AS id, %2$s, n %% 3 AS team, 'person ' || n AS name FROM generate_series(1, 12) n;
          CREATE VIEW wide AS SELECT id, name, pay, note, 1 / (pay - 3000) AS odd, ai_summarize(note) AS gist, ai_summarize(name) AS about FROM staff;
          CREATE VIEW telling AS SELECT id, note, left(ai_summarize(note), 0) AS nothing FROM staff;
          CREATE TABLE open (id int); GRANT SELECT ON open TO ana;
          GRANT SELECT (id, team, name), UPDATE (team) ON staff TO ana;
          GRANT SELECT (id, name, about) ON wide TO ana; GRANT SELECT (id, nothing) ON telling TO ana"""
              .formatted(world, WORLDS.get(world)));
    }
  }

  private static Sql connect(String user) throws Exception {
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), user, "pw"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, name FROM staff WHERE team = 1",
        "SELECT count(*), min(id), max(name) FROM staff",
        "SELECT name::int FROM staff WHERE id = 3",
        "SELECT a.id, b.name FROM staff a JOIN staff b ON a.id = b.team",
        "SELECT id, ai_summarize(name) FROM staff",
        "SELECT id FROM staff WHERE ai_filter(name, 'Is it?')",
        "SELECT ai_summarize('REFUSEDROW ' || name) FROM staff WHERE id = 1",
        "SELECT estimate_share(ai_filter(name, 'Is it?'), error => 0.1) FROM staff",
        "SELECT id, name FROM wide",
        "SELECT about FROM wide WHERE id < 4",
        "SELECT a.id, b.name FROM wide a JOIN wide b USING (id)",
        "SELECT count(*) FROM wide",
        "SELECT pg_relation_size('staff'), reltuples FROM pg_class WHERE oid = 'staff'::regclass",
        "UPDATE staff SET team = team WHERE id = 2 RETURNING id",
        "UPDATE staff SET team = 1 / (id - 2) RETURNING id",
        "UPDATE staff SET team = length(ai_summarize('REFUSEDROW')) WHERE id = 1 RETURNING id"
      })
  void tablesThatDifferOnlyInHiddenColumnsLookTheSame(String query) throws Exception {
    assertThat(sameInAllWorlds(query)).doesNotContain("error 42", "error 0A", "error XX");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT min(pay) FROM staff",
        "SELECT ai_summarize(note) FROM staff",
        "SELECT ai_complete(to_json(s)::text) FROM staff s",
        "SELECT id FROM staff WHERE note::int > 0",
        "SELECT gist FROM wide",
        "SELECT id FROM wide WHERE odd > 0",
        "SELECT nothing FROM telling",
        "UPDATE staff SET team = pay RETURNING id"
      })
  void aUseOfAHiddenColumnIsRefusedBeforeAnyCall(String query) throws Exception {
    assertThat(sameInAllWorlds(query)).startsWith("error 42501").endsWith("0 requests");
  }

  private String sameInAllWorlds(String query) throws Exception {
    List<String> seen = new ArrayList<>();
    for (int world = 0; world < WORLDS.size(); world++) {
      ana.run("SET search_path = world" + world);
      cluster.gateway().reset();
      String run = query + " /* run " + ++runs + " */";
      String lines =
          Stream.of(
                  run,
                  FIGURES.formatted(Sql.literal(run)),
                  "EXPLAIN " + query,
                  "EXPLAIN ANALYZE " + query)
              .flatMap(each -> observe(ana, each).stream())
              .collect(joining("\n"))
              .replaceAll("world\\d|Execution Time.*", "");
      seen.add(lines + "\n" + cluster.gateway().stats().arrivals + " requests");
      assertThat(seen.getLast()).isEqualTo(seen.getFirst());
    }
    return seen.getFirst();
  }

  @Test
  void aPlanDoesNotShowHowAHiddenColumnDividesTheFiles() throws Exception {
    for (int world = 0; world < WORLDS.size(); world++) {
      admin.run(
          """
          CREATE TABLE world%1$d.parted WITH (partitioning = 'part') AS
          SELECT n AS id, n / (400 / (1 + 9 * %1$d)) AS part FROM generate_series(0, 399) n;
          ALTER TABLE world%1$d.parted RENAME part TO band; GRANT SELECT (id), UPDATE (id) ON world%1$d.parted TO ana"""
              .formatted(world));
    }
    for (String query :
        List.of("SELECT id FROM parted WHERE id = 7", "UPDATE parted SET id = 7 WHERE id = 7")) {
      assertThat(sameInAllWorlds(query)).startsWith("error 0A000").contains("by column band");
    }
    admin.run("GRANT SELECT (band) ON world1.parted TO ana");
    assertThat(ana.number("SELECT id FROM world1.parted WHERE id = 7")).isEqualTo(7);
  }

  @Test
  void aPolicyMayTestAColumnThatItsReaderMayNotRead() throws Exception {
    admin.run(
        """
        CREATE TABLE both_ways AS SELECT n AS id, n % 2 AS secret FROM generate_series(1, 4) n;
        ALTER TABLE both_ways ENABLE ROW LEVEL SECURITY; CREATE POLICY odd ON both_ways USING (secret = 1);
        GRANT SELECT (id), UPDATE (id) ON both_ways TO ana""");
    ana.run("UPDATE both_ways SET id = id * 10 RETURNING id");
    assertThat(ana.number("SELECT sum(id) FROM both_ways")).isEqualTo(40);
    assertFails(ana, "SELECT secret FROM both_ways", DENIED);
    assertFails(ana, "UPDATE both_ways SET id = 1 RETURNING secret", DENIED);
    assertFails(ana, "UPDATE both_ways SET secret = 1", DENIED);
  }

  @Test
  void waysThatGiveWholeRowsAreRefused() throws Exception {
    assertFails(ana, "SELECT id FROM world1.staff FOR SYSTEM_TIME AS OF now()", UNSUPPORTED);
    assertFails(ana, "CREATE TABLE alike (LIKE world1.staff)", DENIED);
    assertFails(ana, "TRUNCATE world1.staff", DENIED);
    assertThat(ana.rows("SELECT pg_relation_size('world1.staff')").getFirst()).containsOnlyNulls();

    assertThat(restCatalog("").body()).contains("open").doesNotContain("staff");
    assertThat(restCatalog("/open").statusCode()).isEqualTo(200);
    assertThat(restCatalog("/staff").statusCode()).isIn(403, 404);
  }

  private static HttpResponse<String> restCatalog(String table) throws Exception {
    int port = cluster.nodes().nodes().getFirst().status().httpPort();
    var url =
        URI.create("http://127.0.0.1:" + port + "/iceberg/v1/namespaces/world1/tables" + table);
    String login = Base64.getEncoder().encodeToString("ana:pw".getBytes(UTF_8));
    try (var http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(url).header("Authorization", "Basic " + login).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void jobsRefreshesCursorsAndCommitsNeedEachColumnThatTheyUse() throws Exception {
    admin.run(
        "CREATE TABLE pay AS SELECT n AS id, n AS team, n AS pay FROM generate_series(1, 5) n; GRANT SELECT (id, team), UPDATE (team) ON pay TO ana");
    assertFails(ana, "SUBMIT JOB all_pay AS CREATE TABLE all_pay AS TABLE pay", DENIED);
    ana.run("SUBMIT JOB ids AS CREATE TABLE ids AS SELECT id FROM pay; WAIT FOR JOB ids");
    ana.run("CREATE MATERIALIZED VIEW teams AS SELECT team, ai_summarize('t' || team) FROM pay");
    admin.run("UPDATE pay SET team = 9 WHERE id = 1");
    ana.run("REFRESH MATERIALIZED VIEW teams");
    assertThat(ana.number("SELECT (SELECT sum(team) FROM teams) + count(*) FROM ids"))
        .isEqualTo(28);

    try (Sql writer = connect("ana")) {
      writer.run("BEGIN; UPDATE pay SET team = team + 1");
      ana.run(
          "BEGIN; DECLARE i CURSOR FOR SELECT id FROM pay; DECLARE t CURSOR FOR SELECT team FROM pay");
      admin.run("REVOKE SELECT (team) ON pay FROM ana");
      assertThat(ana.rows("FETCH ALL i")).hasSize(5);
      assertFails(ana, "FETCH t", DENIED);
      assertFails(writer, "COMMIT", DENIED);
    }
    assertFails(admin, "REFRESH MATERIALIZED VIEW teams", DENIED);
  }

  @Test
  void aGrantGoesWithItsColumnAndItsRole() throws Exception {
    admin.run(
        """
        CREATE MATERIALIZED VIEW made AS SELECT 1 AS a, 2 AS b, 3 AS c; GRANT SELECT (a, b) ON made TO ana;
        CREATE OR REPLACE MATERIALIZED VIEW made AS SELECT 3 AS c, 'one' AS a; REFRESH MATERIALIZED VIEW made""");
    assertThat(ana.rows("SELECT a FROM made")).containsExactly(List.of("one"));
    assertFails(ana, "SELECT c FROM made", DENIED);
    admin.run(
        "CREATE OR REPLACE MATERIALIZED VIEW made AS SELECT 2 AS b; REFRESH MATERIALIZED VIEW made");
    assertFails(ana, "SELECT count(*) FROM made", DENIED);

    admin.run("CREATE ROLE brief; GRANT SELECT (b) ON made TO brief");
    assertFails(admin, "DROP ROLE brief", "2BP01");
    admin.run("DROP OWNED BY brief; DROP ROLE brief");
  }

  @Test
  void oneWhoMayNotShareCopiesNothingToAReaderOfSomeColumns() throws Exception {
    admin.run(
        """
        CREATE TABLE mixed AS SELECT 1 AS id, 2 AS shown, 3 AS secret; CREATE TABLE closed AS SELECT 4 AS n;
        GRANT ALL ON mixed, closed TO bo; GRANT SELECT (id, shown) ON mixed TO ana;
        ALTER SYSTEM SET users_may_share = off""");
    try (Sql bo = connect("bo")) {
      assertFails(bo, "INSERT INTO mixed (shown) TABLE closed", DENIED);
      assertFails(bo, "UPDATE mixed SET shown = secret", DENIED);
      bo.run("UPDATE mixed SET shown = id + 4, secret = 0 WHERE id = 1");
      assertThat(ana.number("SELECT shown FROM mixed")).isEqualTo(5);
    } finally {
      admin.run("ALTER SYSTEM SET users_may_share = on");
    }
  }

  @Test
  void psqlListsColumnGrants() throws Exception {
    var psql =
        new ProcessBuilder(TestCluster.tool("psql").toString(), "-X", "-c", "\\dp world0.staff")
            .redirectErrorStream(true);
    psql.environment().putAll(cluster.nodes().clientEnvironment(0));
    assertThat(psql.start().inputReader(UTF_8).readAllAsString())
        .containsSubsequence("id:", "ana=r/admin", "team:", "ana=rw/admin", "name:")
        .doesNotContain("pay");
  }
}
