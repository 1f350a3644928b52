package dev.lanternfish.acceptance.catalogs;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.LocalPorts;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading the tables of a real PostgreSQL server. */
class PostgresCatalogTest {
  private static final String PASSWORD = "the-readers-own-password";
  private static final String SESSIONS =
      "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader'";

  @AutoClose private static Postgres postgres;
  @AutoClose private static Sql server;
  @AutoClose private static TestCluster cluster;
  @AutoClose private static Sql admin;

  @BeforeAll
  static void start() throws Exception {
    postgres = Postgres.start();
    server = new Sql(postgres.connect());
    server.run(
        """
        CREATE USER reader PASSWORD '%s' IN ROLE pg_read_all_data;
        CREATE TYPE mood AS ENUM ('sad', 'fine', 'glad');
        CREATE TABLE small AS SELECT id, 'text ' || id AS body FROM generate_series(1, 3) id;
        CREATE TABLE accounts (id int PRIMARY KEY, balance int, pad text) WITH (fillfactor = 10);
        INSERT INTO accounts SELECT id, 10, repeat('x', 300) FROM generate_series(1, 20000) id;
        ANALYZE
        """
            .formatted(PASSWORD));
    cluster =
        TestCluster.start(
                2,
                2,
                shape -> shape,
                Map.of("OPS_PASSWORD", PASSWORD, "WRONG_PASSWORD", "a-wrong-password"))
            .withModels(1_000);
    admin = cluster.connect();
    admin.run(catalogSql("ops", uri("reader"), "OPS_PASSWORD"));
  }

  @AfterEach
  void nothingIsLeftOnTheServer() {
    cluster.gateway().configure(Map.of("stalled", false));
    await().until(() -> server.number(SESSIONS) == 0);
  }

  /** Z6452. The plain way joins a copy of the table. */
  @Test
  void aJoinThatIsRankedByASearchReadsEveryPart() throws Exception {
    admin.run(
        """
        CREATE TABLE ranked AS SELECT n AS id, 'band' || n || ' of accounts' AS name FROM generate_series(0, 20) n;
        CREATE INDEX ON ranked USING text (name); CREATE TABLE ranked_ids AS SELECT id FROM ops.public.accounts""");
    var random = new Random(6452);
    for (int i = 0; i < 4; i++) {
      String band = "'band" + (10 + random.nextInt(10)) + "'";
      String best =
          "SELECT a.id FROM @ a %s JOIN ranked r ON r.id = a.id / 1000 %s ORDER BY search_score(r.name, %s) DESC, a.id LIMIT 3"
              .formatted(
                  i % 2 == 0 ? "" : "LEFT",
                  i < 2 ? "" : "WHERE search(r.name, " + band + ")",
                  band);

      assertThat(admin.rows(best.replace("@", "ops.public.accounts")))
          .as(best)
          .hasSize(3)
          .isEqualTo(admin.rows(best.replace("@", "ranked_ids")));
    }
  }

  private static String uri(String user) {
    return "postgresql://%s@127.0.0.1:%s/postgres"
        .formatted(user, postgres.clientEnvironment().get("PGPORT"));
  }

  private static String catalogSql(String name, String uri, String variable) {
    return "CREATE CATALOG %s WITH (type = 'postgres', uri = '%s', password_env = '%s')"
        .formatted(name, uri, variable);
  }

  private static String rows(String query) throws SQLException {
    return CatalogChecks.rows(admin, query);
  }

