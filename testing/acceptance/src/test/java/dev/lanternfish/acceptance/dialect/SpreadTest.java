package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.dialect.Outcome.Scales;
import dev.lanternfish.cli.demo.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Statement;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries and changes beside PostgreSQL, on rows that are spread over three workers and so meet in
 * another order on each run. {@code dialect.seed} and {@code dialect.scale} work as in {@link
 * DialectTest}.
 */
class SpreadTest {
  private static final long SEED = Long.getLong("dialect.seed", 1);
  private static final int SCALE = Integer.getInteger("dialect.scale", 1);

  /** Each gives one row for each of the 20 shops, with a value v that no two runs need agree on. */
  private static final List<String> UNSTEADY =
      List.of(
          "SELECT shop, (array_agg(amount))[1] AS v FROM sales GROUP BY shop",
          "SELECT shop, string_agg(note, ' ') AS v FROM sales WHERE id % 101 = 0 GROUP BY shop",
          "SELECT shop, array_agg(id) AS v FROM sales WHERE id % 101 = 0 GROUP BY shop",
          "SELECT DISTINCT ON (shop) shop, id AS v FROM sales",
          "SELECT shop, v FROM (SELECT shop, sum(id) OVER (PARTITION BY shop ROWS 1 PRECEDING) AS v, row_number() OVER (PARTITION BY shop) AS n FROM sales) s WHERE n = 2",
          "SELECT (row_number() OVER ())::int - 1 AS shop, id AS v FROM (SELECT id FROM sales LIMIT 20) s",
          "SELECT id - 1 AS shop, random() AS v FROM sales WHERE id <= 20",
          "SELECT n - 1 AS shop, (SELECT id FROM sales WHERE shop = n - 1 LIMIT 1) AS v FROM letters WHERE n <= 20");

  /** Each has one right result, provided that all its readings of r agree. */
  private static final List<String> READERS =
      List.of(
          "SELECT count(*) FROM r a JOIN r b USING (shop, v)",
          "SELECT count(*) FROM (TABLE r EXCEPT TABLE r) lost",
          "SELECT count(*) FROM r WHERE (shop, v) NOT IN (TABLE r)",
          "SELECT count((SELECT max(name) FROM tiers WHERE name <> v::text)) FROM r",
          "SELECT count(*) FROM r, LATERAL (SELECT name FROM tiers WHERE name <> v::text ORDER BY 1 LIMIT 1) l",
          "SELECT count(*) FROM r WHERE EXISTS (SELECT FROM tiers WHERE ai_summarize(v::text || name) IS NOT NULL)");

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(3).withModels(20_000);

  @AutoClose private static final Postgres POSTGRES = Postgres.start();

