package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A negative count with no rows to limit fails a query as in PostgreSQL, or gives no rows. */
class NegativeCountsTest {
  private static final String OUTER = "(SELECT id, id % 4 - 1 AS n FROM lefts) c";
  private static final String NO_ROWS_IF_NEGATIVE =
      "SELECT r.id FROM rights r WHERE r.k > c.id AND r.id < 40 * (c.id % 4) ORDER BY 1";

  /** Each has a place for the outer rows with their joins, the subquery, and a condition. */
  private static final List<String> USES =
      List.of(
          "SELECT c.id, s.id FROM %s, LATERAL (%s) s WHERE %s",
          "SELECT c.id, s.id FROM %s, LATERAL (%s) s WHERE %s AND s.id > 3 AND s.id <> c.id",
          "SELECT c.id, s.id FROM %s, LATERAL (%s) s, rights o WHERE o.id = c.id AND %s",
          "SELECT c.id, s.id FROM %1$s JOIN LATERAL (%2$s) s ON %3$s AND s.id > c.id",
          "SELECT c.id, s.id FROM %s LEFT JOIN LATERAL (%s) s ON s.id > c.id WHERE %s",
          "SELECT c.id, s.id, o.id FROM %s CROSS JOIN LATERAL (%s) s LEFT JOIN lefts o ON o.k = c.id WHERE %s",
          "SELECT count(*) FROM %s, LATERAL (%s) s WHERE s.id > 3 AND %s LIMIT 1",
          "SELECT c.id FROM %1$s WHERE %3$s AND c.id + 1 IN (%2$s)",
          "SELECT c.id FROM %1$s WHERE %3$s AND (SELECT max(id) FROM (%2$s) s) > 3",
          "SELECT c.id, CASE WHEN %3$s THEN ARRAY(%2$s) END FROM %1$s");

  private static final String ASKS = "ai_filter('row ' || c.id, 'Is it?')";

  private static final List<String> LEAVE_NEGATIVES =
      List.of("c.id > 2", "c.id IN (SELECT id * 2 FROM rights)", ASKS);
  private static final List<String> LEAVE_NONE =
      List.of(
          "c.n >= 0", "c.id IN (SELECT id * 2 + 1 FROM rights)", ASKS + " = (c.n >= 0 OR NULL)");

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private static final Postgres POSTGRES = Postgres.start();
  @AutoClose private static Sql ours;
  @AutoClose private static Sql reference;

  @BeforeAll
  static void createTables() throws Exception {
    ours = ComparedSessions.ours(CLUSTER, "stacked-tables.sql");
    reference = ComparedSessions.reference(POSTGRES, "stacked-tables.sql");
    reference.run("SET jit = off; ANALYZE");
  }

  private static Stream<String> queries(List<String> conditions) {
    Iterator<String> counts = Iterators.cycle("# LIMIT n", "# OFFSET n");
    return USES.stream()
        .flatMap(use -> conditions.stream().map(test -> use.formatted("@", counts.next(), test)));
  }

  /** All but the first, whose condition goes below the subquery. */
  static Stream<String> needed() {
    return queries(LEAVE_NEGATIVES).skip(1);
  }

  static Stream<String> spared() {
    return queries(LEAVE_NONE);
  }

  @Test
  void aCountFailsBehindAPlainConditionOnItsOuterRow() {
    String query = spelledOut(queries(LEAVE_NEGATIVES).findFirst().orElseThrow());

    assertThat(outcome(reference, query)).isInstanceOf(String.class);
    assertEndsAsInPostgres(query);
  }

  @ParameterizedTest
  @MethodSource("needed")
  @ValueSource(
      strings = {
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s LIMIT 1000",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s, rights o WHERE o.id = s.id",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s ORDER BY 1 LIMIT 3",
        "SELECT s.id FROM @, LATERAL (SELECT * FROM (# LIMIT n) l WHERE n < 1) s",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s, LATERAL (SELECT FROM rights LIMIT n + 2) t"
      })
  void aCountOfNoRowsFailsOrGivesNoRows(String shape) {
    String query = spelledOut(shape);

    assertThat(outcome(reference, query)).isInstanceOf(String.class);
    assertThat(outcome(ours, query))
        .as(query)
        .isIn(outcome(reference, query), outcome(reference, harmless(query)));
  }

