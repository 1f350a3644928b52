package dev.lanternfish.acceptance.planning;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a list, a recursion or a sorted query reaches whatever shows it. */
class ListOrderTest {
  private static final int ROWS = 120;

  /** The first row that passes is answered last. */
  private static final String TEXT = "CASE n WHEN 3 THEN 'SLOWROW' ELSE 'row ' END || n";

  private static final String PASSES = "n > 2 AND ai_filter(" + TEXT + ", 'Is it?')";

  /** Each has the numbers from 1 in order. */
  private static final List<String> LISTS =
      List.of(
          "SELECT generate_series(1, %d)".formatted(ROWS),
          "VALUES (%s)".formatted(numbers(1, ROWS, "), (")),
          "SELECT * FROM unnest(ARRAY[%s]) LIMIT 500".formatted(numbers(1, ROWS, ",")),
          "SELECT row_number() OVER () FROM generate_series(1, %d)".formatted(ROWS),
          "SELECT 1 UNION ALL SELECT n + 1 FROM list WHERE n < " + ROWS,
          "SELECT generate_series(1, 3) UNION ALL SELECT generate_series(4, %d)".formatted(ROWS),
          "SELECT id FROM ids ORDER BY id LIMIT " + ROWS);

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(10_000);

  @AutoClose private static Sql sql;

  @BeforeAll
  static void createTables() throws Exception {
    CLUSTER
        .gateway()
        .configure(Map.of("true_percent", 100, "tail_min", "100ms", "tail_max", "150ms"));
    sql = CLUSTER.connect();
    sql.run("CREATE MODEL warm WITH (gateway = 'main', temperature = 0.7)");
    sql.run(
        "CREATE TABLE ids AS SELECT id, md5(id::text) AS hash FROM generate_series(1, 300000) id");
    sql.run("SET model_cache = 'off'; SET model_hedging = 'off'; SET statement_timeout = '60s'");
  }

  private static String numbers(int first, int last, String between) {
    return IntStream.rangeClosed(first, last).mapToObj(String::valueOf).collect(joining(between));
  }

  static Stream<String> queries() {
    return LISTS.stream()
        .map(list -> "WITH RECURSIVE list (n) AS (" + list + ") SELECT (%s)")
        .flatMap(once -> Stream.of(once, once + ", (SELECT count(*) FROM list)"));
  }