  @Test
  void everyTypeKeepsItsValuesInAQueryAndInAJob() throws Exception {
    server.run(
        """
        CREATE DOMAIN code AS varchar(3); CREATE DOMAIN short_code AS code;
        CREATE TABLE "Ty""p'es?" (id int2, b bool, i int4, l int8, o oid, r real, d float8, n numeric,
          m numeric(7,2), h numeric(5,-2), "T x" text, v varchar(9), c char(4), na name, y bytea, u uuid, j json,
          jb jsonb, da date, t time(3), ts timestamp, tz timestamptz, iv interval, a int4[], e mood, es mood[],
          k short_code);
        INSERT INTO "Ty""p'es?" VALUES
          (1, true, -2147483648, 9223372036854775807, 4294967295, 'NaN', '-0', 1.500, 12345.67, 1200, 'é😀\\', 'v ', 'c',
           'n', '\\x00ff', gen_random_uuid(), '{"b": 1,  "b":2}', '{"bb": 1.0, "a": ["é"]}', '0044-03-15 BC', '24:00',
           'infinity', '2021-03-28 02:30:00.000001+02', '1 year -2 days 3.5 s', '{1,NULL}', 'sad', '{glad}', 'abc'),
          (2, false, 0, 0, 0, 0.1, '-Infinity', 1e-40, 0, 0, '', '', '', '', '', NULL, 'null', '""', '-infinity', '0:00',
           '1969-12-31 23:59:59.999999', '-infinity', '0', '{}', 'glad', '{}', '');
        INSERT INTO "Ty""p'es?" VALUES (3)
        """);
    String table = "public.\"Ty\"\"p'es?\" ORDER BY 1";
    admin.run("SUBMIT JOB typed AS CREATE TABLE typed AS SELECT * FROM ops." + table);
    admin.run("WAIT FOR JOB typed");

    assertThat(admin.rows("SELECT * FROM ops." + table))
        .isEqualTo(server.rows("SELECT * FROM " + table))
        .isEqualTo(admin.rows("SELECT * FROM typed ORDER BY 1"));
    assertThat(
            rows(
                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attname IN ('m', 'k') ORDER BY attnum"))
        .isEqualTo("numeric(7,2) character varying(3)");
  }

  @Test
  void aJobTakesNoSnapshotOfADatabaseThatItsCatalogHasLeft() throws Exception {
    server.run(
        "CREATE TABLE divisor AS SELECT 0 AS n; CREATE VIEW quotient AS SELECT 1 / n AS q FROM divisor");
    admin.run(catalogSql("moved", uri("reader"), "OPS_PASSWORD"));
    admin.run("SUBMIT JOB drill AS CREATE TABLE drill AS TABLE moved.public.quotient");
    assertFails(admin, "WAIT FOR JOB drill", "58030").hasMessageContaining("\"moved\"");
    server.run("UPDATE divisor SET n = 1");

    admin.run("ALTER CATALOG moved SET (uri = '%s_new')".formatted(uri("reader")));
    admin.run("RESUME JOB drill");
    assertFails(admin, "WAIT FOR JOB drill", "55000");

    admin.run("ALTER CATALOG moved SET (uri = '%s')".formatted(uri("reader")));
    admin.run("RESUME JOB drill");
    assertThat(rows("WAIT FOR JOB drill")).isEqualTo("drill|committed|1");
    admin.run("DROP CATALOG moved");
  }

  @Test
  void anEstimateIsTheSameInAQueryAndInAJob() throws Exception {
    String query =
        "SELECT estimate_count(error => 0.1) FROM ops.public.accounts WHERE ai_filter(id::text, 'Is it odd?')";
    admin.run("SUBMIT JOB sampled AS CREATE TABLE sampled AS " + query);
    admin.run("WAIT FOR JOB sampled");

    assertThat(admin.number(query))
        .isBetween(1000.0, 8000.0)
        .isEqualTo(admin.number("TABLE sampled"));
    assertThat(rows("EXPLAIN " + query)).contains("total: calls 107,");
  }

  @Test
  void whatCannotBeKeptIsRefusedByName() throws Exception {
    server.run(
        "CREATE TABLE odd AS SELECT 1 AS id, '::1'::inet AS ip, 'NaN'::numeric AS n, '{{1},{2}}'::int[] AS grid, repeat('x', 40000000) AS huge");

    assertThat(rows("SELECT id FROM (SELECT * FROM ops.public.odd) o")).isEqualTo("1");
    assertFails(admin, "TABLE ops.public.odd", "0A000").hasMessageContainingAll("\"ip\"", "inet");
    assertFails(
        admin, "SUBMIT JOB odd AS CREATE TABLE odd AS SELECT ip FROM ops.public.odd", "0A000");
    assertThatThrownBy(() -> rows("SELECT n FROM ops.public.odd"))
        .hasMessageContaining("column \"n\"");
    assertFails(admin, "SELECT grid FROM ops.public.odd", "0A000").hasMessageContaining("\"grid\"");
    assertFails(admin, "SELECT huge FROM ops.public.odd", "54000");
    assertFails(admin, "TABLE ops.public.none", "42P01");
    for (String write :
        List.of(
            "INSERT INTO ops.public.small VALUES (1)",
            "DELETE FROM ops.public.small",
            "TRUNCATE ops.public.small",
            "DROP TABLE ops.public.small",
            "CREATE TABLE ops.public.made AS SELECT 1 AS id")) {
      assertFails(admin, write, "0A000");
    }
  }

  @Test
  void randomFiltersGiveTheRowsThatTheyGiveOnACopy() throws Exception {
    server.run(
        """
        -- This server is built without ICU, which such a collation needs.
        CREATE COLLATION blind FROM "C";
        UPDATE pg_collation SET collisdeterministic = false WHERE collname = 'blind';
        CREATE TABLE mixed AS SELECT id, nullif(id % 5, 0)::int2 AS n, word AS t,
          word::varchar(9) COLLATE blind AS b, word::char(5) AS c, (enum_range(NULL::mood))[id % 4] AS e,
          ('{0.1,NaN,-0}'::real[])[id % 4] AS r, (id / 8.0)::numeric(6,2) AS m, id % 3 = 0 AS yes,
          '2021-03-27'::date + id % 3 AS d, '2021-03-27 20:00'::timestamp + id * interval '10 min' AS ts,
          '2021-03-27 20:00Z'::timestamptz + id * interval '10 min' AS tz
        FROM generate_series(1, 63) id,
          LATERAL (SELECT (ARRAY['a', 'A', 'B', 'é', 'a ', 'it''s', '\\', ''])[id % 9] AS word) w
        """);
    List<String> tests =
        new ArrayList<>(
            List.of(
                "yes",
                "n IS NULL",
                "r IS NULL",
                "n IN (1, NULL)",
                "t IN ('a', 'B')",
                "b IN ('a', 'e')",
                "t LIKE 'a%'",
                "b LIKE '_'",
                "e = 'none'",
                "e = 'glad'",
                "n BETWEEN 2 AND 3"));
    for (String sides :
        List.of(
            "n ? 2",
            "n ? 2.5",
            "n ? id",
            "id ? 9999999999",
            "t ? 'a'",
            "t ? 'it''s'",
            "t ? '\\'",
            "'B' ? t",
            "t ? e::text",
            "t ? b",
            "b ? 'a'",
            "c ? 'a'",
            "e::text ? 'glad'",
            "r ? 0.1",
            "r ? 0",
            "m ? 1.125",
            "m ? 2",
            "d ? '2021-03-28'",
            "d ? tz",
            "ts ? tz",
            "ts ? '2021-03-28 02:30'",
            "tz ? '2021-03-28 02:30'",
            "tz ? '2021-03-28'::date",
            "tz::date ? '2021-03-28'",
            "tz ? '0001-01-01 BC'",
            "ts ? 'infinity'",
            "t::varchar(1) ? 'a'")) {
      Stream.of("=", "<").forEach(operator -> tests.add(sides.replace("?", operator)));
    }
    var random = new Random(41);
    for (int i = 0, plain = tests.size(); i < 24; i++) {
      tests.add(
          "%s(%s %s %s)"
              .formatted(
                  random.nextBoolean() ? "NOT " : "",
                  tests.get(random.nextInt(plain)),
                  random.nextBoolean() ? "AND" : "OR",
                  tests.get(random.nextInt(plain))));
    }

    tests.add("t = e");

    assertThat(
            rows(
                "EXPLAIN SELECT FROM ops.public.mixed WHERE t < 'a' AND b = 'a' AND r > 0 AND d < tz"))
        .endsWith("WHERE (\"t\"::text COLLATE pg_catalog.\"C\" < E'a'::text)");
    try (Sql berlin = cluster.connect()) {
      berlin.run("SET timezone = 'Europe/Berlin'; CREATE TABLE mixed AS TABLE ops.public.mixed");
      for (List<String> some : Lists.partition(tests, 8)) {
        String query =
            Streams.mapWithIndex(
                    some.stream(),
                    (test, i) -> "SELECT %d, id FROM public.mixed WHERE %s".formatted(i, test))
                .collect(joining(" UNION ALL ", "", " ORDER BY 1, 2"));
        assertThat(berlin.rows(query.replace("public.", "ops.public.")))
            .as(query)
            .isEqualTo(berlin.rows(query));
      }
    }
  }

  @Test
  void theServerComputesOnlyTheColumnsAndRowsThatAreNeeded() throws Exception {
    server.run("CREATE VIEW mined AS SELECT id, body, 6 / (3 - id) AS fails FROM small");

    assertThat(rows("SELECT sum(id) FROM ops.public.mined")).isEqualTo("6");
    assertThat(rows("SELECT fails FROM ops.public.mined WHERE body = 'text 2'")).isEqualTo("6");
    assertThat(rows("SELECT fails FROM ops.public.mined WHERE id > 0 OFFSET 1 LIMIT 1"))
        .isEqualTo("6");
    assertThat(
            rows("SELECT id FROM ops.public.mined WHERE id > 0 AND upper(body) = 'TEXT 3' LIMIT 1"))
        .isEqualTo("3");
    assertThat(
            rows(
                "SELECT count(*) FROM (SELECT FROM ops.public.small LIMIT 1) a, ops.public.small b WHERE id > 1"))
        .isEqualTo("2");
    assertFails(admin, "TABLE ops.public.mined", "58030").hasMessageContaining("division by zero");
    assertThat(rows("EXPLAIN SELECT ai_summarize(body) FROM ops.public.mined WHERE id > 1"))
        .contains("Asked of ops.public.mined: id, body WHERE", "calls 2,");
  }

  @Test
  void thePartsOfALargeTableAreReadAtOneSnapshot() throws Exception {
    server.run(
        """
        CREATE TABLE parted (id int, pad text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (3000) WITH (fillfactor = 10);
        CREATE TABLE high PARTITION OF parted DEFAULT WITH (fillfactor = 10);
        INSERT INTO parted SELECT id, pad FROM accounts WHERE id <= 10000
        """);
    var stop = new AtomicBoolean();
    var transfers =
        new FutureTask<>(
            () -> {
              int id = 0;
              while (!stop.get()) {
                server.run(
                    "UPDATE accounts SET balance = balance + sign(id - 10000.5) WHERE id IN (%1$d, 20001 - %1$d)"
                        .formatted(1 + id++ % 10_000));
              }
              return id;
            });
    Thread.startVirtualThread(transfers);
    try {
      for (int i = 0; i < 5; i++) {
        assertThat(
                rows(
                    "SELECT count(*), sum(a.balance) FROM ops.public.accounts a JOIN ops.public.accounts b USING (id, balance)"))
            .isEqualTo("20000|200000");
      }
    } finally {
      stop.set(true);
    }
    assertThat(transfers.get()).isPositive();
    assertThat(rows("SELECT count(*), sum(id) FROM ops.public.parted")).isEqualTo("10000|50005000");
  }

  @Test
  void aSlowServerDelaysNoOtherStatementAndACancelReachesEachOfItsReaders() throws Exception {
    server.run(
        """
        CREATE TABLE slow WITH (fillfactor = 10) AS TABLE accounts;
        ALTER TABLE slow ENABLE ROW LEVEL SECURITY;
        CREATE POLICY sleeps ON slow USING (pg_sleep(600 + id) IS NOT NULL)
        """);
    try (Sql waiter = cluster.connect()) {
      int process = (int) waiter.number("SELECT pg_backend_pid()");
      var read =
          new FutureTask<>(
              () -> assertFails(waiter, "SELECT sum(id) FROM ops.public.slow", "57014"));
      Thread.startVirtualThread(read);
      await().until(() -> server.number(SESSIONS + " AND wait_event = 'PgSleep'") >= 2);

      assertThat(rows("SELECT count(*) FROM ops.public.accounts")).isEqualTo("20000");
      admin.run("SELECT pg_cancel_backend(" + process + ")");
      read.get();
    }
  }

  @Test
  void aTimeoutReachesAServerThatWaitsForALock() throws Exception {
    try (var locker = new Sql(postgres.connect());
        Sql waiter = cluster.connect()) {
      locker.run("BEGIN; LOCK small");
      waiter.run("SET statement_timeout = '500ms'");

      assertFails(waiter, "TABLE ops.public.small", "57014");
      await().until(() -> server.number(SESSIONS) == 0);
    }
  }

  @Test
  void aJobThatIsTakenOverSeesTheRowsThatItFirstRead() throws Exception {
    server.run(
        "CREATE TABLE moving AS SELECT id, 'moving ' || id AS body FROM generate_series(1, 4) id; CREATE TABLE counted AS TABLE moving");
    cluster.gateway().configure(Map.of("stalled", true));
    try (var second = new Sql(cluster.nodes().connect(1))) {
      second.run(
          "SUBMIT JOB night AS CREATE TABLE digest AS SELECT id, ai_summarize(body) AS s, (SELECT count(*) FROM ops.public.counted) AS n FROM ops.public.moving WHERE id < 4");
    }
    Path folder =
        Path.of(
            cluster.nodes().shape().orElseThrow().store().location(),
            "jobs",
            rows("SELECT query_id FROM system.jobs WHERE name = 'night'"));
    await()
        .ignoreExceptions()
        .until(() -> holdsFile(folder, "once-") && server.number(SESSIONS) == 0);
    server.run("DROP TABLE moving, counted");

    cluster.nodes().nodes(Member.Role.COORDINATOR).get(1).kill();
    cluster.gateway().configure(Map.of("stalled", false));
    admin.run("WAIT FOR JOB night");

    assertThat(rows("SELECT id, n FROM digest WHERE s IS NOT NULL ORDER BY 1"))
        .isEqualTo("1|4 2|4 3|4");
    await().ignoreExceptions().until(() -> !holdsFile(folder, ".parquet"));
  }

  private static boolean holdsFile(Path folder, String part) {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(folder))
        .anyMatch(file -> file.toString().contains(part));
  }

  @Test
  void aMergeFollowsATableByItsRecentRowsAlone() throws Exception {
    server.run(
        """
        CREATE TABLE live AS SELECT id, 1 AS n, '2026-01-01Z'::timestamptz + id * interval '1 day' AS updated_at
          FROM generate_series(1, 3) id;
        CREATE VIEW followed AS SELECT id, 6 / n AS n, updated_at FROM live
        """);
    admin.run("CREATE TABLE followed AS TABLE ops.public.followed WITH NO DATA");
    String merge =
        """
        MERGE INTO followed t USING (SELECT * FROM ops.public.followed
          WHERE updated_at > (SELECT coalesce(max(updated_at), '1970-01-01') FROM followed) - interval '1 hour') s
        ON t.id = s.id
        WHEN MATCHED AND t.updated_at <> s.updated_at THEN UPDATE SET n = s.n, updated_at = s.updated_at
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n, s.updated_at)
        """;
    admin.run(merge);
    // The old row now fails any query that reads it.
    server.run(
        "UPDATE live SET n = 0 WHERE id = 1; UPDATE live SET n = 2, updated_at = now() WHERE id = 2; INSERT INTO live VALUES (4, 3, now())");
    admin.run("SUBMIT JOB follow AS " + merge);
    admin.run("WAIT FOR JOB follow");

    assertThat(rows("SELECT id, n FROM followed ORDER BY 1")).isEqualTo("1|6 2|3 3|6 4|2");
  }

  @Test
  void theManualsMergeFollowsARowThatHadNoTime() throws Exception {
    String page = Files.readString(Path.of("../../docs/guide/postgresql.md"));
    int start = page.indexOf("MERGE INTO tickets");
    server.run(
        "CREATE TABLE tickets AS SELECT 1 AS id, 'open' AS status, '' AS body, NULL::timestamptz AS updated_at");
    admin.run("CREATE TABLE tickets AS TABLE ops.public.tickets");
    server.run("UPDATE tickets SET status = 'closed', updated_at = now()");

    admin.run(page.substring(start, page.indexOf(';', start)));

    assertThat(rows("SELECT status FROM tickets")).isEqualTo("closed");
  }

  @Test
  void aJobWhoseTargetChangesUnderItFailsAndChangesNothing() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    admin.run("CREATE TABLE raced AS SELECT 1 AS id, 'old' AS s");
    admin.run(
        "SUBMIT JOB loser AS UPDATE raced SET s = ai_summarize('raced ' || body) FROM ops.public.small t WHERE t.id = raced.id");
    admin.run("UPDATE raced SET s = 'new'");
    cluster.gateway().configure(Map.of("stalled", false));

    assertFails(admin, "WAIT FOR JOB loser", "40001").hasMessageContaining("PostgreSQL");
    assertThat(rows("TABLE raced")).isEqualTo("1|new");
  }

