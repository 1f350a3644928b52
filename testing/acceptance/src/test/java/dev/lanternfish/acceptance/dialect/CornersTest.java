package dev.lanternfish.acceptance.dialect;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plain SQL in the corners where it has been seen to differ from PostgreSQL. */
@Timeout(120)
class CornersTest {
  private static final Pattern ACTUAL_ROWS = Pattern.compile("actual rows (\\d+)");
  private static final String NUMBERS = "(SELECT kid FROM kinds WHERE kind = 'number')";

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(1);
  @AutoClose private static final Postgres POSTGRES = Postgres.start();

  @BeforeAll
  static void createTables() throws Exception {
    try (Sql reference = new Sql(POSTGRES.connect())) {
      reference.run("CREATE DATABASE unicode TEMPLATE template0 LC_CTYPE 'C.UTF-8'");
      reference.run(
          """
          CREATE FUNCTION decoded(code int, encoding text) RETURNS text LANGUAGE plpgsql AS $$
          BEGIN RETURN convert_from(decode(to_hex(code), 'hex'), encoding);
          EXCEPTION WHEN data_exception THEN RETURN NULL; END $$""");
    }
    try (SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, "public")) {
      """
      CREATE TABLE t AS SELECT id, 1 + id / 3 AS g FROM generate_series(1, 5) id
      CREATE MATERIALIZED VIEW unfilled AS TABLE t WITH NO DATA
      CREATE VIEW over_unfilled AS TABLE unfilled
      CREATE MATERIALIZED VIEW also_unfilled AS TABLE unfilled WITH NO DATA
      CREATE TABLE like_unfilled AS TABLE unfilled WITH NO DATA
      CREATE TABLE big AS SELECT id, id * 7919 % 100003 AS x FROM generate_series(1, 200000) id
      CREATE TABLE kinds AS SELECT * FROM (VALUES (0, 'number'), (1, 'word')) v (kid, kind)
      CREATE TABLE attr AS SELECT * FROM (VALUES (0, '7', '[1, 2]'::jsonb), (1, 'red', '5'), (0, '3', '[3]')) v (kid, v, j)
      """
          .lines()
          .forEach(both::setUp);
    }
  }

  private static void assertAgrees(String query) throws Exception {
    assertAgrees(query, "30s");
  }

  private static void assertAgrees(String query, String timeout) throws Exception {
    assertAgrees(query, query, timeout);
  }

  private static void assertAgrees(String query, String equivalent, String timeout)
      throws Exception {
    try (SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, "public")) {
      both.ours("SET statement_timeout = " + Sql.literal(timeout));
      Outcome expected = both.reference(equivalent);
      Outcome actual = both.ours(query);
      assertThat(actual.isSameAs(expected))
          .withFailMessage(
              () ->
                  "%s, where PostgreSQL has %s"
                      .formatted(
                          actual.describeAgainst(expected), expected.describeAgainst(actual)))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM attr WHERE kid = " + NUMBERS + " AND v::int > 5",
        "SELECT count(*) FROM attr, jsonb_array_elements(j) WHERE kid = " + NUMBERS,
        "WITH n AS MATERIALIZED (SELECT * FROM attr WHERE kid = "
            + NUMBERS
            + ") SELECT count(*) FROM n WHERE v::int > 5",
        "WITH n AS MATERIALIZED (SELECT * FROM attr JOIN kinds USING (kid) WHERE kind = 'number') SELECT count(*) FROM n, n m WHERE n.v::int > 5 AND m.v::int > 1",
        "SELECT count(*) FROM (SELECT * FROM attr WHERE kid NOT IN (SELECT kid FROM kinds WHERE kind <> 'number') OFFSET 0) n WHERE v::int > 5",
        "SELECT count(*) FROM (SELECT v FROM attr EXCEPT SELECT v FROM attr WHERE kid = 1) n WHERE v::int > 5"
      })
  void aRowThatASubqueryFiltersOutRaisesNoError(String query) throws Exception {
    assertAgrees(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE unfilled",
        "SELECT count(*) FROM unfilled",
        "TABLE over_unfilled",
        "SELECT id FROM t WHERE id NOT IN (SELECT id FROM unfilled)",
        "SELECT * FROM unfilled WHERE false LIMIT 0",
        "SELECT matviewname::text, ispopulated FROM pg_matviews",
        "SELECT relispopulated FROM pg_class WHERE relname = 'unfilled'"
      })
  void aMaterializedViewThatWasNeverFilledCannotBeRead(String query) throws Exception {
    assertAgrees(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT percentile_cont((SELECT max(id) FROM t)) WITHIN GROUP (ORDER BY id) FROM t WHERE id < 0",
        "SELECT percentile_disc(g) WITHIN GROUP (ORDER BY id) FILTER (WHERE g = 1) FROM t GROUP BY g",
        "SELECT percentile_disc(g / 2.0) WITHIN GROUP (ORDER BY id) FILTER (WHERE g = 1) FROM t GROUP BY ROLLUP (g)",
        "SELECT percentile_disc(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY id) FROM t WHERE id < 0"
      })
  void aFractionIsCheckedForAGroupWithoutRows(String query) throws Exception {
    assertAgrees(query);
  }

  /** PostgreSQL has no character for the seven codes of BIG5 that are left out. */
  @ParameterizedTest
  @CsvSource({
    "EUC_JP, a1a1, a2fe",
    "EUC_JP, 8fa2a1, 8fa2fe",
    "BIG5, a140, a2fe",
    "BIG5, c640, c7fe",
    "WIN950, f940, f9fe"
  })
  void anEncodingHasPostgresqlsCharacters(String encoding, String from, String to)
      throws Exception {
    try (Sql reference = new Sql(POSTGRES.connect())) {
      String codes =
          reference
              .rows(
                  """
                  SELECT string_agg(to_hex(code), '' ORDER BY code) FROM generate_series(x'%s'::int, x'%s'::int) code
                  WHERE decoded(code, '%s') <> chr(65533)"""
                      .formatted(from, to, encoding))
              .getFirst()
              .getFirst();
      String text = "convert_from('\\x%s', '%s')".formatted(codes, encoding);
      // A character may have two codes, so only the way back is compared.
      assertAgrees(
          "SELECT %s, convert_from(convert_to(%1$s, '%2$s'), '%2$s')".formatted(text, encoding));
    }
  }

  @Test
  void eucJpHasPostgresqlsWaveDash() throws Exception {
    assertAgrees("SELECT ascii(convert_from('\\xa1c1', 'EUC_JP'))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kinds JOIN t ON id = kid WHERE kind = 'tin' AND",
        "kinds JOIN t ON id = kid + 9 WHERE",
        "(SELECT g FROM t GROUP BY g HAVING count(*) > 9) crowded WHERE",
        "t WHERE id IN (SELECT kid + 9 FROM kinds) AND"
      })
  @KnownBug(value = "F14", failure = "invalid input syntax for type integer")
  void anInSubqueryThatNoRowOfAJoinReachesRaisesNoError(String rows) throws Exception {
    try (SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, "public")) {
      assertThat(
              both.ours("SELECT count(*) FROM " + rows + " g IN (SELECT v::int FROM attr)")
                  .message())
          .isEmpty();
    }
  }

  @Test
  @KnownBug(value = "F14", failure = "invalid input syntax for type integer")
  void anInSubqueryInsideOneThatHasNoRowRaisesNoError() throws Exception {
    try (SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, "public")) {
      assertThat(
              both.ours(
                      "SELECT (SELECT (SELECT max(v::int) FROM attr WHERE attr.kid = o.kid) FROM t WHERE t.id = -o.kid) FROM kinds o")
                  .message())
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT kid, (SELECT max(g::text::int) FROM t) n FROM attr JOIN big ON id = v::int",
        "SELECT kid, 0 n FROM attr JOIN big ON id = v::int WHERE kid + 1 IN (SELECT g::text::int FROM t)",
        "SELECT kid, (SELECT max(g::text::int) FROM t) n FROM attr GROUP BY kid HAVING sum(v::int) > 0"
      })
  void aViewWithASubqueryComputesNothingForRowsThatItsReaderDrops(String view) throws Exception {
    assertAgrees("SELECT count(n) FROM (" + view + ") v WHERE kid = 0");
  }

  @Test
  void aViewWithASubqueryJoinsOnlyTheRowsThatItsReaderKeeps() throws Exception {
    assertAgrees(
        """
        SELECT count(n) FROM (
          SELECT a.id, (SELECT max(g::text::int) FROM t) n
          FROM big a JOIN big b ON a.x::text LIKE b.x::text || 'x%') v
        WHERE id = 2""",
        "20s");
  }

  @Test
  void aRowThatAJoinKeepsStillRaisesItsError() throws Exception {
    assertAgrees("SELECT count(*) FROM attr JOIN kinds USING (kid) WHERE v::int > 5");
  }

  @Test
  void anIntervalLiteralTakesAPrecision() throws Exception {
    assertAgrees("SELECT interval '7' second(1), interval '7.26' second(1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (WITH RECURSIVE r (n) AS (SELECT t.id UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n % 4 = 0 LIMIT 1) FROM t",
        "SELECT * FROM t, LATERAL (WITH RECURSIVE r (n) AS (SELECT t.id UNION SELECT n + 1 FROM r) SELECT 2 * n FROM r WHERE n NOT IN (SELECT g FROM t) LIMIT 1) x",
        "SELECT id FROM t WHERE EXISTS (WITH RECURSIVE r (n) AS (SELECT t.id UNION ALL SELECT n + 1 FROM r) SELECT FROM r WHERE n % 7 = 0)",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, row_number() OVER () FROM r LIMIT 3"
      })
  void aLimitStopsAnEndlessRecursion(String query) throws Exception {
    assertAgrees(query, "4s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LIMIT 2", "WHERE n % 3 = 0 LIMIT 2 OFFSET 1"})
  void aLimitOfSeveralRowsStopsAnEndlessRecursionInASubquery(String rest) throws Exception {
    assertAgrees(
        "SELECT * FROM t, LATERAL (WITH RECURSIVE r (n) AS (SELECT t.id UNION ALL SELECT n + 1 FROM r) SELECT n FROM r "
            + rest
            + ") x",
        "3s");
  }

  /** Each list counts from an outer value or from 1. Its reader wants nothing past 300. */
  static Stream<Arguments> readersOfEndlessLists() {
    List<String> lists =
        List.of(
            "WITH RECURSIVE r (n) AS (SELECT %s UNION SELECT n + 1 FROM r) TABLE r",
            "WITH RECURSIVE r (n) AS (SELECT %s UNION ALL SELECT n + 1 FROM r) TABLE r",
            "SELECT * FROM generate_series(%s, 2000000000)");
    List<String> readers =
        List.of(
            "SELECT * FROM t, LATERAL (SELECT n + g FROM @ LIMIT 2) x",
            "SELECT * FROM t LEFT JOIN LATERAL (SELECT n FROM @ WHERE n % (g + 1) = 0 LIMIT 3 OFFSET 2) x ON n > 11",
            "SELECT * FROM t, LATERAL (SELECT n FROM @ WHERE n % 3 = 0 LIMIT t.id - 1 OFFSET t.g) x",
            "SELECT * FROM t, LATERAL (SELECT n FROM @ LIMIT (SELECT max(id) FROM t)) x",
            "SELECT * FROM t, LATERAL (SELECT n FROM @ LIMIT 2 - t.id) x",
            "SELECT id, (SELECT n FROM @ WHERE n > g AND n NOT IN (SELECT id FROM big WHERE id < 9) LIMIT 1) FROM t",
            "SELECT id, ARRAY(SELECT n FROM @ WHERE NOT EXISTS (SELECT FROM t u WHERE u.id * t.g = n) LIMIT 4) FROM t",
            "SELECT id FROM t WHERE EXISTS (SELECT FROM @ WHERE n = 7 * id)",
            "SELECT id, id = 2 OR NOT EXISTS (SELECT FROM @ JOIN kinds ON n = kid + 9 * id) FROM t",
            "SELECT id, (SELECT sum(n) FROM kinds, LATERAL (SELECT n FROM @ WHERE n > kid * id LIMIT 2) x) FROM t",
            "SELECT * FROM t, LATERAL (SELECT 1 / (n - 2 * id) FROM @ LIMIT 3) x");
    return Lists.cartesianProduct(readers, lists, List.of("t.id", "1")).stream()
        .map(parts -> Arguments.of(parts.toArray()));
  }

  @ParameterizedTest
  @MethodSource("readersOfEndlessLists")
  void aSubqueryReadsOnlyWhatItWantsOfAnEndlessList(String reader, String list, String first)
      throws Exception {
    assertAgrees(
        reader.replace("@", "(" + list.formatted(first) + ") list (n)"),
        // The OR keeps PostgreSQL from hashing the list, which would lose its order.
        reader
            .replace("@ WHERE NOT", "@ WHERE n IS NULL OR NOT")
            .replace("@", "generate_series(" + first + ", 300) n"),
        "30s");
  }

  @Test
  @KnownBug(value = "Q3", failure = "due to statement timeout")
  void aLimitStopsAWalkOfACycleThatCountsItsSteps() throws Exception {
    assertAgrees(
        "SELECT * FROM t, LATERAL (WITH RECURSIVE r (n) AS (SELECT t.id UNION SELECT n + 1 FROM r JOIN kinds ON kid = n % 2) SELECT n FROM r LIMIT 2) x",
        "3s");
  }

  @Test
  void aSubqueryWithNoEqualityStopsAtItsFirstMatch() throws Exception {
    assertAgrees(
        "SELECT count(*) FROM big a WHERE EXISTS (SELECT FROM big b WHERE b.x <> a.x AND b.id <> a.id)",
        "6s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b.id <> a.id LIMIT 3",
        "b.id <> a.id LIMIT 2 OFFSET 7",
        "b.x > a.x % 50 AND b.id <> a.id LIMIT 1",
        "b.id <> a.id AND 1 / (b.id - a.id) = 0 LIMIT 2",
        "b.id < 30 AND b.id * 9000 > a.id LIMIT 5"
      })
  void aSubqueryWithNoEqualityStopsAtAnyCount(String rest) throws Exception {
    assertAgrees(
        "SELECT count(*), count(n), sum(id) FROM big a LEFT JOIN LATERAL (SELECT b.id + a.x AS n FROM big b WHERE %s) s ON true"
            .formatted(rest),
        "60s");
  }

  /** No row has a partner. PostgreSQL would try every pair. */
  @Test
  void aSortedSubqueryUnderALimitRunsOnceForEachOuterValue() throws Exception {
    assertAgrees(
        "SELECT count(*) FROM (SELECT a.id FROM (SELECT id, id % 10 AS day FROM big) a, LATERAL (SELECT id FROM big b WHERE b.id < -a.day ORDER BY id DESC LIMIT 1) p LIMIT 10) s",
        "SELECT 0::bigint AS count", "30s");
  }

  @Test
  void aSubqueryWithNoEqualityStopsAtItsLimit() throws Exception {
    String query = "SELECT count((SELECT b.id FROM big b WHERE b.x <> a.x LIMIT 1)) FROM big a";
    assertAgrees(query, "10s");

    try (Sql sql = CLUSTER.connect()) {
      String plan = sql.rows("EXPLAIN ANALYZE " + query).toString();
      assertThat(ACTUAL_ROWS.matcher(plan).results().map(rows -> Long.parseLong(rows.group(1))))
          .as("the rows of each step, where all pairs are 20 billion")
          .isNotEmpty()
          .allMatch(rows -> rows <= 1_000_000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b.id <> a.id LIMIT a.id % 3",
        "b.id <> a.id LIMIT 2 OFFSET a.x % 4",
        "b.id <> a.id LIMIT CASE WHEN a.id > 1 THEN 1 END",
        "b.id <> a.id UNION ALL SELECT x FROM big b WHERE b.x <> a.x LIMIT 3"
      })
  void soItDoesAtAComputedCountOrOverAUnion(String rest) throws Exception {
    aSubqueryWithNoEqualityStopsAtAnyCount(rest);
  }

  @ParameterizedTest
  @ValueSource(strings = {" INTERSECT ", " EXCEPT ALL "})
  void setOperationsMayBeNestedUpToTheLimit(String operator) throws Exception {
    assertAgrees(String.join(operator, Collections.nCopies(190, "SELECT id FROM t")));
  }

  @Test
  void aKeyThatAddsASubqueryToAnOuterColumnIsHashed() throws Exception {
    assertAgrees(
        "SELECT count(*) FROM big a WHERE EXISTS (SELECT FROM big b WHERE b.id = a.id + (SELECT max(id) FROM t))",
        "3s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE NOT EXISTS (SELECT FROM big b WHERE b.id = a.x + (SELECT g FROM t WHERE t.id = a.id % 7))",
        ", LATERAL (SELECT x FROM big b WHERE b.id = a.id + (SELECT max(id) FROM t) AND b.x < a.x) c"
      })
  void otherKeysWithASubqueryAreHashed(String rest) throws Exception {
    assertAgrees("SELECT count(*) FROM big a " + rest, "20s");
  }

  @Test
  void thatSubqueryFailsOnlyIfARowReachesIt() throws Exception {
    String query =
        "SELECT count(*) FROM big a WHERE EXISTS (SELECT FROM big b WHERE b.x < %d AND b.id = a.id + (SELECT id FROM t))";
    assertAgrees(query.formatted(0));
    assertAgrees(query.formatted(9));
    assertAgrees(
        "SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE (SELECT count(*) FROM t WHERE g = a.id) < 2 AND b.id = (SELECT id FROM t WHERE g = a.id))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(g) FROM t WHERE %s HAVING kid = 0",
        "SELECT g FROM (SELECT g FROM t WHERE %s ORDER BY g LIMIT 1) least WHERE kid = 0"
      })
  void aConditionHigherInTheSubqueryProtectsItsKey(String subquery) throws Exception {
    assertAgrees(
        "SELECT (" + subquery.formatted("id = v::int - (SELECT max(g) FROM t)") + ") FROM attr");
  }

  @Test
  void aLongRunOfAndsIsOneLevelDeep() throws Exception {
    assertAgrees(
        IntStream.range(3, 20_000)
            .mapToObj(id -> "id <> " + id)
            .collect(joining(" AND ", "SELECT count(*) FROM big WHERE id < 20005 AND ", "")));
  }

  @Test
  void equalArgumentsLeaveAJoinItsKey() throws Exception {
    try (SideBySide both = SideBySide.connect(CLUSTER, POSTGRES, "public")) {
      both.setUp(
          "CREATE FUNCTION ids(a int, z int) RETURNS bigint RETURN (SELECT count(*) FROM t WHERE id BETWEEN a AND z)");
    }
    String query =
        "SELECT count(*) FROM (SELECT id, id % 7 AS k FROM big) a WHERE EXISTS (SELECT FROM big c WHERE c.id = a.id + ids(a.k, a.k))";
    try (Sql sql = CLUSTER.connect()) {
      sql.run("SET statement_timeout = '30s'");
      assertThat(sql.number(query)).isEqualTo(199_999);
    }
  }
}