  private static void assertGives(String query, String reader, int first, int last)
      throws Exception {
    assertThat(sql.rows(query.formatted(reader)).getFirst().getFirst())
        .as(reader)
        .isEqualTo("{" + numbers(first, last, ",") + "}");
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aListKeepsItsOrderHoweverOftenItIsRead(String query) throws Exception {
    assertGives(query, "SELECT array_agg(n) FROM list WHERE " + PASSES, 3, ROWS);
    assertGives(query, "ARRAY(SELECT n FROM list WHERE " + PASSES + ")", 3, ROWS);
    assertGives(
        query,
        "SELECT array_agg(n ORDER BY place) FROM (SELECT n, row_number() OVER () AS place FROM list WHERE %s) s"
            .formatted(PASSES),
        3,
        ROWS);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aLimitKeepsTheFirstRowsThatPass(String query) throws Exception {
    String rows = "SELECT array_agg(n ORDER BY n) FROM (SELECT n FROM list WHERE %s) s";
    assertGives(query, rows.formatted(PASSES + " LIMIT 3"), 3, 5);
    assertGives(query, rows.formatted(PASSES + " LIMIT 3 OFFSET 1"), 4, 6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n IN (SELECT id + 2 FROM ids) LIMIT 3",
        "n > 2 AND EXISTS (SELECT FROM ids WHERE id = n AND ai_filter("
            + TEXT
            + " || hash, 'Is it?')) LIMIT 3",
        "n < 6 AND ai_filter(CASE n WHEN 1 THEN 'SLOWROW' ELSE 'row ' END || n, 'Is it?') OFFSET 2"
      })
  void soItDoesBehindASubqueryOrWithNoCount(String rest) throws Exception {
    assertGives(
        "%s",
        "SELECT array_agg(n ORDER BY n) FROM (SELECT n FROM generate_series(1, 200000) n WHERE %s) s"
            .formatted(rest),
        3,
        5);
  }

  @Test
  void soItDoesForARecursionBehindASubquery() throws Exception {
    assertGives(
        "WITH RECURSIVE list (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM list WHERE n < 50) %s",
        "SELECT array_agg(n ORDER BY n) FROM (SELECT n FROM list WHERE EXISTS (SELECT FROM ids WHERE id = n AND ai_filter(%s || hash, 'Is it?')) LIMIT 3) s"
            .formatted(TEXT),
        1,
        3);
  }

  @Test
  void soItDoesForARecursionInAUnion() throws Exception {
    assertGives(
        "WITH RECURSIVE list (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM list WHERE n < 9 AND ai_filter('SLOWROW' || n, 'Is it?')) %s",
        "SELECT array_agg(n ORDER BY n) FROM (TABLE list UNION ALL SELECT 99 LIMIT 9) s", 1, 9);
  }

  @Test
  void aLimitKeepsAnyRowsOfALateralRecursion() throws Exception {
    String query =
        "SELECT n FROM (VALUES (1), (11)) v (k), LATERAL (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r WHERE n < k + 5) TABLE r) r";
    List<List<String>> all = sql.rows(query);

    assertThat(all).hasSize(12);
    assertThat(sql.rows(query + " LIMIT 3")).hasSize(3).doesNotHaveDuplicates().isSubsetOf(all);
  }

  /** Run for one row after another, each round of each run would start a task. */
  @ParameterizedTest
  @CsvSource({"1000, LIMIT 1000", "1000, WHERE n = k + 360 LIMIT 1000", "10, WHERE n < 0 LIMIT 3"})
  void aLateralRecursionRunsOnceForAllOuterRows(int rows, String rest) throws Exception {
    String query =
        "EXPLAIN SELECT n FROM generate_series(1, %d) k, LATERAL (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r WHERE n < k + 360) TABLE r) r %s";

    assertThat(sql.rows(query.formatted(rows, rest))).asString().doesNotContain("For each row");
  }

  @ParameterizedTest
  @CsvSource({
    "k = 11 LIMIT 3, 11",
    "k = 11 AND n < 14 LIMIT 3, 11",
    "n >= 11 AND n < k + 3 LIMIT 3, 11"
  })
  void anEndlessLateralRecursionKeepsNoLimitWaiting(String rest, int first) throws Exception {
    assertGives(
        "SELECT array_agg(n ORDER BY n) FROM (SELECT n FROM (VALUES (1), (11)) v (k) JOIN LATERAL (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) TABLE r) r ON %s) s",
        rest, first, first + 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ai_complete('row ' || n, model => 'warm') FROM %s UNION ALL SELECT 'last'",
        "SELECT n FROM (VALUES (4), (2)) v (k) JOIN %s ON n = k",
        "SELECT n FROM (VALUES (4), (2)) v (k), %s WHERE n = k",
        "SELECT n FROM (VALUES (4), (2)) v (k) LEFT JOIN %s ON n = k"
      })
  void aLimitStopsAnEndlessListThatCannotStreamInOrder(String query) throws Exception {
    assertThat(sql.rows(query.formatted("generate_series(1, 9000000000000000) n") + " LIMIT 2"))
        .hasSize(2);
  }

  @Test
  @KnownBug(value = "Z3564", failure = "not to contain: \"Top 3\"")
  void aLimitStopsAnEndlessListBesideALargeTable() throws Exception {
    try (Sql session = CLUSTER.connect()) {
      session.run("CREATE TEMP TABLE wide AS SELECT repeat(hash, 9) AS key FROM ids");
      assertThat(
              session.rows(
                  "EXPLAIN SELECT n FROM generate_series(1, (SELECT max(id) * 9000000000 FROM ids)) n WHERE NOT EXISTS (SELECT FROM wide WHERE key = n::text) LIMIT 3"))
          .asString()
          .doesNotContain("Top 3");
    }
  }

  @Test
  void soItDoesInAJob() throws Exception {
    sql.run(
        "SUBMIT JOB firsts AS CREATE TABLE firsts AS SELECT n FROM generate_series(1, 50000) n WHERE %s LIMIT 3"
            .formatted(PASSES));
    sql.run("WAIT FOR JOB firsts");

    assertGives("%s", "SELECT array_agg(n ORDER BY n) FROM firsts", 3, 5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH sorted AS (SELECT * FROM ids ORDER BY hash) SELECT id FROM sorted",
        "WITH a AS (SELECT * FROM ids ORDER BY hash DESC), b AS (SELECT id FROM a WHERE id > 5) TABLE b",
        "SELECT id, generate_series(1, 40) FROM ids WHERE id < 9000 ORDER BY hash"
      })
  void anExportJobWritesWhatItsStatementWrites(String query) throws Exception {
    Path direct = CLUSTER.dir().resolve("direct.csv");
    Path staged = CLUSTER.dir().resolve("staged.csv");
    String export = "COPY (%s) TO %s (FORMAT csv)";
    sql.run(export.formatted(query, Sql.literal(direct)));
    sql.run("SUBMIT JOB export AS " + export.formatted(query, Sql.literal(staged)));
    sql.run("WAIT FOR JOB export");
    sql.run("DROP JOB export");

    assertThat(Files.mismatch(direct, staged)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT max(id) + 1 FROM ids), 9000000000000000",
        "1, (SELECT max(id) * 9000000000 FROM ids)",
        "1, 9000000000000000, 2",
        "-1, -9000000000000000, -1",
        "0.5, 1e15",
        "timestamp '2027-01-01', '9999-12-31', interval '1 second'",
        "now(), now() + interval '5000 years', interval '1 second'"
      })
  void aLimitStopsALongSeriesBehindASubquery(String bounds) throws Exception {
    assertThat(sql.rows(unusedOf(bounds))).hasSize(3);
  }

  /** Each keeps the numbers from 3 on, of a list that has those from 1. */
  private static final List<String> LOOK_UPS =
      List.of(
          "WHERE n IN (SELECT id + 2 FROM ids)",
          "WHERE n NOT IN (SELECT id FROM ids WHERE id < 3)",
          "WHERE NOT EXISTS (SELECT FROM ids WHERE 3 - id = n)",
          "WHERE n = 4 OR EXISTS (SELECT FROM ids WHERE id + 2 = n AND id <> 2)",
          "WHERE EXISTS (SELECT FROM ids WHERE id + 2 = n OR id + 7 = n)",
          "WHERE n > (SELECT min(id) + 1 FROM ids)",
          "WHERE coalesce((SELECT id FROM ids WHERE id = n AND id % 2 = 0), n) > 2",
          "WHERE n IN (SELECT id FROM ids) AND " + PASSES,
          "LEFT JOIN ids ON id = n AND id < 3 WHERE id IS NULL",
          "LEFT JOIN ids ON id * 2 = n WHERE n > 2",
          "JOIN (VALUES (1), (0)) v (odd) ON odd = n % 2 WHERE " + PASSES,
          "CROSS JOIN generate_series(1, 4) k WHERE k = n % 4 + 1 AND n > 2");

  private static String counter(int first, String condition) {
    return "(WITH RECURSIVE r (i) AS (SELECT %d UNION ALL SELECT i + 1 FROM r %s) TABLE r)"
        .formatted(first, condition);
  }

  static Stream<String> lookUpsOfLists() {
    return Stream.of(
            "SELECT generate_series(1, 200)",
            "SELECT generate_series(1, 9000000000000000)",
            "SELECT * FROM generate_series(1, (SELECT max(id) * 9000000000 FROM ids))",
            "SELECT g FROM (SELECT max(id) FROM ids) m, generate_series(1, max * 9000000000) g",
            "SELECT 1 UNION ALL SELECT n + 1 FROM list",
            "SELECT generate_series(1, 3) UNION ALL SELECT generate_series(4, 9000000000000000) UNION ALL SELECT 9",
            "%s UNION ALL %s".formatted(counter(1, "WHERE i < 3"), counter(4, "")),
            "%s UNION ALL SELECT generate_series(-1, -9000000000000000, -1)"
                .formatted(counter(1, "")),
            "SELECT 2 * i + k FROM (VALUES (1), (2)) v (k), %s c".formatted(counter(0, "")),
            "SELECT 2 * i + k FROM %s c (k), generate_series(0, 9000000000000000) i"
                .formatted(counter(1, "WHERE i < 2")),
            "SELECT g FROM generate_series(1, 200) g LEFT JOIN %s c ON i = g"
                .formatted(counter(5, "WHERE i < 9")))
        .flatMap(
            list ->
                LOOK_UPS.stream()
                    .map(
                        rest ->
                            "WITH RECURSIVE list (n) AS (%s) SELECT n FROM list %s LIMIT 3"
                                .formatted(list, rest)));
  }

  @ParameterizedTest
  @MethodSource("lookUpsOfLists")
  void aLimitKeepsTheFirstRowsOfAListOfAnyLength(String query) throws Exception {
    assertGives("SELECT array_agg(n ORDER BY n) FROM (%s) s", query, 3, 5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "* FROM @ a, @ b, @ c, @ d",
        "* FROM @ a, @ b, generate_series(a, 9000000000000000) c",
        "a, b, generate_series(1, 9000000000000000) FROM @ a, @ b"
      })
  void aLimitStopsAProductOfSeries(String query) throws Exception {
    assertThat(sql.rows("SELECT " + query.replace("@", "generate_series(1, 5000)") + " LIMIT 3"))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "generate_series(1, 900000) n LEFT JOIN ids ON id % 2 = n % 3",
        "generate_series(1.0, 900000) n LEFT JOIN ids ON id >= n",
        "generate_series(1, (SELECT 900000)) n LEFT JOIN ids ON id <> n"
      })
  void aLimitStopsALeftJoinWithManyPartners(String rows) throws Exception {
    assertThat(sql.rows("SELECT n::int, id FROM " + rows + " LIMIT 3"))
        .map(List::getFirst)
        .containsExactly("1", "1", "1");
  }

  private static String unusedOf(String bounds) {
    return "SELECT n FROM generate_series(%s) n WHERE NOT EXISTS (SELECT FROM ids WHERE id < 3 AND hash = n::text) LIMIT 3"
        .formatted(bounds);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1, 200000, 1",
        "(SELECT min(id) FROM ids), 200000",
        "1, (SELECT max(id) FROM ids)"
      })
  void aShortSeriesKeepsItsOrderHoweverItIsBounded(String bounds) throws Exception {
    assertGives(
        "SELECT array_agg(n ORDER BY n) FROM (SELECT n FROM generate_series(%s) n WHERE n IN (SELECT id + 2 FROM ids) LIMIT 3) s",
        bounds, 3, 5);
  }
}
