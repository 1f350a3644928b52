package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A user who may read a view, but not its tables, learns nothing about the rows that it leaves out.
 */
class ViewBarrierTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2, 1).withModels(5000);
  @AutoClose private static Sql admin;
  @AutoClose private static Sql ana;

  /** Employee 3, who is paid 3000, is in none of the views. */
  @BeforeAll
  static void createViews() throws Exception {
    admin = CLUSTER.connect();
    admin.run(
        """
        CREATE TABLE salaries AS SELECT n AS id, n * 1000 AS pay, 'person ' || n AS name,
          CASE WHEN n = 3 THEN 'us' ELSE 'eu' END AS region FROM generate_series(1, 5) n;
        CREATE TABLE allowed AS SELECT 'eu' AS region;
        CREATE VIEW filtered AS SELECT id, pay, name FROM salaries WHERE length(region || region) = 4 AND region < 'f';
        CREATE VIEW joined AS SELECT id, pay, name FROM salaries JOIN allowed USING (region);
        CREATE VIEW grouped AS SELECT id, pay, name FROM salaries GROUP BY 1, 2, 3 HAVING max(region) = 'eu';
        CREATE VIEW nested WITH (security_barrier) AS TABLE joined;
        CREATE VIEW judged AS SELECT id, pay, name FROM salaries WHERE ai_summarize(region) = ai_summarize('eu');
        CREATE USER ana PASSWORD 'secret';
        GRANT SELECT ON filtered, joined, grouped, nested, judged TO ana;
        GRANT USAGE ON MODEL small TO ana
        """);
    ana = new Sql(DriverManager.getConnection(CLUSTER.nodes().jdbcUrl(0), "ana", "secret"));
    ana.run("SET model_cache = 'off'; SET model_hedging = 'off'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"filtered", "joined", "grouped", "nested"})
  void noErrorComesFromAHiddenRow(String view) throws Exception {
    for (String query :
        List.of(
            "SELECT count(*) FROM @ WHERE 1 / (pay - 3000) < 9",
            "SELECT count(*) FROM @ WHERE abs(2147483647 + (pay = 3000)::int) > 0",
            "SELECT count(*) FROM @ JOIN generate_series(0, 0) n ON n = 1 / (pay - 3000)",
            "SELECT count(*) FROM (SELECT id FROM @ ORDER BY 2147483647 + (pay = 3000)::int LIMIT 4) t",
            "SELECT count(*) FROM @ WHERE (SELECT max(n / (pay - 3000)) FROM generate_series(1, 2) n) < 9",
            "WITH v AS (SELECT DISTINCT pay FROM @) SELECT count(*) FROM v WHERE pay IN (SELECT pay FROM v WHERE 1 / (pay - 3000) < 9) AND 2 / (pay - 3000) < 9")) {
      assertThat(ana.number(query.replace("@", view))).as(query).isEqualTo(4);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"filtered", "joined", "grouped", "nested"})
  void explainIsTheSameForARightGuessAndAWrongOne(String view) throws Exception {
    for (String explain : List.of("EXPLAIN", "EXPLAIN ANALYZE")) {
      String query =
          explain + " SELECT ai_summarize(name) FROM " + view + " WHERE id = 3 AND pay = ";
      assertThat(lines(ana, query + 3000).replace("3000", "3001"))
          .isEqualTo(lines(ana, query + 3001));
    }
  }

  @Test
  void noEstimateTellsOfAHiddenRow() throws Exception {
    admin.run(
        "CREATE VIEW modest AS SELECT * FROM salaries WHERE id <> 5; GRANT SELECT ON modest TO ana");
    String query = "SELECT ai_summarize(name) FROM modest WHERE pay > ";
    assertThat(lines(ana, "EXPLAIN ANALYZE " + query + 4999).replace("4999", "5000"))
        .isEqualTo(lines(ana, "EXPLAIN ANALYZE " + query + 5000));
    ana.run(query + 4999);
    assertThat(
            ana.number(
                "SELECT estimated_calls FROM system.queries WHERE sql = '" + query + "4999'"))
        .isZero();
  }

  @Test
  void aViewThatHidesRowsByAnswersServesItsOwnerAndIsLentOnceMaterialized() throws Exception {
    CLUSTER.gateway().reset();
    for (String statement :
        List.of(
            "TABLE judged",
            "EXPLAIN TABLE judged",
            "COPY (TABLE judged) TO STDOUT",
            "CREATE VIEW mine AS TABLE judged",
            "CREATE MATERIALIZED VIEW mine AS TABLE judged",
            "SUBMIT JOB mine AS CREATE TABLE mine AS TABLE judged")) {
      assertFails(ana, statement, "42501")
          .hasMessageContaining("CREATE MATERIALIZED VIEW judged_stored AS TABLE public.judged");
    }
    assertThat(CLUSTER.gateway().stats().rows).isZero();

    admin.run(
        "CREATE MATERIALIZED VIEW judged_stored AS TABLE public.judged; GRANT SELECT ON judged_stored TO ana");
    assertThat(ana.rows("TABLE judged_stored"))
        .hasSize(4)
        .containsExactlyInAnyOrderElementsOf(admin.rows("TABLE judged"));
  }

  @Test
  void aViewThatOnlyShowsAnswersAsksAboutTheRowsThatAreRead() throws Exception {
    admin.run(
        """
        CREATE VIEW summed_up AS SELECT id, name, ai_summarize(name) FROM salaries WHERE region = 'eu' ORDER BY id;
        GRANT SELECT ON summed_up TO ana
        """);
    CLUSTER.gateway().reset();
    ana.run("SELECT * FROM summed_up WHERE id = 2");
    assertThat(CLUSTER.gateway().stats().rows).isEqualTo(1);
  }

  @Test
  void aHiddenRowIsNotSentToTheUsersModelAlsoFromAViewOfTheirOwn() throws Exception {
    String query = "SELECT id FROM filtered WHERE ai_summarize(name) <> ''";
    ana.run("CREATE VIEW own AS " + query);
    for (String each : List.of(query, "TABLE own")) {
      CLUSTER.gateway().reset();
      assertThat(ana.rows(each)).hasSize(4);
      assertThat(CLUSTER.gateway().stats().rows).isEqualTo(4);
    }
  }

  @Test
  void aJobOverHiddenRowsShowsNoShareOfItsWork() throws Exception {
    String job = "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS SELECT ai_summarize(name) FROM filtered";
    String figures =
        """
        SELECT j.progress IS NULL, q.progress IS NULL, q.buffered_bytes = 0
        FROM system.jobs j JOIN system.queries q USING (query_id) WHERE name = '%s' AND q.state = 'running'""";
    CLUSTER.gateway().configure(Map.of("stalled", true));
    try {
      ana.run(job.formatted("lent_job"));
      admin.run(job.formatted("open_job"));
      await()
          .until(
              () -> admin.rows(figures.formatted("open_job")),
              List.of(List.of("f", "f", "f"))::equals);
      await()
          .until(
              () -> ana.rows(figures.formatted("lent_job")),
              List.of(List.of("t", "t", "t"))::equals);
      try (Statement waiting = ana.connection().createStatement()) {
        waiting.execute("SET progress_interval = '20ms'; SET statement_timeout = '1s'");
        assertThatThrownBy(() -> waiting.execute("WAIT FOR JOB lent_job"));
        assertThat(waiting.getWarnings().getMessage()).startsWith("progress: 0 rows");
      }
    } finally {
      CLUSTER.gateway().configure(Map.of("stalled", false));
      ana.run("RESET statement_timeout; RESET progress_interval");
    }
    ana.run("WAIT FOR JOB lent_job");
    admin.run("WAIT FOR JOB open_job");
    assertThat(ana.number("SELECT progress FROM system.jobs WHERE name = 'lent_job'")).isOne();
  }

  @Test
  void aBrokenFileBehindAViewIsNamedOnlyToItsOwner() throws Exception {
    Path folder = Files.createDirectories(CLUSTER.dir().resolve("staff"));
    Files.writeString(folder.resolve("eu.json"), "{\"id\": 1}\n");
    admin.run(
        "CREATE VIEW filed AS SELECT id FROM read_json('%s/*.json') WHERE id = 1; GRANT SELECT ON filed TO ana"
            .formatted(folder));
    assertThat(lines(ana, "EXPLAIN SELECT * FROM filed WHERE id > 0"))
        .containsSubsequence("Filter id > 0", "Barrier", "Scan");
    Files.writeString(folder.resolve("dismissed.json"), "{\"id\": nobody\n");

    SQLException named = catchThrowableOfType(SQLException.class, () -> admin.run("TABLE filed"));
    assertThat(named.getMessage()).contains("dismissed");
    assertFails(ana, "TABLE filed", named.getSQLState()).hasMessageNotContaining("dismissed");
  }

  @Test
  void comparisonsStillReachTheScanAndAReaderOfTheTablesSeesEverything() throws Exception {
    String query = "EXPLAIN ANALYZE SELECT * FROM joined WHERE id = 2";
    assertThat(lines(ana, query)).containsSubsequence("Join", "Filter id = 2", "Scan salaries");
    assertThat(lines(admin, query)).contains("actual rows");
  }

  @Test
  void comparisonsStayOutsideOnlyIfAHiddenRowCanFailTheView() throws Exception {
    admin.run(
        """
        CREATE ROLE eu; CREATE ROLE us; GRANT eu TO ana;
        CREATE VIEW looked_up AS SELECT id FROM salaries WHERE pg_has_role(region, 'member');
        CREATE VIEW listed AS SELECT id FROM salaries WHERE region IN (SELECT name FROM system.privileges WHERE kind = 'role' AND role_name = current_user);
        GRANT SELECT ON looked_up, listed TO ana""");
    assertThat(ana.rows("TABLE listed")).hasSize(4).hasSameElementsAs(ana.rows("TABLE looked_up"));
    assertThat(lines(ana, "EXPLAIN SELECT * FROM looked_up WHERE id = 2"))
        .containsSubsequence("Filter id = 2", "Barrier", "Scan salaries");
    assertThat(lines(ana, "EXPLAIN SELECT * FROM listed WHERE id = 2"))
        .containsPattern("Filter id = 2\\s+Scan salaries");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "salaries WHERE pay BETWEEN 1 AND 2.5 OR NOT (region IN ('us', 'ca') OR name IS NULL)",
        "salaries WHERE name LIKE 'person%' AND name NOT ILIKE '%\\_x' AND region::varchar LIKE 'e_'",
        "salaries WHERE lower(name) = current_user OR region = ANY (ARRAY['eu', session_user])",
        "salaries WHERE coalesce(nullif(region, ''), 'eu') = 'eu' AND length(name) > 2 AND (pay > 0) IS TRUE",
        "salaries JOIN grants USING (region) WHERE since > now() - interval '1 day'",
        "salaries JOIN grants USING (region) WHERE day >= current_date - 7 AND day < now()",
        "salaries WHERE region IN (SELECT region FROM grants WHERE who = current_user)",
        "salaries WHERE region NOT IN (SELECT region FROM grants WHERE who <> current_user)",
        "salaries s WHERE EXISTS (SELECT 1 FROM grants g WHERE g.region = s.region AND who = current_user)",
        "salaries JOIN grants USING (region) WHERE local > now() - interval '1 day'",
        "salaries WHERE region = (SELECT max(region) FROM grants)",
        "salaries GROUP BY id HAVING count(*) > 0 AND sum(pay) > 0 AND avg(pay) > 0",
        "(SELECT *, row_number() OVER (PARTITION BY id ORDER BY pay) AS n FROM salaries) s WHERE n = 1"
      })
  void comparisonsReachTheScanOfAnOrdinaryView(String rows) throws Exception {
    admin.run(
        """
        CREATE TABLE IF NOT EXISTS grants AS
        SELECT 'ana'::varchar(20) AS who, 'eu' AS region, now() AS since, current_date AS day, localtimestamp AS local;
        CREATE OR REPLACE VIEW ordinary AS
        SELECT id, id * 2 AS twice, (SELECT since FROM grants WHERE who = current_user) FROM %s;
        GRANT SELECT ON ordinary TO ana"""
            .formatted(rows));
    assertThat(lines(ana, "EXPLAIN SELECT * FROM ordinary WHERE id = 2"))
        .containsPattern("Filter .*id = 2.*\\s+Scan salaries");
    assertThat(ana.rows("SELECT twice FROM ordinary WHERE id = 2")).containsExactly(List.of("4"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", "<>", "<", "<=", ">", ">="})
  void aDateThatNoTimestampHoldsIsComparedWithoutFailing(String operator) throws Exception {
    String view =
        "SELECT id, 1 AS side FROM days WHERE day %1$s '2020-01-02'::timestamptz UNION ALL SELECT id, 2 FROM days WHERE '2020-01-02'::timestamptz %1$s day"
            .formatted(operator);
    admin.run(
        """
        CREATE TABLE IF NOT EXISTS days AS SELECT id, day::date FROM unnest(
          ARRAY['2020-01-01', '2020-01-02', '2020-01-03', '999999-01-01', 'infinity', '-infinity', NULL]) WITH ORDINALITY d (day, id);
        CREATE OR REPLACE VIEW dated AS %s; GRANT SELECT ON dated TO ana"""
            .formatted(view));
    assertThat(ana.rows("TABLE dated"))
        .containsExactlyInAnyOrderElementsOf(admin.rows(view.replace("timestamptz", "date")));
  }

  private static String lines(Sql sql, String explain) throws Exception {
    return sql.rows(explain).stream()
        .map(List::getFirst)
        .filter(line -> !line.startsWith("Execution Time"))
        .collect(Collectors.joining("\n"));
  }
}
