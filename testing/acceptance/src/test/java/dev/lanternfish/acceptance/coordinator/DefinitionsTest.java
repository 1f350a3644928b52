package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Functions, samples, RETURNING and provenance, where PostgreSQL has nothing to compare with. */
@Timeout(180)
class DefinitionsTest {
  @AutoClose private static final TestCluster cluster = SqlAssertions.clusterWithNumbers(5000);

  @AutoClose private final Sql sql = cluster.connect();

  DefinitionsTest() throws Exception {
    sql.run("SET model_hedging = 'off'");
    cluster.gateway().reset();
  }

  private String value(String query) throws SQLException {
    return sql.rows(query).getFirst().getFirst();
  }

  private Sql newUser(String name) throws Exception {
    sql.run(
        "CREATE USER # PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO #; GRANT USAGE ON MODEL small TO #"
            .replace("#", name));
    return new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(1), name, "secret"));
  }

  @Test
  void aFunctionIsPlannedAndPaidForAsItsBodyWouldBe() throws Exception {
    String call =
        "ai_classify('inlined ' || %s, ARRAY['urgent', 'routine'], instructions => 'Be brief.')";
    sql.run("CREATE FUNCTION triage(n int) RETURNS text RETURN " + call.formatted("n"));
    String query = "SELECT id, %s FROM numbers WHERE %1$s IS NOT NULL AND id <= 500 ORDER BY id";

    assertThat(sql.rows("EXPLAIN " + query.formatted("triage(id)")))
        .isEqualTo(sql.rows("EXPLAIN " + query.formatted(call.formatted("id"))));
    assertThat(sql.rows(query.formatted("triage(id)")))
        .hasSize(500)
        .isEqualTo(sql.rows(query.formatted(call.formatted("id"))));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(500);

    sql.run("SET model_error_policy = 'null'");
    assertThat(sql.rows("SELECT ai_source(triage(1)), ai_error(triage(1)) IS NULL"))
        .containsExactly(List.of("model", "t"));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(500);
  }

  @Test
  void aFunctionCannotCarryAColumnPastItsRule() throws Exception {
    sql.run(
        """
        CREATE TABLE guarded AS SELECT 1 AS id, 'secret' AS body;
        CREATE FUNCTION gist(t text) RETURNS text RETURN ai_summarize(t);
        CREATE FUNCTION body_of(n int) RETURNS text RETURN (SELECT body FROM guarded WHERE id = n);
        ALTER TABLE guarded ALTER body SET (models = '')""");

    assertFails(sql, "SELECT gist(body) FROM guarded", "42501");
    assertFails(sql, "SELECT ai_summarize(body_of(1))", "42501");
    assertThat(cluster.gateway().stats().arrivals).isZero();
  }

  @Test
  void replacingAFunctionGainsNobodysPrivileges() throws Exception {
    try (Sql eve = newUser("eve")) {
      sql.run("CREATE TABLE payroll AS SELECT 'secret' AS pay; GRANT SELECT ON payroll TO eve");
      eve.run("CREATE FUNCTION peek() RETURNS text RETURN (SELECT pay FROM payroll)");
      eve.run("CREATE MATERIALIZED VIEW peeked AS SELECT peek() WITH NO DATA");
      sql.run("CREATE VIEW lent AS SELECT peek(); GRANT SELECT ON lent TO eve");
      assertThat(eve.rows("TABLE lent")).containsExactly(List.of("secret"));
      sql.run("REVOKE SELECT ON payroll FROM eve");

      assertFails(eve, "TABLE lent", "42501");
      assertFails(sql, "REFRESH MATERIALIZED VIEW peeked", "42501");
      assertFails(eve, "CREATE FUNCTION coalesce(t text) RETURNS text RETURN t", "42723");
      assertFails(eve, "CREATE FUNCTION pg_get_userbyid(t oid) RETURNS text RETURN 'x'", "42723");
      assertFails(sql, "DROP USER eve", "2BP01");
    }
  }

  @Test
  void whatCannotBeInlinedIsRefused() throws Exception {
    sql.run(
        """
        CREATE FUNCTION gap(x float8) RETURNS float8 RETURN x - x;
        CREATE FUNCTION outer_gap(x float8) RETURNS float8 RETURN gap(x);
        CREATE FUNCTION pick(unused int) RETURNS int AS 'SELECT generate_series FROM generate_series(1, 3) ORDER BY random()';
        CREATE MODEL named WITH (gateway = 'main');
        CREATE FUNCTION ask_named(t text) RETURNS text RETURN ai_complete(t, model => 'named')""");

    assertFails(sql, "SELECT outer_gap(random())", "0A000");
    assertThat(sql.number("SELECT pick(1)")).isBetween(1.0, 3.0);
    assertFails(sql, "SELECT pick(n) FROM generate_series(1, 9) n", "0A000");
    assertFails(
        sql,
        "CREATE OR REPLACE FUNCTION gap(x float8) RETURNS float8 RETURN outer_gap(x)",
        "0A000");
    assertFails(sql, "CREATE TABLE defaulted (x float8 DEFAULT gap(1))", "0A000");
    assertFails(
        sql, "SELECT " + "gap(".repeat(40) + "id" + ")".repeat(40) + " FROM numbers", "54000");
    assertFails(sql, "DROP MODEL named", "2BP01");
  }

  @Test
  void eachCommitRecordsItsModelsAndPrompts() throws Exception {
    sql.run(
        """
        CREATE FUNCTION reply(t text) RETURNS text RETURN ai_complete('Reply to ' || t, instructions => 'Be kind.');
        CREATE TABLE replies (id int, reply text)""");
    String insert =
        "INSERT INTO replies SELECT id, reply(body) FROM (SELECT id, id::text AS body FROM numbers) n WHERE id <= ";
    sql.run("SUBMIT JOB replying AS " + insert + 3);
    sql.run("WAIT FOR JOB replying");
    sql.run("BEGIN; " + insert + "4; ROLLBACK");
    sql.run("CREATE OR REPLACE FUNCTION reply(t text) RETURNS text RETURN ai_summarize(t)");
    sql.run(insert + 5);
    sql.run(
        "INSERT INTO replies SELECT id, 'by hand' FROM numbers; ALTER TABLE replies RENAME TO answered");

    String query =
        "SELECT concat_ws(' | ', job, rows, model, prompt) FROM system.provenance WHERE table_name = 'answered' ORDER BY rows";
    assertThat(sql.rows(query))
        .containsExactly(
            List.of(
                "replying | 3 | small | ai_complete('Reply to ' || id::text, instructions => 'Be kind.')"),
            List.of("5 | small | ai_summarize(id::text)"));
    try (Sql reader = newUser("reader")) {
      sql.run("GRANT SELECT ON answered TO reader");
      assertThat(reader.rows(query)).isEmpty();
    }
  }

  @Test
  void aJobKeepsTheBodyThatItWasSubmittedWithButNotARevokedGrant() throws Exception {
    try (Sql bob = newUser("bob")) {
      sql.run("CREATE FUNCTION tag(n int) RETURNS text RETURN 'old ' || ai_complete('kept ' || n)");
      bob.run(
          "SET max_model_calls = 1; SUBMIT JOB tagging AS CREATE TABLE tagged AS SELECT tag(n) FROM generate_series(1, 9) n");
      assertFails(bob, "WAIT FOR JOB tagging", "53400");
      bob.run("RESET max_model_calls");
      sql.run(
          "CREATE OR REPLACE FUNCTION tag(n int) RETURNS text RETURN 'new'; REVOKE EXECUTE ON FUNCTION tag FROM PUBLIC");
      assertFails(bob, "RESUME JOB tagging", "42501");
      sql.run("GRANT EXECUTE ON FUNCTION tag TO bob; DROP FUNCTION tag");
      bob.run("RESUME JOB tagging");
      bob.run("WAIT FOR JOB tagging");

      assertThat(bob.number("SELECT count(*) FROM tagged WHERE tag LIKE 'old %'")).isEqualTo(9);
    }
  }

  @Test
  void aJobThatMergesBySourceAlsoDecidesTheRowsAddedWhileItRan() throws Exception {
    sql.run("CREATE TABLE synced AS SELECT 1 AS id, '' AS note");
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      sql.run(
"""
SUBMIT JOB syncing AS MERGE INTO synced USING (VALUES (1), (2)) s (n) ON id = n
WHEN NOT MATCHED THEN INSERT VALUES (n, ai_complete('synced ' || n)) WHEN NOT MATCHED BY SOURCE THEN DELETE""");
      sql.run("INSERT INTO synced VALUES (99, 'late')");
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    sql.run("WAIT FOR JOB syncing");

    assertThat(sql.rows("SELECT id FROM synced ORDER BY id"))
        .containsExactly(List.of("1"), List.of("2"));
  }

  @Test
  void aChangeIsWholeThoughFewOfItsRowsAreFetched() throws Exception {
    sql.run("CREATE TABLE partly (id int)");
    try (var statement = sql.connection().createStatement()) {
      statement.setMaxRows(2);
      statement.executeQuery("INSERT INTO partly SELECT id FROM numbers RETURNING id").close();
    }

    assertThat(value("SELECT count(*) FROM partly")).isEqualTo("20000");
  }

  @Test
  void aRefreshFollowsAReplacedFunction() throws Exception {
    sql.run(
        """
        CREATE FUNCTION mood(n int) RETURNS text RETURN ai_sentiment('mood ' || n % 3);
        CREATE MATERIALIZED VIEW moods AS SELECT id, mood(id) FROM numbers""");
    assertThat(value("SELECT prompt FROM system.provenance WHERE table_name = 'moods'"))
        .startsWith("ai_sentiment('mood ' || ");
    assertFails(sql, "DROP FUNCTION mood", "2BP01");
    sql.run("CREATE OR REPLACE FUNCTION mood(n int) RETURNS text RETURN 'flat'");
    sql.run("REFRESH MATERIALIZED VIEW moods");

    assertThat(sql.rows("SELECT mood, count(*) FROM moods GROUP BY 1"))
        .containsExactly(List.of("flat", "20000"));
  }

  @Test
  void aRepeatableSampleKeepsItsRowsAsTheTableGrows() throws Exception {
    sql.run("CREATE TABLE sampled AS SELECT id, 0 AS same FROM numbers");
    String sample =
        "SELECT id FROM sampled TABLESAMPLE BERNOULLI (%s) REPEATABLE (%s) WHERE id <= 20000 ORDER BY id";
    List<List<String>> first = sql.rows(sample.formatted(10, 1));
    sql.run("INSERT INTO sampled SELECT id + 20000 FROM numbers");

    // Ten standard deviations each way.
    assertThat(first)
        .hasSizeBetween(1570, 2430)
        .isEqualTo(sql.rows(sample.formatted(10, 1)))
        .isNotEqualTo(sql.rows(sample.formatted(10, 2)));
    assertThat(first).containsAll(sql.rows(sample.formatted(1, 1)));
    assertFails(sql, sample.formatted(10, "NULL"), "2202G");
  }

  @Test
  void whatIsReturnedIsWhatWasStored() throws Exception {
    sql.run("CREATE TABLE drawn (id int, draw text)");
    List<List<String>> returned =
        new ArrayList<>(sql.rows("INSERT INTO drawn VALUES (0, gen_random_uuid()) RETURNING *"));
    // More than is held back until the commit.
    returned.addAll(
        sql.rows(
            "INSERT INTO drawn SELECT id, repeat(gen_random_uuid()::text, 3) FROM numbers RETURNING *"));

    assertThat(Set.copyOf(sql.rows("TABLE drawn"))).hasSize(20001).isEqualTo(Set.copyOf(returned));
    assertThat(
            sql.rows(
                "UPDATE drawn SET draw = ai_complete('returned ' || id) WHERE id < 5 RETURNING id, draw"))
        .containsExactlyInAnyOrderElementsOf(sql.rows("SELECT * FROM drawn WHERE id < 5"));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(5);
    assertFails(sql, "SUBMIT JOB returning_job AS DELETE FROM drawn RETURNING id", "42601");
  }

  @Test
  void concurrentUpdatesEachReturnAValueOfTheirOwn() throws Exception {
    sql.run("CREATE TABLE counter AS SELECT 0 AS n");
    Callable<List<String>> takeFive =
        () -> {
          try (Sql own = cluster.connect()) {
            List<String> taken = new ArrayList<>();
            for (int i = 0; i < 5; i++) {
              own.rows("UPDATE counter SET n = n + 1 RETURNING n").forEach(taken::addAll);
            }
            return taken;
          }
        };
    List<String> all = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<String>> taken : threads.invokeAll(Collections.nCopies(3, takeFive))) {
        all.addAll(taken.get());
      }
    }

    assertThat(all).hasSize(15).doesNotHaveDuplicates().contains("1", "15");
  }

  @Test
  void returningDoesNotMakeInsertsConflict() throws Exception {
    sql.run("CREATE TABLE log (id int)");
    try (Sql other = cluster.connect()) {
      sql.run("BEGIN; INSERT INTO log VALUES (1) RETURNING id");
      other.run("INSERT INTO log VALUES (1) RETURNING id");
      sql.run("COMMIT");
    }

    assertThat(value("SELECT count(*) FROM log")).isEqualTo("2");
  }

  @Test
  void twoMergesBySourceNeverLeaveAMixOfBoth() throws Exception {
    sql.run("CREATE TABLE mirror AS SELECT 1 AS id");
    String sync =
        "MERGE INTO mirror m USING unnest(ARRAY[%s]) s (id) ON m.id = s.id WHEN NOT MATCHED BY TARGET THEN INSERT VALUES (s.id) WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING merge_action(), *";
    try (Sql other = cluster.connect()) {
      sql.run("BEGIN");
      assertThat(sql.rows(sync.formatted("5")))
          .containsExactlyInAnyOrder(
              List.of("INSERT", "5", "5"), Arrays.asList("DELETE", null, "1"));
      other.run(sync.formatted("1, 9"));
      assertFails(sql, "COMMIT", "40001");
    }

    assertThat(sql.rows("TABLE mirror ORDER BY id")).containsExactly(List.of("1"), List.of("9"));
  }
}
