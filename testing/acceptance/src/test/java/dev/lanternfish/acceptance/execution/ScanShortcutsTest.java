package dev.lanternfish.acceptance.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A scan that goes by bounds gives what reading every row gives. The view {@code plain} hides the
 * table's columns behind expressions.
 */
class ScanShortcutsTest {
  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(1).withModels(3000);

  @AutoClose private static Sql sql;

  @BeforeAll
  static void load() throws Exception {
    sql = cluster.connect();
    sql.run(
        """
        CREATE TABLE t WITH (partitioning = 'part', auto_optimize = 'off') AS
        SELECT i AS id, i / 200 AS part,
          CASE WHEN i / 200 % 7 > 0 AND i % 11 > 0 THEN (i / 200 * 37 % 50 * 100 - i * 7919 % 150)::int END AS n,
          CASE i WHEN 777 THEN date 'infinity' WHEN 9000 THEN NULL ELSE date '1969-01-01' + i / 9 END AS day,
          timestamptz '2020-01-01 00:00+00' - i * interval '7 hours' AS at,
          ARRAY[sin(i), cos(i * 3)]::real[] AS v
        FROM generate_series(1, 22000) i""");
    sql.run(
        "CREATE VIEW plain AS SELECT id + 0 AS id, n + 0 AS n, day + 0 AS day, at + interval '0' AS at FROM t WHERE id % 1 = 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), count(n), min(n), max(n), min(day), max(day), min(at), max(at) FROM %s",
        "SELECT count(*), min(n), max(day), max(at) FROM %s WHERE mod(id, 13) = 5",
        "SELECT min(n), count(n), max(id), sum(id), min(day) FILTER (WHERE id > 20000) FROM %s",
        "SELECT count(*), min(id) FROM %s WHERE mod(id, 3) = 0",
        "SELECT id, n FROM %s ORDER BY n, id DESC LIMIT 30",
        "SELECT id, n FROM %s ORDER BY n DESC, id DESC LIMIT 30",
        "SELECT id, n FROM %s WHERE mod(id, 5) = 1 ORDER BY n DESC NULLS LAST, id LIMIT 7 OFFSET 50",
        "SELECT id FROM %s ORDER BY day DESC, id LIMIT 12",
        "SELECT id FROM (SELECT id FROM %s ORDER BY n FETCH FIRST 3 ROWS WITH TIES) tied ORDER BY id"
      })
  void boundsChangeNoResult(String query) throws Exception {
    assertThat(sql.rows(query.formatted("t"))).isEqualTo(sql.rows(query.formatted("plain")));
  }

  @Test
  void totalsFollowATransactionsOwnRowsMarksAndColumns() throws Exception {
    sql.run("BEGIN");
    try {
      sql.run(
          "INSERT INTO t (id, part, n) SELECT -i, -1, 100000 + i FROM generate_series(1, 15) i");
      boundsChangeNoResult("SELECT count(*), max(n) FROM %s");
      sql.run("ALTER TABLE t ADD COLUMN extra bigint");
      assertThat(sql.rows("SELECT count(extra), max(extra) FROM t"))
          .containsExactly(Arrays.asList("0", null));
      sql.run("DELETE FROM t WHERE id = -15");
      boundsChangeNoResult("SELECT count(*), max(n) FROM %s");
    } finally {
      sql.run("ROLLBACK");
    }
  }

  @Test
  void totalsAndATopKDoNotReadEveryRow() throws Exception {
    assertThat(scannedRows("SELECT count(*) FROM plain")).isEqualTo(22_000);
    assertThat(scannedRows("SELECT count(*), count(n), max(day), min(at) FROM t")).isZero();
    assertThat(scannedRows("SELECT id FROM t ORDER BY n LIMIT 1")).isBetween(1L, 21_000L);
  }

  @Test
  void theExtremesOfManyColumnsAreFoundTogether() throws Exception {
    sql.run(
        "CREATE TABLE wide WITH (partitioning = 'part') AS SELECT i / 10 AS part, %s FROM generate_series(1, 600) i"
            .formatted(forManyColumns("i + # AS c#")));

    assertThat(sql.rows("SELECT %s FROM wide".formatted(forManyColumns("max(c#)"))))
        .isEqualTo(sql.rows("SELECT " + forManyColumns("600 + #")));
  }

  private static String forManyColumns(String item) {
    return IntStream.range(0, 40).mapToObj(n -> item.replace("#", "" + n)).collect(joining(", "));
  }

  private static long scannedRows(String query) throws Exception {
    return Pattern.compile("Scan t [^\\]]*actual rows (\\d+)")
        .matcher(sql.rows("EXPLAIN ANALYZE " + query).toString())
        .results()
        .mapToLong(found -> Long.parseLong(found.group(1)))
        .sum();
  }

  @Test
  void theFieldsOfADayAreThoseOfEachOfItsMoments() throws Exception {
    assertThat(
            sql.number(
                """
        SELECT count(*) FROM generate_series(timestamp '1969-12-20', '1970-01-10', '10 minutes') m
        WHERE extract(day FROM m) <> to_char(m, 'DD')::int"""))
        .isZero();
  }

  @Test
  void aSearchTextIsEmbeddedApartFromTheRows() throws Exception {
    String search =
        "SELECT id FROM t ORDER BY v <=> trim_array(%1$s, cardinality(%1$s) - 2), id LIMIT 5";

    assertThat(sql.rows("EXPLAIN " + search.formatted("ai_embed('refund')")).toString())
        .contains("Join");
    assertThat(sql.rows(search.formatted("ai_embed('refund')")))
        .hasSize(5)
        .isEqualTo(sql.rows(search.formatted("(SELECT ai_embed('refund'))")));
  }
}