  /** Whether PostgreSQL fails depends on its plan, so it gets a count that does no harm. */
  @ParameterizedTest
  @MethodSource("spared")
  @ValueSource(
      strings = {
        "SELECT s.id FROM @, LATERAL (SELECT * FROM (# LIMIT n) l WHERE n > 0) s",
        "SELECT s.id FROM @, LATERAL (SELECT * FROM (# LIMIT n) l LIMIT 0) s",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s WHERE s.id = c.id AND s.id = 5",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s, rights o WHERE o.id = s.id AND o.id < 0",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s WHERE (n = 1 AND s.id > 1) OR (n = 2 AND s.id > 2)",
        "SELECT c.id FROM @, LATERAL (# LIMIT n) s ORDER BY 1 LIMIT 1",
        "SELECT s.id FROM @, LATERAL (# LIMIT n) s WHERE n > 0 ORDER BY 1 LIMIT 3",
        "SELECT s.id FROM @ JOIN LATERAL (SELECT id FROM rights ORDER BY 1 LIMIT n) s ON n > 0 WHERE s.id + c.id > 3",
        "SELECT s.id FROM @ LEFT JOIN LATERAL (SELECT id FROM rights WHERE k < c.id ORDER BY 1 LIMIT n) s ON n > 0 WHERE s.id + c.id > 3",
        "SELECT s.id FROM @ JOIN LATERAL (SELECT id FROM rights WHERE k = c.id ORDER BY 1 LIMIT n) s ON n > 0",
        "SELECT c.id FROM @ WHERE n < 0 OR EXISTS (# LIMIT n)",
        "SELECT id FROM (SELECT *, ARRAY(# LIMIT n) AS a FROM @) d WHERE n < 0 OR a <> '{}'",
        "SELECT max(a) FILTER (WHERE n > 0) FROM (SELECT *, ARRAY(# LIMIT n) AS a FROM @) d JOIN rights USING (id)",
        "SELECT count(*) FROM (SELECT id, ARRAY(# LIMIT n) FROM @) d JOIN rights USING (id)",
        "SELECT s.id, t.id FROM @, LATERAL (# LIMIT n + 1) s, LATERAL (# LIMIT n + 2) t WHERE t.id > s.id"
      })
  void aCountDoesNoHarmIfItsSubqueryCanBeSpared(String shape) {
    String query = spelledOut(shape);

    assertThat(outcome(ours, query)).as(query).isEqualTo(outcome(reference, harmless(query)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM @ WHERE (SELECT false)",
        "SELECT * FROM (SELECT 1 AS kind, id FROM @ UNION ALL SELECT 2, 2) u WHERE kind = 2",
        "SELECT * FROM @ LIMIT 0",
        "SELECT 1 UNION ALL SELECT id FROM @ LIMIT 1",
        "SELECT * FROM (SELECT id FROM lefts WHERE id < 0) l LEFT JOIN @ USING (id)"
      })
  void aCountThatIsLookedUpFailsIfItsRowsAreNeeded(String query) {
    assertEndsAsInPostgres(
        query.replace("@", "(SELECT id FROM rights WHERE id < 0 LIMIT (SELECT -1)) s"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM @ WHERE id > 3",
        "SELECT * FROM @ WHERE ai_filter('row ' || id, 'Is it?')",
        "SELECT * FROM @ ORDER BY id LIMIT 5",
        "SELECT * FROM @ LEFT JOIN lefts USING (id)"
      })
  void soDoesOneThatIsLookedUp(String shape) {
    String query = shape.replace("@", "(SELECT id FROM rights WHERE id < 0 LIMIT (SELECT -1)) s");

    assertThat(outcome(ours, query)).as(query).isIn("2201W", HashMultiset.create());
    assertThat(outcome(ours, query.replace("id < 0", "id > 0"))).as(query).isEqualTo("2201W");
  }

  @Test
  @KnownBug(value = "Z4365", failure = "but was: \"2201W\"")
  void norIfItsOnLeavesTheRowOutByAnotherColumn() {
    aCountDoesNoHarmIfItsSubqueryCanBeSpared(
        "SELECT s.id FROM (VALUES (1, 2), (2, -1), (3, 1)) c (id, n) JOIN LATERAL (SELECT id FROM rights ORDER BY 1 LIMIT n) s ON c.id <> 2 WHERE s.id > c.id");
  }

  /** A plain condition rejects every row, so there is nothing to ask. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT c.id FROM @ JOIN LATERAL (SELECT max(id) AS id FROM (# LIMIT n + 1) l) s ON ? WHERE s.id > 99",
        "SELECT c.id FROM @ JOIN LATERAL (# LIMIT n + 1) s ON ? WHERE s.id > 99",
        "SELECT c.id FROM @ LEFT JOIN LATERAL (# LIMIT n + 1) s ON ? WHERE s.id > 99",
        "SELECT c.id FROM @ JOIN LATERAL (# LIMIT n + 1) s ON ai_filter('row ' || s.id, 'Is it?') WHERE s.id > 99"
      })
  void aCountCostsNoCall(String shape) throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run("SET model_cache = 'off'");
      long before = CLUSTER.gateway().stats().rows;

      assertThat(sql.rows(spelledOut(shape.replace(" ON ?", " ON " + ASKS)))).isEmpty();
      assertThat(CLUSTER.gateway().stats().rows).isEqualTo(before);
    }
  }

  private static String harmless(String query) {
    return query.replaceAll("(LIMIT|OFFSET) n\\)", "$1 greatest(n, 0))");
  }

  private static String spelledOut(String shape) {
    return shape.replace("@", OUTER).replace("#", NO_ROWS_IF_NEGATIVE);
  }

  private static void assertEndsAsInPostgres(String query) {
    assertThat(outcome(ours, query)).as(query).isEqualTo(outcome(reference, query));
  }

  private static Object outcome(Sql sql, String query) {
    try {
      return HashMultiset.create(sql.rows(query));
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s in %s", e, query).startsWith("2201");
      return e.getSQLState();
    }
  }
}