  @BeforeAll
  static void createTables() throws Exception {
    try (Sql reference = new Sql(POSTGRES.connect())) {
      reference.run("CREATE DATABASE unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'");
    }
    try (SideBySide both = connect("public")) {
      String model =
          Resources.toString(
              Resources.getResource("planning/reference-model.sql"), StandardCharsets.UTF_8);
      assertThat(both.reference(model).message()).isEmpty();
      DialectTest.statements("spread/tables").forEach(both::setUp);
      StatementGenerator generator = new StatementGenerator(new QueryGenerator(SEED));
      new TreeMap<>(QueryGenerator.TABLE_ROWS)
          .forEach((name, rows) -> generator.table(name, rows).forEach(both::setUp));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void writtenQueriesAgree(int smallTableRows) throws Exception {
    try (SideBySide both = connect("public")) {
      both.ours("SET small_table_rows = " + smallTableRows);
      DialectTest.statements("spread/queries").forEach(sql -> both.compare(sql, Scales.COMPARED));
      both.assertNoDifference();
    }
  }

  @Test
  void anInSubqueryThatNoSpreadRowReachesRaisesNoError() throws Exception {
    assertUnreachedSubqueryRaisesNoError(0);
  }

  @Test
  void anInSubqueryThatNoRowOfASmallTableReachesRaisesNoError() throws Exception {
    assertUnreachedSubqueryRaisesNoError(10_000);
  }

  private static void assertUnreachedSubqueryRaisesNoError(int smallTableRows) throws Exception {
    try (SideBySide both = connect("public")) {
      both.ours("SET small_table_rows = " + smallTableRows);
      Outcome outcome =
          both.ours(
              "SELECT low FROM tiers WHERE name = 'tin' AND low IN (SELECT v::int FROM attr)");
      assertThat(outcome.message()).isEmpty();
      assertThat(outcome.rows()).isEmpty();
    }
  }

  @Test
  void allReadersSeeTheSameRows() throws Exception {
    try (SideBySide both = connect("public")) {
      for (String rows : UNSTEADY) {
        READERS.forEach(
            reader -> both.compare("WITH r AS (%s) %s".formatted(rows, reader), Scales.COMPARED));
      }
      both.assertNoDifference();
    }
  }

  @Test
  void allUsesOfAViewSeeTheSameRowsUnlessItDraws() throws Exception {
    try (SideBySide both = connect("public")) {
      for (String rows : UNSTEADY) {
        both.setUp("CREATE VIEW r AS " + rows);
        READERS.subList(0, 3).forEach(reader -> both.compare(reader, Scales.COMPARED));
        both.setUp("DROP VIEW r");
      }
      both.assertNoDifference();
    }
  }

  @Test
  void writtenChangesAgree() throws Exception {
    try (SideBySide both = connect("changes")) {
      DialectTest.statements("spread/tables").forEach(both::setUp);
      DialectTest.statements("spread/changes").forEach(sql -> both.compareChange(sql, "sales"));
      both.compareChange(
          "UPDATE attr SET id = (SELECT count(*) FROM jsonb_array_elements(j)) WHERE kind = 'num'",
          "attr");
      both.assertNoDifference();
    }
  }

  @Test
  void aLargeChangeKeepsEveryOtherRow() throws Exception {
    try (SideBySide both = connect("large")) {
      both.setUp("CREATE TABLE t AS SELECT g AS id, 0 AS n FROM generate_series(1, 150000) g");
      both.setUp("INSERT INTO t SELECT g, 0 FROM generate_series(150001, 300000) g");
      for (String change :
          List.of(
              "UPDATE t SET n = n + id WHERE id % 5 > 1",
              "MERGE INTO t USING generate_series(150000, 320000) g ON id = g WHEN MATCHED AND g % 64 = 63 THEN DELETE WHEN MATCHED THEN UPDATE SET n = -n WHEN NOT MATCHED THEN INSERT VALUES (g, 7)",
              "DELETE FROM t WHERE id % 3 = 0")) {
        both.compare(change, Scales.COMPARED);
        both.compare(
            "SELECT id % 11, count(*), sum(id), sum(n) FROM t GROUP BY 1", Scales.COMPARED);
      }
      both.assertNoDifference();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id IN (SELECT any_value(id) FROM picked GROUP BY shop)",
        "random() < 0.01",
        "id IN (SELECT id FROM picked LIMIT 77)"
      })
  void aChangeAffectsTheRowsThatItCounts(String condition) throws Exception {
    try (Sql sql = CLUSTER.connect();
        Statement statement = sql.connection().createStatement()) {
      sql.run("CREATE TEMP TABLE picked WITH (partitioning = 'bucket(id, 8)') AS TABLE sales");
      long updated = statement.executeUpdate("UPDATE picked SET note = 'x' WHERE " + condition);
      assertThat(sql.number("SELECT count(*) FROM picked WHERE note = 'x'"))
          .isEqualTo(updated)
          .isPositive();
      long deleted = statement.executeUpdate("DELETE FROM picked WHERE " + condition);
      assertThat(sql.number("SELECT 20000 - count(*) FROM picked")).isEqualTo(deleted).isPositive();
    }
  }

  @Test
  void generatedQueriesAgree() throws Exception {
    QueryGenerator generator = new QueryGenerator(SEED + 100);
    try (SideBySide both = connect("public")) {
      for (int i = 0; i < 100 * SCALE; i++) {
        both.compare(generator.statement(), Scales.IGNORED);
        both.compare(generator.withQueries(), Scales.IGNORED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  void generatedChangesAgree() throws Exception {
    StatementGenerator generator = new StatementGenerator(new QueryGenerator(SEED + 100));
    try (SideBySide both = connect("public")) {
      generator.table(StatementGenerator.CHANGED, 15).forEach(both::setUp);
      for (int i = 0; i < 30 * SCALE; i++) {
        if (!both.compareChange(generator.change(), StatementGenerator.CHANGED)) {
          break;
        }
      }
      both.assertNoDifference();
    }
  }

  private static SideBySide connect(String schema) throws Exception {
    SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, schema);
    assertThat(both.ours("SET small_table_rows = 0; SET statement_timeout = '60s'").message())
        .isEmpty();
    return both;
  }
}
