package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.dialect.Outcome.Scales;
import dev.lanternfish.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lanternfish against a real PostgreSQL: column names, types, rows, row counts and SQLSTATEs. The
 * properties {@code dialect.seed} and {@code dialect.scale} give other or longer runs.
 */
class DialectTest {
  private static final long SEED = Long.getLong("dialect.seed", 1);
  private static final int SCALE = Integer.getInteger("dialect.scale", 1);

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2);
  @AutoClose private static final Postgres POSTGRES = Postgres.start();

  @BeforeAll
  static void createTables() throws Exception {
    try (Connection first = POSTGRES.connect();
        Statement statement = first.createStatement()) {
      // Lanternfish sorts as the C locale does, but knows the letters of all of Unicode.
      statement.execute("CREATE DATABASE unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'");
    }
    try (SideBySide both = connect("public")) {
      statements("tables").forEach(both::setUp);
      StatementGenerator generator = new StatementGenerator(new QueryGenerator(SEED));
      new TreeMap<>(QueryGenerator.TABLE_ROWS)
          .forEach((name, rows) -> generator.table(name, rows).forEach(both::setUp));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"expressions", "queries"})
  void writtenQueriesAgree(String file) throws Exception {
    try (SideBySide both = connect("public")) {
      statements(file).forEach(sql -> both.compare(sql, Scales.COMPARED));
      both.assertNoDifference();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "strings", "times", "json", "aggregates"})
  void functionsAgree(String family) throws Exception {
    try (SideBySide both = connect(family)) {
      statements("functions/tables").forEach(both::setUp);
      statements("functions/" + family).forEach(sql -> both.compare(sql, Scales.COMPARED));
      both.assertNoDifference();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"expressions", "queries"})
  void whatAnalystsWriteAgrees(String file) throws Exception {
    try (SideBySide both = connect("analyst_" + file)) {
      statements("analyst/tables").forEach(both::setUp);
      statements("analyst/" + file).forEach(sql -> both.compare(sql, Scales.COMPARED));
      both.assertNoDifference();
    }
  }

  @Test
  void whatUsersOfOtherEnginesReportAgrees() throws Exception {
    try (SideBySide both = connect("reported")) {
      statements("reported").forEach(sql -> both.compare(sql, Scales.COMPARED));
      assertThat(both.ours("SELECT date '294247-01-10' + time '04:00:54.775808'").state())
          .isEqualTo("22008");
      both.assertNoDifference();
    }
  }

  @Test
  void randomValuesAreDrawnAsOftenAsInPostgres() throws Exception {
    try (SideBySide both = connect("coins")) {
      DrawGenerator.TABLES.forEach(both::setUp);
      DrawGenerator generator = new DrawGenerator(SEED);
      for (int i = 0; i < 300 * SCALE; i++) {
        both.compare(generator.query(), Scales.COMPARED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  void inSeesOnlyTheNullsThatItsSubqueryReturns() throws Exception {
    try (SideBySide both = connect("not_in")) {
      both.setUp(
          "CREATE TABLE days AS SELECT nullif(n % 29, 0) AS day, 'd' || nullif(n % 29, 0) AS name FROM generate_series(1, 2000) n");
      for (String test :
          List.of(
              "d NOT IN (SELECT day FROM days WHERE day IS NOT NULL)",
              "d <> ALL (SELECT day FROM days WHERE day > 0)",
              "'d' || d NOT IN (SELECT coalesce(name, '') FROM days)",
              "'d' || d NOT IN (SELECT CASE WHEN day > 5 THEN name ELSE 'x' END FROM days)",
              "d NOT IN (SELECT day FROM days)")) {
        both.compare("SELECT d FROM generate_series(1, 31) d WHERE " + test, Scales.COMPARED);
        both.compare("SELECT d, " + test + " FROM generate_series(1, 31) d", Scales.COMPARED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  void writtenChangesAgree() throws Exception {
    try (SideBySide both = connect("public")) {
      both.setUp(
          "CREATE TABLE stock (id integer NOT NULL DEFAULT -1, amount numeric(6,2) DEFAULT 1 + 1, label varchar(8) DEFAULT 'none')");
      for (String sql : statements("changes")) {
        if (!both.compareChange(sql, "stock")) {
          break;
        }
      }
      both.assertNoDifference();
    }
  }

  @Test
  void functionsCopiedColumnsAndReturningAgree() throws Exception {
    try (SideBySide both = connect("definitions")) {
      statements("definitions").forEach(sql -> both.compare(sql, Scales.COMPARED));
      both.assertNoDifference();
    }
  }

  /** PostgreSQL 16 lacks BY SOURCE, so it is given the join that the clause stands for. */
  @Test
  void generatedMergesBySourceAgree() throws Exception {
    StatementGenerator generator = new StatementGenerator(new QueryGenerator(SEED));
    try (SideBySide both = connect("by_source")) {
      both.setUp("SET search_path = by_source, public");
      generator.table(StatementGenerator.CHANGED, 40).forEach(both::setUp);
      for (int i = 0; i < 10 * SCALE; i++) {
        StatementGenerator.Equivalent merge = generator.mergeBySource();
        assertThat(both.ours(merge.ours()).rows())
            .as(merge.ours())
            .isEqualTo(both.reference(merge.reference()).rows());
        both.compare(
            "TABLE changed -- after " + merge.ours().replace("ORDER BY", "order by"),
            Scales.COMPARED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  void timesInADefinitionAreReadWhenItIsMade() throws Exception {
    try (SideBySide both = connect("zones")) {
      List.of(
              "SET TimeZone = 'Asia/Tokyo'",
              "CREATE TABLE events (id integer, at timestamptz DEFAULT '2026-03-01 09:00', made timestamp DEFAULT 'now')",
              "ALTER TABLE events ADD due timestamptz[] DEFAULT '{2026-03-02}'",
              "CREATE VIEW early AS SELECT id, '2026-03-01 10:00' AS label, timestamptz $$2026-07-01$$ AS summer FROM events WHERE at < '2026-03-01 10:00'",
              "CREATE VIEW nested AS SELECT *, '2026-01-01'::date::timestamptz AS local FROM early",
              "INSERT INTO events (id) VALUES (1)",
              "SET TimeZone = 'UTC'",
              "INSERT INTO events (id) VALUES (2)",
              "INSERT INTO events (id, at) VALUES (3, '2026-03-01 05:00')")
          .forEach(both::setUp);
      both.compare("SELECT id, at, due, made = min(made) OVER () FROM events", Scales.COMPARED);
      both.compare("TABLE nested", Scales.COMPARED);
      both.assertNoDifference();
    }
  }

  @Test
  void timesInAQuotedFunctionAreReadWhenItIsCalled() throws Exception {
    try (SideBySide both = connect("quoted")) {
      List.of(
              "SET TimeZone = 'Pacific/Kiritimati'",
              "CREATE FUNCTION started() RETURNS timestamptz AS $$ SELECT 'now'::timestamptz $$ LANGUAGE sql",
              "CREATE FUNCTION this_day() RETURNS date AS $$ SELECT 'today'::date $$ LANGUAGE sql",
              "CREATE FUNCTION spring() RETURNS timestamptz AS $$ SELECT timestamptz '2026-03-20' $$ LANGUAGE sql",
              "CREATE FUNCTION autumn() RETURNS timestamptz RETURN timestamptz '2026-09-23'",
              "SET TimeZone = 'Pacific/Pago_Pago'")
          .forEach(both::setUp);
      both.compare(
          "SELECT started() = now(), this_day() = current_date, spring(), autumn()",
          Scales.COMPARED);
      both.assertNoDifference();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"draws", "grouping-sets", "patterns", "values", "catalogs"})
  void cornersAgree(String subject) throws Exception {
    try (SideBySide both = connect(subject.replace('-', '_'))) {
      statements("corners/" + subject).forEach(sql -> both.compare(sql, Scales.COMPARED));
      both.assertNoDifference();
    }
  }

  /** Z6451 and Z6453. Two other tables have a column with the name of the grouped one. */
  @Test
  void groupByFindsAColumnHoweverItIsSpelled() throws Exception {
    try (SideBySide both = connect("spellings")) {
      both.setUp(
          "CREATE TABLE team AS SELECT n AS id, 'r' || n % 2 AS area FROM generate_series(1, 3) n");
      var random = new Random(SEED);
      for (int i = 0; i < 80 * SCALE; i++) {
        boolean plain = random.nextBoolean();
        Supplier<String> spelled =
            () ->
                (plain ? "%s" : "upper(%s)").formatted(random.nextBoolean() ? "area" : "team.area");
        Supplier<String> key =
            () ->
                random.nextInt(3) > 0
                    ? spelled.get()
                    : List.of("1", "one", "2", "two").get(random.nextInt(plain ? 4 : 2));
        String sets =
            List.of(
                    "GROUPING SETS ((%s, id), (%s))",
                    "ROLLUP (%s, %s), id", "%s, id, CUBE (%s)", "%s, %s, id")
                .get(random.nextInt(4));
        both.compare(
            "SELECT %s AS one, %s AS two, id, count(*) FROM team, (SELECT 1 AS team) a, (SELECT 2 AS team) b GROUP BY %s"
                .formatted(spelled.get(), spelled.get(), sets.formatted(key.get(), key.get())),
            Scales.COMPARED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  @KnownBug(value = "Z6841", failure = "ROLLUP .* PostgreSQL: 3 rows, .* Lanternfish: 3 rows, ")
  void anExpressionIsTheKeyOfTheFirstColumnThatComputesIt() throws Exception {
    try (SideBySide both = connect("computed_keys")) {
      both.compare(
          "SELECT upper(t.area), upper(area) FROM (VALUES ('north')) t (area) GROUP BY ROLLUP (2, upper(area))",
          Scales.COMPARED);
      both.assertNoDifference();
    }
  }

  @Test
  void infiniteTimesSurvivePartitioning() throws Exception {
    try (SideBySide both = connect("partitioned")) {
      for (String unit : List.of("year", "month", "day", "hour")) {
        String create = "CREATE TABLE by_" + unit + " (at timestamptz)";
        assertThat(both.reference(create).message()).isEmpty();
        assertThat(both.ours(create + " WITH (partitioning = '" + unit + "(at)')").message())
            .isEmpty();
        String insert =
            "INSERT INTO by_" + unit + " VALUES ('infinity'), ('-infinity'), ('2026-03-01Z')";
        if (unit.equals("hour")) {
          assertThat(both.ours(insert).state()).isEqualTo("0A000");
        } else {
          both.setUp(insert);
          for (String test : List.of("> '2030-01-01'", "< '2020-01-01'", "= 'infinity'")) {
            both.compare("SELECT at FROM by_" + unit + " WHERE at " + test, Scales.COMPARED);
          }
        }
      }
      both.assertNoDifference();
    }
  }

  @Test
  void whatIsMissingIsRefusedAsUnsupported() throws Exception {
    try (SideBySide both = connect("public")) {
      for (String sql : statements("unsupported")) {
        assertThat(both.reference(sql).message()).as(sql).isEmpty();
        assertThat(both.ours(sql).state()).as(sql).isEqualTo("0A000");
      }
    }
  }

  @Test
  void generatedQueriesAgree() throws Exception {
    QueryGenerator generator = new QueryGenerator(SEED + 300);
    try (SideBySide both = connect("public")) {
      for (int i = 0; i < 300 * SCALE; i++) {
        both.compare(generator.statement(), Scales.IGNORED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  void generatedOperationsAgreeOnTypesAndErrors() throws Exception {
    StatementGenerator generator = new StatementGenerator(new QueryGenerator(SEED));
    try (SideBySide both = connect("public")) {
      for (int i = 0; i < 500 * SCALE; i++) {
        both.compare(generator.operation(), Scales.COMPARED);
      }
      both.assertNoDifference();
    }
  }

  @Test
  void generatedChangesAgree() throws Exception {
    StatementGenerator generator = new StatementGenerator(new QueryGenerator(SEED));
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

  private static SideBySide connect(String schema) throws IOException, SQLException {
    return SideBySide.connect(CLUSTER, POSTGRES, schema);
  }

  /** A file has one statement on each line. */
  static List<String> statements(String file) throws IOException {
    return Resources.readLines(
            Resources.getResource("dialect/" + file + ".sql"), StandardCharsets.UTF_8)
        .stream()
        .filter(line -> !line.startsWith("--"))
        .toList();
  }
}