  @Test
  void aRefreshSeesTheServersNewRows() throws Exception {
    server.run("CREATE TABLE names AS TABLE small");
    admin.run("CREATE TABLE ids AS SELECT 1 AS id");
    admin.run(
        "CREATE MATERIALIZED VIEW named AS SELECT body FROM ids JOIN ops.public.names USING (id)");
    server.run("UPDATE names SET body = 'second'");
    admin.run("REFRESH MATERIALIZED VIEW named");
    assertThat(rows("TABLE named")).isEqualTo("second");

    server.run("DELETE FROM names");
    admin.run("SUBMIT JOB refresh AS REFRESH MATERIALIZED VIEW named");
    admin.run("WAIT FOR JOB refresh");
    assertThat(rows("TABLE named")).isEmpty();
  }

  @Test
  void aResumedJobCopiesNoRowsThroughAViewThatWasNarrowed() throws Exception {
    server.run(
        "CREATE TABLE scale AS SELECT 0 AS n; CREATE VIEW scaled AS SELECT 1 / n AS q FROM scale");
    admin.run(
        "CREATE USER cy PASSWORD 'his-long-password'; CREATE VIEW scaled AS TABLE ops.public.scaled; GRANT SELECT ON scaled TO cy");
    try (var cy =
        new Sql(
            DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "cy", "his-long-password"))) {
      cy.run("SUBMIT JOB scaling AS CREATE TABLE scaled_copy AS TABLE scaled");
      assertFails(cy, "WAIT FOR JOB scaling", "58030");
      admin.run("CREATE OR REPLACE VIEW scaled AS SELECT q FROM ops.public.scaled WHERE q > 1");
      server.run("UPDATE scale SET n = 1");

      cy.run("RESUME JOB scaling");
      assertFails(cy, "WAIT FOR JOB scaling", "55000");
    } finally {
      admin.run("DROP JOB scaling");
      admin.run("DROP VIEW scaled");
    }
  }

  @Test
  void grantsAndPermittedModelsHold() throws Exception {
    server.run("CREATE TABLE ruled AS TABLE small");
    admin.run("CREATE USER ana PASSWORD 'her-long-password'; GRANT USAGE ON MODEL small TO ana");
    try (var ana =
        new Sql(
            DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "her-long-password"))) {
      assertFails(ana, "TABLE ops.public.ruled", "42501");
      admin.run("GRANT SELECT ON ops.public.ruled TO ana");
      assertThat(ana.rows("SELECT ai_summarize(body) FROM ops.public.ruled")).hasSize(3);
      String listed =
          "SELECT DISTINCT table_name FROM information_schema.columns WHERE table_schema = 'ops.public'";
      assertThat(ana.rows(listed)).containsExactly(List.of("ruled"));
      await().until(() -> rows(listed).contains("accounts"));

      admin.run("ALTER TABLE ops.public.ruled ALTER COLUMN body SET (models = '')");
      server.run("ALTER TABLE ruled RENAME body TO words");
      assertFails(ana, "SELECT ai_summarize(words) FROM ops.public.ruled", "42501");
      admin.run("CREATE TABLE ruled_copy AS TABLE ops.public.ruled");
      assertFails(admin, "SELECT ai_summarize(words) FROM ruled_copy", "42501");
      server.run("DROP TABLE ruled; CREATE TABLE ruled AS TABLE small");
      assertFails(ana, "SELECT ai_summarize(body) FROM ops.public.ruled", "42501");

      admin.run("REVOKE SELECT ON ops.public.ruled FROM ana");
      assertFails(ana, "SELECT id FROM ops.public.ruled", "42501");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM @ WHERE m >= 'fine' ORDER BY m DESC, id",
        "SELECT id, m BETWEEN 'sad' AND 'fine', m < n, (m, id) > (n, 5), m::text < 'glad' FROM @ ORDER BY id",
        "SELECT m, count(*), max(n), min(n::text), mode() WITHIN GROUP (ORDER BY n) FROM @ GROUP BY ROLLUP (m) ORDER BY 1, 2",
        "SELECT percentile_disc(0.2) WITHIN GROUP (ORDER BY m), string_agg(id::text, ',' ORDER BY n, id), array_agg(DISTINCT m ORDER BY m) FROM @",
        "SELECT id, rank() OVER (ORDER BY m), min(n) OVER (ORDER BY id), lag(n) OVER (ORDER BY id) < n FROM @ ORDER BY id",
        "SELECT id, greatest(m, n) > least(n, 'fine'), greatest(m, n), nullif(m, n) > 'sad' FROM @ ORDER BY coalesce(m, 'glad'), CASE WHEN id > 3 THEN n END, id",
        "SELECT DISTINCT upper(word)::text FROM @ ORDER BY upper(word)",
        "SELECT word, max(m) FROM @ GROUP BY word::text",
        "SELECT DISTINCT ON (m) m, n FROM @ ORDER BY m, n",
        "SELECT m::text FROM @ GROUP BY m::text ORDER BY m::text",
        "WITH both_ends AS (SELECT m FROM @ UNION SELECT n FROM @) SELECT * FROM both_ends WHERE m > (SELECT min(m) FROM both_ends) ORDER BY 1 LIMIT 1",
        "SELECT id FROM @ a WHERE m > ALL (SELECT n FROM @ b WHERE b.id = a.id) ORDER BY 1"
      })
  void anEnumIsOrderedAsOnItsServer(String query) throws Exception {
    server.run(
        "CREATE TABLE IF NOT EXISTS moods AS SELECT id, labels[id / 4] AS m, labels[id % 4] AS n, labels[id % 4:3] AS ms, 'a' AS word FROM generate_series(0, 15) id, enum_range(NULL::mood) labels");

    assertThat(admin.rows(query.replace("@", "ops.public.moods")))
        .as(query)
        .isEqualTo(server.rows(query.replace("@", "moods")));
  }

  @Test
  void aServersLossIsNoticedWithinAMinute() throws Exception {
    try (Sql session = cluster.connect()) {
      session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE ops.public.small");
      await().until(() -> server.number(SESSIONS) == 1);
      String ends =
          ":%04X \\w+:%04X"
              .formatted(
                  (int) server.number(SESSIONS.replace("count(*)", "client_port")),
                  (int) server.number("SELECT inet_server_port()"));

      // The kernel lists each socket's next keepalive, in hundredths of a second.
      await()
          .untilAsserted(
              () ->
                  assertThat(
                          Files.readString(Path.of("/proc/net/tcp"))
                              + Files.readString(Path.of("/proc/net/tcp6")))
                      .containsPattern(ends + " 01 \\S+ 02:00000[0-3]"));
    }
  }

  @Test
  void onlyLeavesOutTheRowsOfChildren() throws Exception {
    server.run(
        "CREATE TABLE parent AS SELECT 1 AS id; CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (2)");
    admin.run(
        "CREATE VIEW both_ways AS SELECT id FROM ONLY ops.public.parent UNION ALL SELECT 10 * id FROM ops.public.parent");
    admin.run("SUBMIT JOB family AS CREATE TABLE family AS TABLE both_ways");
    admin.run("WAIT FOR JOB family");

    assertThat(rows("SELECT id FROM ONLY ops.public.parent")).isEqualTo("1");
    assertThat(rows("SELECT * FROM both_ways ORDER BY 1"))
        .isEqualTo("1 10 20")
        .isEqualTo(rows("SELECT * FROM family ORDER BY 1"));
  }

  @Test
  void aViewIsReadInTheTimeZoneThatItsServerGivesOurUser() throws Exception {
    server.run("CREATE VIEW noon AS SELECT timestamptz '2026-03-01 12:00Z'::time");
    try (Sql session = cluster.connect()) {
      String noon = "TABLE ops.public.noon";
      session.run("SET TIME ZONE 5");
      server.run("ALTER SYSTEM SET timezone = 'Asia/Tokyo'");
      reloadServer();
      assertThat(CatalogChecks.rows(session, noon)).isEqualTo("21:00:00");
      server.run("ALTER DATABASE postgres SET timezone = 'America/New_York'");
      assertThat(CatalogChecks.rows(session, noon)).isEqualTo("07:00:00");
      server.run("ALTER USER reader SET timezone = 'Europe/Berlin'");
      assertThat(CatalogChecks.rows(session, noon)).isEqualTo("13:00:00");
    } finally {
      server.run("ALTER DATABASE postgres RESET ALL; ALTER USER reader RESET ALL");
      server.run("ALTER SYSTEM RESET timezone");
      reloadServer();
    }
  }

  @Test
  void aViewReadsDatesInTheOrderThatItsServerGivesOurUser() throws Exception {
    server.run("CREATE VIEW due AS SELECT written::date FROM (VALUES ('03/04/05')) v (written)");
    List<String> places =
        List.of("DATABASE postgres", "USER reader", "USER reader IN DATABASE postgres", "USER ALL");
    List<String> styles =
        List.of(
            "ISO, DMY", "YMD", "SQL, MDY", "German", "German, US", "European", "NonEuro", "SQL");
    Map<String, String> dates = new HashMap<>();
    for (String style : styles) {
      String read = "pg_temp.due_" + dates.size();
      server.run(
          "CREATE FUNCTION %s() RETURNS text LANGUAGE sql SET datestyle = '%s' AS $$ SELECT to_char(written, 'YYYY-MM-DD') FROM due $$"
              .formatted(read, style));
      dates.put(style, CatalogChecks.rows(server, "SELECT " + read + "()"));
    }
    assertThat(dates.values()).contains("2005-04-03", "2003-04-05", "2005-03-04");
    Random random = new Random(6921);
    Map<String, String> given = new HashMap<>();
    try (Sql session = cluster.connect()) {
      for (int step = 0; step < 24; step++) {
        String place = places.get(random.nextInt(places.size()));
        if (given.remove(place) != null) {
          server.run("ALTER %s RESET datestyle".formatted(place));
        } else {
          given.put(place, styles.get(random.nextInt(styles.size())));
          server.run("ALTER %s SET datestyle = '%s'".formatted(place, given.get(place)));
        }
        String style =
            Stream.of(2, 1, 0, 3)
                .map(rank -> given.get(places.get(rank)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("SQL");

        assertThat(CatalogChecks.rows(session, "TABLE ops.public.due"))
            .as("%s", given)
            .isEqualTo(dates.get(style));
      }
    } finally {
      for (String place : places) {
        server.run("ALTER %s RESET datestyle".formatted(place));
      }
    }
  }

  @Test
  void aUserNeedsNoRightToTheServersSettings() throws Exception {
    server.run(
        """
        CREATE USER modest PASSWORD '%s';
        CREATE TABLE allotted AS SELECT 7 AS n;
        GRANT SELECT ON allotted TO modest;
        REVOKE SELECT ON pg_db_role_setting FROM PUBLIC"""
            .formatted(PASSWORD));
    try {
      admin.run(catalogSql("modest", uri("modest"), "OPS_PASSWORD"));

      assertThat(admin.number("TABLE modest.public.allotted")).isEqualTo(7);
    } finally {
      server.run("GRANT SELECT ON pg_db_role_setting TO PUBLIC");
      admin.run("DROP CATALOG IF EXISTS modest");
    }
  }

  private static void reloadServer() throws SQLException {
    String loaded = CatalogChecks.rows(server, "SELECT pg_conf_load_time()");
    server.run("SELECT pg_reload_conf()");
    await().until(() -> !CatalogChecks.rows(server, "SELECT pg_conf_load_time()").equals(loaded));
  }

  /** The relay's address stands for another machine's. */
  @Test
  void anotherMachineMustProveItsNameUnlessTheUriSaysOtherwise() throws Exception {
    Path data = Path.of(CatalogChecks.rows(server, "SHOW data_directory"));
    List<String> certify = new ArrayList<>(List.of(TestCluster.tool("openssl").toString()));
    Collections.addAll(
        certify,
        "req -x509 -newkey rsa:2048 -nodes -keyout server.key -out server.crt -subj /CN=db -addext subjectAltName=IP:127.0.0.2"
            .split(" "));
    assertThat(new ProcessBuilder(certify).directory(data.toFile()).start().waitFor()).isZero();
    server.run(
        "CREATE VIEW link AS SELECT ssl, source FROM pg_stat_ssl, pg_settings WHERE pid = pg_backend_pid() AND name = 'TimeZone'");
    int port = (int) server.number("SELECT inet_server_port()");
    try (var named = new PostgresRelay(port, InetAddress.ofLiteral("127.0.0.2"));
        var other = new PostgresRelay(port, InetAddress.ofLiteral("127.0.0.3"))) {
      String uri = "postgresql://reader@127.0.0.2:%d/postgres".formatted(named.port());
      String trusting = "?sslrootcert=" + data.resolve("server.crt");
      String link = "TABLE far.public.link";
      admin.run(catalogSql("far", uri, "OPS_PASSWORD"));
      assertFails(admin, link, "58030").hasMessageContaining("sslmode");

      server.run("ALTER SYSTEM SET ssl = on");
      reloadServer();
      assertFails(admin, link, "58030").hasMessageContaining("sslrootcert");
      for (String allowed :
          List.of(
              trusting, trusting + "&sslmode=verify-ca", "?sslmode=require", "?sslmode=prefer")) {
        admin.run("ALTER CATALOG far SET (uri = '%s')".formatted(uri + allowed));
        assertThat(rows(link)).isEqualTo("t|configuration file");
      }
      admin.run(
          "ALTER CATALOG far SET (uri = 'postgresql://reader@127.0.0.3:%d/postgres%s')"
              .formatted(other.port(), trusting));
      assertFails(admin, link, "58030").hasMessageContaining("127.0.0.3");
    } finally {
      server.run("ALTER SYSTEM RESET ssl");
      reloadServer();
      admin.run("DROP CATALOG far");
    }
  }

  @Test
  void aViewKeepsTheRandomAnswersOfUnchangedRows() throws Exception {
    server.run(
        "CREATE TABLE drawn AS SELECT n / 2 AS id, 'text' AS body FROM generate_series(0, 19) n");
    admin.run(
        "CREATE MODEL warm WITH (gateway = 'main', kind = 'chat', name = 'quill', temperature = 0.7)");
    try {
      long before = requests();
      admin.run(
          "CREATE MATERIALIZED VIEW drawn AS SELECT id, ai_complete(body, model => 'warm') AS a FROM ops.public.drawn WHERE id < 9");
      assertThat(requests() - before).isEqualTo(18);
      String unchanged = "SELECT * FROM drawn WHERE id > 0 ORDER BY 1, 2";
      String answers = rows(unchanged);

      server.run("UPDATE drawn SET body = CASE id WHEN 0 THEN 'other' ELSE body END WHERE id < 5");
      admin.run("REFRESH MATERIALIZED VIEW drawn");
      admin.run("SUBMIT JOB redraw AS REFRESH MATERIALIZED VIEW drawn");
      admin.run("WAIT FOR JOB redraw");

      assertThat(requests() - before).isEqualTo(20);
      assertThat(rows(unchanged)).isEqualTo(answers);
    } finally {
      admin.run("DROP MATERIALIZED VIEW IF EXISTS drawn");
      admin.run("DROP MODEL warm");
    }
  }

  private static long requests() {
    return cluster.gateway().stats().arrivals;
  }

  @Test
  void repeatableReadKeepsOneSnapshotOfAllTables() throws Exception {
    server.run(
        """
        CREATE TABLE seen AS TABLE small; CREATE TABLE unseen AS TABLE small; CREATE TABLE emptied AS TABLE small;
        CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF whole DEFAULT""");
    try (Sql session = cluster.connect()) {
      session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE ops.public.seen; SAVEPOINT s");
      server.run(
          "DELETE FROM seen; DELETE FROM unseen; TRUNCATE emptied; ALTER TABLE whole DETACH PARTITION part");

      assertThat(session.rows("TABLE ops.public.seen")).hasSize(3);
      assertThat(session.rows("TABLE ops.public.unseen")).hasSize(3);
      for (String changed : List.of("emptied", "whole")) {
        assertFails(session, "TABLE ops.public." + changed, "58030")
            .hasMessageContaining("after the snapshot");
        session.run("ROLLBACK TO s");
      }
      session.run("COMMIT");
      assertThat(session.rows("TABLE ops.public.seen")).isEmpty();
      await().until(() -> server.number(SESSIONS) == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE altered.t ADD n2 int8; UPDATE altered.t SET n2 = n; ALTER TABLE altered.t DROP n; ALTER TABLE altered.t RENAME n2 TO n",
        "CREATE OR REPLACE VIEW altered.v AS SELECT 2 AS k",
        "ALTER TYPE altered.size RENAME VALUE 'large' TO 'big'"
      })
  void repeatableReadFailsOnlyOnceADefinitionHasChanged(String change) throws Exception {
    server.run(
        """
        DROP SCHEMA IF EXISTS altered CASCADE; CREATE SCHEMA altered;
        CREATE TYPE altered.size AS ENUM ('small', 'large'); CREATE VIEW altered.v AS SELECT 1 AS k;
        CREATE TABLE altered.t (tenant int, n int, size altered.size) PARTITION BY LIST (tenant);
        CREATE TABLE altered.mine PARTITION OF altered.t FOR VALUES IN (1);
        CREATE TABLE altered.pruned PARTITION OF altered.t FOR VALUES IN (2);
        ALTER TABLE altered.t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON altered.t USING (tenant = 1);
        INSERT INTO altered.t VALUES (1, 10, 'large')""");
    String query = "SELECT n, k FROM ops.altered.t, ops.altered.v WHERE size >= 'small'";
    try (Sql session = cluster.connect()) {
      session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + query);
      server.run("BEGIN; " + change + "; ROLLBACK");
      assertThat(CatalogChecks.rows(session, query)).isEqualTo("10|1");

      server.run(change);

      assertFails(session, query, "58030").hasMessageContaining("after the snapshot");
    }
  }

  @Test
  void aWriteThatRunsAgainLetsGoOfItsFirstSnapshot() throws Exception {
    server.run(
        """
        CREATE TABLE gate AS SELECT 1 AS id;
        CREATE FUNCTION pass() RETURNS void LANGUAGE sql SET lock_timeout = 0
          AS 'SELECT pg_advisory_xact_lock_shared(id) FROM gate';
        CREATE VIEW gated AS SELECT id FROM small, pass()""");
    admin.run("CREATE TABLE contested AS SELECT 1 AS id, 0 AS n");
    String waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted AND objid = ";
    try (Sql writer = cluster.connect();
        var keeper = new Sql(postgres.connect())) {
      keeper.run("SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
      var write =
          new FutureTask<>(
              () -> {
                writer.run(
                    "UPDATE contested c SET n = n + 1 FROM ops.public.gated g WHERE g.id = c.id");
                return true;
              });
      Thread.startVirtualThread(write);
      await().until(() -> server.number(waiters + 1) == 1);
      admin.run("UPDATE contested SET n = 10");
      keeper.run("UPDATE gate SET id = 2");
      keeper.run("SELECT pg_advisory_unlock(1)");
      await().until(() -> server.number(waiters + 2) == 1);

      await().until(() -> server.number(SESSIONS) == 2);
      keeper.run("SELECT pg_advisory_unlock(2)");
      write.get();
    }
    assertThat(rows("TABLE contested")).isEqualTo("1|11");
  }

  @Test
  void anInfiniteIntervalIsRefusedByName() throws Exception {
    // Since version 17, these fields mean infinity.
    server.run(
        "CREATE TABLE endless AS SELECT interval '2147483647 months 2147483647 days 9223372036854775807 microseconds' AS keep");

    assertFails(admin, "TABLE ops.public.endless", "0A000")
        .hasMessageContainingAll("keep", "infinite");
  }

  @Test
  void aPasswordIsSentInTheClearOnlyIfTheUriSaysSo() throws Exception {
    server.run("CREATE USER plain PASSWORD '%s' IN ROLE pg_read_all_data".formatted(PASSWORD));
    Path rules = Path.of(CatalogChecks.rows(server, "SHOW hba_file"));
    Files.writeString(rules, "host all plain 127.0.0.1/32 password\n" + Files.readString(rules));
    reloadServer();
    admin.run(catalogSql("plain", uri("plain"), "OPS_PASSWORD"));

    assertFails(admin, "TABLE plain.public.small", "28000").hasMessageContaining("sslmode=disable");
    admin.run("ALTER CATALOG plain SET (uri = '%s?sslmode=disable')".formatted(uri("plain")));
    assertThat(admin.rows("TABLE plain.public.small")).hasSize(3);
    admin.run("DROP CATALOG plain");
  }

  @Test
  void columnsOfTwoCollationsCanBeCompared() throws Exception {
    server.run(
        """
        CREATE TABLE collated (a text COLLATE "C", b text COLLATE "POSIX");
        INSERT INTO collated VALUES ('x', 'x'), ('y', 'z')""");
    for (String filter : List.of("a = b", "NOT a <> b", "a >= b", "a IN (b, 'w')")) {
      assertThat(rows("SELECT a FROM ops.public.collated WHERE " + filter)).isEqualTo("x");
    }
  }

  @Test
  void aSnapshotIsNotSubjectToTheServersIdleTimeout() throws Exception {
    server.run(
        """
        CREATE USER hasty PASSWORD '%s' IN ROLE pg_read_all_data;
        ALTER USER hasty SET idle_in_transaction_session_timeout = '1min';
        CREATE VIEW idle AS SELECT current_setting('idle_in_transaction_session_timeout')"""
            .formatted(PASSWORD));
    admin.run(catalogSql("hasty", uri("hasty"), "OPS_PASSWORD"));
    assertThat(rows("TABLE hasty.public.idle")).isEqualTo("0");
    admin.run("DROP CATALOG hasty");
  }

  @Test
  void aStatementWaitsForAConnectionThatTheServerLacks() throws Exception {
    server.run(
        """
        CREATE USER limited PASSWORD '%s' CONNECTION LIMIT 2 IN ROLE pg_read_all_data;
        CREATE VIEW unhurried AS SELECT id FROM small, pg_sleep(1)"""
            .formatted(PASSWORD));
    admin.run(catalogSql("limited", uri("limited"), "OPS_PASSWORD"));
    try {
      assertThat(
              admin.rows("TABLE limited.public.unhurried UNION ALL TABLE limited.public.unhurried"))
          .hasSize(6);
    } finally {
      admin.run("DROP CATALOG limited");
    }
  }

  @Test
  void moreStatementsThanTheServerHasConnectionsAllFinish() throws Exception {
    server.run(
        "CREATE USER rationed PASSWORD '%s' CONNECTION LIMIT 4 IN ROLE pg_read_all_data"
            .formatted(PASSWORD));
    admin.run(catalogSql("rationed", uri("rationed"), "OPS_PASSWORD"));

    assertThat(atOnce(8, "SELECT sum(id) FROM rationed.public.small")).containsOnly("6");
    admin.run("DROP CATALOG rationed");
  }

  @Test
  void manyReadsOfWideRowsTakeTurns() throws Exception {
    server.run(
        "CREATE TABLE wide AS SELECT repeat('x', size) AS body FROM unnest(ARRAY[25000000, 1, 25000000]) size");

    assertThat(atOnce(24, "SELECT sum(octet_length(body)) FROM ops.public.wide"))
        .containsOnly("50000001");
  }

  private static List<String> atOnce(int sessions, String query) throws InterruptedException {
    Callable<String> read =
        () -> {
          try (Sql session = cluster.connect()) {
            return CatalogChecks.rows(session, query);
          }
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(Collections.nCopies(sessions, read)).stream()
          .map(Futures::getUnchecked)
          .toList();
    }
  }

  @Test
  void aCertificateThatWouldNotBeCheckedIsRefused() throws Exception {
    for (String tls :
        List.of("sslrootcert=/ca.pem", "sslmode=require&sslrootcert=/ca.pem", "sslmode=verify")) {
      assertFails(admin, catalogSql("tls", uri("reader") + "?" + tls, "OPS_PASSWORD"), "22023")
          .hasMessageContaining("verify-full");
    }
    admin.run(
        catalogSql(
            "tls", uri("reader") + "?sslmode=verify-ca&sslrootcert=/ca.pem", "OPS_PASSWORD"));
    admin.run("DROP CATALOG tls");
  }

  @Test
  void passwordsAreNeitherShownNorKept() throws Exception {
    for (String uri :
        List.of(
            uri("reader:" + PASSWORD),
            uri("reader") + "?password=" + PASSWORD,
            uri("reader") + "?socketFactory=x")) {
      assertFails(admin, catalogSql("leaky", uri, "OPS_PASSWORD"), "22023")
          .hasMessageNotContaining(PASSWORD);
    }
    assertFails(admin, catalogSql("leaky", uri("reader"), "LANTERNFISH_SECRET"), "22023");
    admin.run(catalogSql("wrong", uri("reader"), "WRONG_PASSWORD"));
    assertFails(admin, "TABLE wrong.public.small", "28000");
    admin.run(
        "ALTER CATALOG wrong SET (uri = 'postgresql://reader@127.0.0.1:%d/down')"
            .formatted(LocalPorts.reserve(1)));
    assertFails(admin, "TABLE wrong.public.small", "58030");

    assertThat(rows("TABLE system.catalogs") + rows("TABLE system.queries"))
        .contains("OPS_PASSWORD")
        .doesNotContain(PASSWORD, "a-wrong-password");
    CatalogChecks.assertNotKept(cluster, PASSWORD, "a-wrong-password");
    admin.run("DROP CATALOG wrong");
  }

  @Test
  void aHiddenRowThatCannotBeReadTellsAViewsReaderNothing() throws Exception {
    server.run(
        """
      CREATE TABLE wages AS SELECT * FROM (VALUES ('eu', 10, 1.5, '1'), ('us', 50, 'NaN', 'private')) v (region, pay, bonus, phone);
      CREATE VIEW phones AS SELECT region, phone::int FROM wages""");
    admin.run(
        """
      CREATE USER lendee PASSWORD 'secret';
      CREATE VIEW eu_wages AS SELECT pay, bonus FROM ops.public.wages WHERE lower(region) = 'eu';
      CREATE VIEW eu_phones AS SELECT * FROM ops.public.phones WHERE lower(region) = 'eu';
      GRANT SELECT ON eu_wages, eu_phones TO lendee""");
    try (Sql reader =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "lendee", "secret"))) {
      assertThatThrownBy(() -> admin.run("TABLE eu_phones"))
          .hasMessageContaining("22P02")
          .hasMessageNotContaining("private");
      assertThatThrownBy(() -> reader.run("TABLE eu_phones"))
          .hasFieldOrPropertyWithValue("SQLState", "58030")
          .hasMessageNotContaining("private");
      for (int guess : List.of(49, 50)) {
        assertThatThrownBy(() -> reader.run("SELECT * FROM eu_wages WHERE pay > " + guess))
            .hasFieldOrPropertyWithValue("SQLState", "0A000");
      }
    }
  }

  @Test
  void provenanceKeepsNoValueThatWasSentToTheServer() throws Exception {
    admin.run("CREATE TABLE wanted AS SELECT 'text 2' AS body");
    admin.run(
        "CREATE TABLE summed AS SELECT ai_summarize(body) FROM ops.public.small WHERE body = (SELECT max(body) FROM wanted)");
    assertThat(rows("SELECT * FROM system.provenance WHERE table_name = 'summed'"))
        .contains("ai_summarize")
        .doesNotContain("text 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM @ WHERE m IS NOT NULL ORDER BY ARRAY[m], id",
        "SELECT max(e) FROM @, unnest(ARRAY[m, n]) e WHERE e <> 'fine'",
        "SELECT max(e), min(w) FROM @, unnest(ARRAY[m], ARRAY[n::text]) u (e, w)",
        "SELECT array_agg(DISTINCT m), max(ARRAY[m, n]), percentile_disc(ARRAY[0.2, 0.9]) WITHIN GROUP (ORDER BY m) FROM @",
        "SELECT id, m > ANY ('{fine}'), m <= ALL (ARRAY[n]), ARRAY[m]::text[] < '{glad}' FROM @ ORDER BY id"
      })
  void anEnumInAnArrayIsOrderedAsOnItsServer(String query) throws Exception {
    anEnumIsOrderedAsOnItsServer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT upper(word), m FROM @",
        "SELECT m::text, m FROM @",
        "SELECT CASE WHEN m > n THEN word END, m FROM @",
        "SELECT (SELECT max(word) FROM @), m FROM @",
        "SELECT lag(word) OVER (ORDER BY id), m FROM @",
        "SELECT unnest(ARRAY[word]), m FROM @",
        "SELECT v, m FROM @, (VALUES ('a')) x (v)",
        "WITH RECURSIVE r (v) AS (SELECT word FROM @ UNION SELECT v FROM r) SELECT v, m FROM @, r",
        "SELECT word, m FROM @ UNION SELECT 'b', n FROM @"
      })
  void aComputedTextBesideAnEnumMatchesItsCastToText(String rows) throws Exception {
    anEnumIsOrderedAsOnItsServer(
        "SELECT w, max(m) FROM (%s) s (w, m) GROUP BY w::text ORDER BY 1".formatted(rows));
  }

  @Test
  void generatedExpressionsOfAnEnumAreOrderedAsOnItsServer() throws Exception {
    var queries = new EnumQueries(new Random(1));
    for (int i = 0; i < 120; i++) {
      anEnumIsOrderedAsOnItsServer(queries.next());
    }
  }

  /** The server refuses to mix the two. */
  @Test
  void labelsKeepTheirOrderBesideOtherText() throws Exception {
    server.run("CREATE TABLE felt AS SELECT unnest(enum_range(NULL::mood) || NULL::mood) AS m");
    admin.run("CREATE TABLE least_mood AS SELECT 'fine' AS word");

    assertThat(rows("SELECT m FROM ops.public.felt, least_mood WHERE m >= word ORDER BY m"))
        .isEqualTo("fine glad");
    assertThat(rows("SELECT coalesce(m, 'absent') FROM ops.public.felt ORDER BY 1"))
        .isEqualTo("sad fine glad absent");
    assertThat(rows("SELECT max(m) FROM (TABLE ops.public.felt UNION TABLE least_mood) u"))
        .isEqualTo("glad");
    assertThat(rows("SELECT m FROM ops.public.felt WHERE m >= 'fine'::varchar ORDER BY m"))
        .isEqualTo("fine glad");
    assertFails(admin, "SELECT m FROM ops.public.felt WHERE m >= 'fien'", "22P02");
  }

  @Test
  void aSessionsTimeZoneShowsNoRowThatAPolicyHides() throws Exception {
    server.run(
        """
        CREATE TABLE embargoed AS SELECT timestamptz '2026-03-02 03:00Z' AS due;
        ALTER TABLE embargoed ENABLE ROW LEVEL SECURITY;
        CREATE POLICY released ON embargoed USING (due::date < '2026-03-02')""");
    try (Sql session = cluster.connect()) {
      String count = "SELECT count(*) FROM ops.public.embargoed";
      session.run("SET TIME ZONE 'UTC'");
      List<List<String>> released = session.rows(count);
      session.run("SET TIME ZONE 'America/New_York'");
      assertThat(session.rows(count)).isEqualTo(released);
    }
  }

  @Test
  void aResumedJobUsesItsCatalogsNewPassword() throws Exception {
    server.run(
        """
        CREATE USER rotated PASSWORD '%s' IN ROLE pg_read_all_data;
        CREATE TABLE parts AS SELECT 0 AS n;
        CREATE VIEW portion AS SELECT 1 / n AS q FROM parts"""
            .formatted(PASSWORD));
    admin.run(catalogSql("rotated", uri("rotated"), "OPS_PASSWORD"));
    try {
      admin.run("SUBMIT JOB portions AS CREATE TABLE portions AS TABLE rotated.public.portion");
      assertFails(admin, "WAIT FOR JOB portions", "58030");
      server.run("UPDATE parts SET n = 1; ALTER USER rotated PASSWORD 'a-wrong-password'");

      admin.run("ALTER CATALOG rotated SET (password_env = 'WRONG_PASSWORD')");
      admin.run("RESUME JOB portions");

      assertThat(rows("WAIT FOR JOB portions")).isEqualTo("portions|committed|1");
    } finally {
      admin.run("DROP JOB IF EXISTS portions");
      admin.run("DROP CATALOG rotated");
    }
  }

  /** A job's record of an enum without labels is what 0.4.0 kept of any enum. */
  @Test
  void aJobThatKnowsNoLabelsDoesNotOrderThemAsText() throws Exception {
    server.run(
        """
        CREATE TYPE size AS ENUM ('small', 'medium', 'large');
        CREATE TABLE parcels AS SELECT unnest(enum_range(NULL::size)) AS s, 0 AS n;
        CREATE VIEW sized AS SELECT s FROM parcels WHERE 1 / n = 1""");
    admin.run(
        "SUBMIT JOB largest AS CREATE TABLE largest AS SELECT max(s), count(*) FROM ops.public.sized WHERE s > 'small'");
    assertFails(admin, "WAIT FOR JOB largest", "58030");
    forgetLabels("largest");
    server.run("UPDATE parcels SET n = 1");

    admin.run("RESUME JOB largest");
    admin.run("WAIT FOR JOB largest");

    assertThat(rows("TABLE largest")).isEqualTo("large|2");
  }

  @Test
  void anOlderCopyIsOrderedOnlyByLabelsThatFitIt() throws Exception {
    Path folder = createGrades();
    stopOnAnOlderCopy("fitting", "max(g)", "true");
    stopOnAnOlderCopy("filtered", "count(g)", "g > 'low'");
    stopOnAnOlderCopy("renamed", "max(g)", "true");
    stopOnAnOlderCopy("unordered", "count(g)", "true");
    Files.writeString(folder.resolve("file"), "x");
    server.run("DELETE FROM graded");

    admin.run("RESUME JOB fitting; RESUME JOB filtered");
    assertFails(admin, "WAIT FOR JOB filtered", "55000").hasMessageContaining("as text");
    admin.run("WAIT FOR JOB fitting");
    server.run("ALTER TYPE grade RENAME VALUE 'low' TO 'minor'");
    admin.run("RESUME JOB renamed; RESUME JOB unordered");
    assertFails(admin, "WAIT FOR JOB renamed", "55000").hasMessageContaining("been renamed");
    admin.run("WAIT FOR JOB unordered");

    assertThat(rows("SELECT * FROM older_fitting, older_unordered")).isEqualTo("high|3|3|3");
  }

  @Test
  void anOlderCopyIsNotOrderedWhileItsTableIsGone() throws Exception {
    Path folder = createGrades();
    stopOnAnOlderCopy("bereft", "max(g)", "true");
    stopOnAnOlderCopy("counting", "count(g)", "g <> 'low'");
    Files.writeString(folder.resolve("file"), "x");
    server.run("DROP TABLE graded");

    admin.run("RESUME JOB bereft; RESUME JOB counting");
    assertFails(admin, "WAIT FOR JOB bereft", "55000").hasMessageContaining("column \"g\"");
    admin.run("WAIT FOR JOB counting");
    server.run("CREATE TABLE graded (g grade)");
    admin.run("RESUME JOB bereft");
    admin.run("WAIT FOR JOB bereft");

    assertThat(rows("SELECT * FROM older_bereft, older_counting")).isEqualTo("high|3|2|2");
  }

  @Test
  void anOlderCopyIsNotOrderedOnceItsColumnHasAnotherType() throws Exception {
    Path folder = createGrades();
    stopOnAnOlderCopy("retyped", "max(g)", "true");
    Files.writeString(folder.resolve("file"), "x");
    server.run("ALTER TABLE graded ALTER g TYPE varchar(40)");

    admin.run("RESUME JOB retyped");
    assertFails(admin, "WAIT FOR JOB retyped", "55000").hasMessageContaining("has another type");
  }

  @Test
  void anOlderCopyKeepsItsOrderOnceItsTableIsRenamed() throws Exception {
    Path folder = createGrades();
    stopOnAnOlderCopy("moved", "max(g)", "true");
    stopOnAnOlderCopy("named", "max(name)", "true");
    Files.writeString(folder.resolve("file"), "x");
    server.run(
        """
        ALTER TABLE graded RENAME TO former; CREATE TABLE graded (g text, name text);
        ALTER TABLE former RENAME g TO mark; ALTER TABLE former DROP name""");
    try {
      admin.run("RESUME JOB moved; RESUME JOB named");
      assertFails(admin, "WAIT FOR JOB named", "55000").hasMessageContaining("column \"name\"");
      admin.run("WAIT FOR JOB moved");
    } finally {
      server.run("DROP TABLE former");
    }

    assertThat(rows("TABLE older_moved")).isEqualTo("high|3");
  }

  /** Returns the empty folder in which the jobs look for their file. */
  private static Path createGrades() throws Exception {
    Path folder = Files.createTempDirectory(cluster.dir(), "awaited");
    server.run(
        """
        DROP TABLE IF EXISTS graded; DROP TYPE IF EXISTS grade;
        CREATE TYPE grade AS ENUM ('low', 'mid', 'high');
        CREATE TABLE graded AS SELECT unnest(enum_range(NULL::grade)) AS g, 'file' AS name""");
    admin.run("DROP LOCATION IF EXISTS awaited");
    admin.run("CREATE LOCATION awaited WITH (url = '%s')".formatted(folder));
    return folder;
  }

  /** The job copies its rows while the server hides the labels, and then lacks a file. */
  private static void stopOnAnOlderCopy(String job, String value, String condition)
      throws Exception {
    admin.run(
        "SUBMIT JOB %1$s AS CREATE TABLE older_%1$s AS SELECT %2$s, sum(length(read_file('awaited', name))) FROM ops.public.graded WHERE %3$s"
            .formatted(job, value, condition));
    assertFails(admin, "WAIT FOR JOB " + job, "58P01");
    forgetLabels(job);
    var store = new DirectoryStore(cluster.dir().resolve("store"));
    var table =
        new Catalog(store)
            .snapshot()
            .get("job-definition/" + job, ObjectNode.class)
            .orElseThrow()
            .get("files")
            .properties()
            .iterator()
            .next();
    String labels =
        "jobs/%s/once-%s"
            .formatted(
                rows("SELECT query_id FROM system.jobs WHERE name = '%s'".formatted(job)),
                Hashing.sha256().hashString(table.getKey().replace("outside/", "labels/"), UTF_8));
    server.run("UPDATE pg_enum SET enumtypid = 1 WHERE enumtypid = 'grade'::regtype");
    admin.run("RESUME JOB " + job);
    assertFails(admin, "WAIT FOR JOB " + job, "58P01");
    server.run("UPDATE pg_enum SET enumtypid = 'grade'::regtype WHERE enumtypid = 1");
    Files.delete(cluster.dir().resolve("store").resolve(labels));
  }

  /** Leaves a job's record of its tables as 0.4.0 wrote it. */
  private static void forgetLabels(String job) {
    var catalog = new Catalog(new DirectoryStore(cluster.dir().resolve("store")));
    String key = "job-definition/" + job;
    ObjectNode definition = catalog.snapshot().get(key, ObjectNode.class).orElseThrow().deepCopy();
    for (JsonNode source : definition.findParents("enums")) {
      String table = source.get("table").asText().replace(",\"labelled\":true", "");
      assertThat(table).doesNotContain("labelled");
      ((ObjectNode) source).put("table", table).remove("enums");
    }
    catalog.commit(_ -> Change.NONE.put(key, definition));
  }

  @Test
  void aJobFailsIfItsEnumGetsItsFirstLabels() throws Exception {
    server.run(
        """
        CREATE TYPE weight AS ENUM ();
        CREATE TABLE crates AS SELECT NULL::weight AS w, 0 AS n;
        CREATE VIEW weighed AS SELECT w FROM crates WHERE 1 / n = 1""");
    admin.run("SUBMIT JOB heavy AS CREATE TABLE heavy AS SELECT max(w) FROM ops.public.weighed");
    assertFails(admin, "WAIT FOR JOB heavy", "58030");
    server.run("ALTER TYPE weight ADD VALUE 'light'; ALTER TYPE weight ADD VALUE 'heavy'");
    server.run("DELETE FROM crates; INSERT INTO crates VALUES ('light', 1), ('heavy', 1)");

    admin.run("RESUME JOB heavy");

    assertFails(admin, "WAIT FOR JOB heavy", "55000");
  }

  @Test
  void anExportJobOrdersAnEnumAsItsStatementDoes() throws Exception {
    server.run("CREATE TABLE exported AS SELECT unnest(enum_range(NULL::mood)) AS m");
    Path file = cluster.dir().resolve("moods.csv");

    admin.run(
        "SUBMIT JOB exported AS COPY (SELECT m, max(m) > 'fine' FROM ops.public.exported GROUP BY m ORDER BY max(m) DESC) TO '%s' (FORMAT csv, HEADER false)"
            .formatted(file));
    admin.run("WAIT FOR JOB exported");

    assertThat(Files.readAllLines(file)).containsExactly("glad,t", "fine,f", "sad,f");
  }

  @Test
  void bothSidesOfAJoinGetConnectionsUnderASmallLimit() throws Exception {
    joinUnderLimit(3, 3, "60s");
  }

  @Test
  void theSidesOfAJoinTakeTurnsAtOneConnection() throws Exception {
    joinUnderLimit(2, 8, "25s");
  }

  @Test
  void rowsThatWaitedOnTheDiskAreUnchanged() throws Exception {
    server.run(
        """
        CREATE USER crowd PASSWORD '%s' CONNECTION LIMIT 2 IN ROLE pg_read_all_data;
        CREATE VIEW uneven AS SELECT id, nullif(id %% 7, 0) AS n, ARRAY[id, NULL] AS list,
          repeat(md5(id::text), CASE WHEN id %% 30000 = 0 THEN 70000 ELSE abs(hashint4(id)) %% 40 END) AS body
        FROM generate_series(1, 200000) id"""
            .formatted(PASSWORD));
    admin.run(catalogSql("crowd", uri("crowd"), "OPS_PASSWORD"));
    String query = "SELECT m.* FROM %1$s.uneven m JOIN %1$s.small s ON s.id = 1 + m.id %% 3";
    try (Sql session = cluster.connect()) {
      session.run("BEGIN; DECLARE c CURSOR FOR " + query.formatted("crowd.public"));
      long hash = hashOf(session.rows("FETCH 1 FROM c"));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  server.number("SELECT count(*) FROM pg_stat_activity WHERE usename = 'crowd'")
                      == 1);
      hash += hashOfRest(session);

      server.run("BEGIN; DECLARE c CURSOR FOR " + query.formatted("public"));
      assertThat(hash).isEqualTo(hashOfRest(server));
    } finally {
      server.run("ROLLBACK");
      admin.run("DROP CATALOG crowd");
    }
  }

  private static long hashOfRest(Sql session) throws SQLException {
    long hash = 0;
    for (List<List<String>> rows; !(rows = session.rows("FETCH 10000 FROM c")).isEmpty(); ) {
      hash += hashOf(rows);
    }
    return hash;
  }

  private static long hashOf(List<List<String>> rows) {
    return rows.stream().mapToLong(List::hashCode).sum();
  }

  /** Either side may connect first, so it tries several times. */
  private static void joinUnderLimit(int limit, int tries, String timeout) throws Exception {
    String user = "limit" + limit;
    server.run(
        """
      CREATE USER %s PASSWORD '%s' CONNECTION LIMIT %d IN ROLE pg_read_all_data;
      CREATE TABLE IF NOT EXISTS probed AS SELECT id, repeat(md5(id::text), 3) AS s FROM generate_series(1, 1500000) id;
      CREATE TABLE IF NOT EXISTS built AS SELECT * FROM probed WHERE id %% 2 = 0;
      ANALYZE probed, built"""
            .formatted(user, PASSWORD, limit));
    admin.run(catalogSql(user, uri(user), "OPS_PASSWORD"));
    try (Sql session = cluster.connect()) {
      session.run("SET statement_timeout = '%s'".formatted(timeout));
      for (int i = 0; i < tries; i++) {
        assertThat(
                session.number(
                    "SELECT count(a.s || b.s) FROM %1$s.public.probed a JOIN %1$s.public.built b USING (id)"
                        .formatted(user)))
            .isEqualTo(750_000);
      }
    } finally {
      admin.run("DROP CATALOG " + user);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      true | DROP TYPE unrelated
      true | GRANT SELECT (t, n, m) ON steady TO reader
      true | ALTER TABLE steady ALTER t SET STATISTICS 10
      false | ALTER TABLE steady ALTER t TYPE text COLLATE "POSIX"
      false | ALTER TABLE steady ALTER n TYPE oid
      false | ALTER TABLE steady DROP t; ALTER TABLE steady ADD t text
      false | ALTER TYPE used RENAME VALUE 'a' TO 'b'
      """)
  void aTransactionOutlastsOnlyChangesThatLeaveItsRowsAlone(boolean harmless, String change)
      throws Exception {
    server.run(
        """
      DROP TABLE IF EXISTS steady; DROP TYPE IF EXISTS unrelated, used;
      CREATE TYPE unrelated AS ENUM ('a'); CREATE TYPE used AS ENUM ('a');
      CREATE TABLE steady AS SELECT 'x' AS t, -1 AS n, '{a}'::used[] AS m""");
    try (Sql session = cluster.connect()) {
      session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE ops.public.small");
      server.run(change);

      if (harmless) {
        assertThat(CatalogChecks.rows(session, "TABLE ops.public.steady")).isEqualTo("x|-1|{a}");
      } else {
        assertThatThrownBy(() -> session.rows("TABLE ops.public.steady"))
            .hasMessageContaining("altered");
      }
    }
  }
}
