package dev.lanternfish.acceptance.store;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work on a few rows of a large table reads and writes little of it. */
class SelectiveWorkTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private static Sql sql;

  @BeforeAll
  static void load() throws Exception {
    cluster = TestCluster.start(2, 1);
    sql = cluster.connect();
    sql.run(
        """
        CREATE TABLE big WITH (partitioning = 'truncate(id, 200000)') AS
          SELECT id, 'k' || lpad(id::text, 7, '0') AS code, nullif(id % 1000, 0) AS part
          FROM generate_series(1, 600000) id;
        CREATE TABLE few (id bigint, code text);
        INSERT INTO few VALUES (7, 'k0000007'), (7, 'k0000007'), (399999, 'k0399999'), (NULL, NULL)""");
  }

  private static long scannedRows(String query) throws SQLException {
    return Pattern.compile("Scan big .*?actual rows (\\d+)")
        .matcher(sql.rows("EXPLAIN ANALYZE " + query).toString())
        .results()
        .mapToLong(scan -> Long.parseLong(scan.group(1)))
        .sum();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN few USING (id)",
        "JOIN few USING (code)",
        "JOIN few USING (id, code)",
        "WHERE id IN (SELECT id FROM few)",
        "JOIN (VALUES (7), (399999)) v (id) USING (id)"
      })
  void aJoinToAFewKeysReadsAsLittleAsAFilterOnThem(String join) throws SQLException {
    String query = "SELECT DISTINCT big.id, part FROM big %s ORDER BY 1";
    String keys =
        join.endsWith("(code)") ? "code IN ('k0000007', 'k0399999')" : "id IN (7, 399999)";
    long filtered = scannedRows(query.formatted("WHERE " + keys));

    assertThat(sql.rows(query.formatted(join)))
        .containsExactly(List.of("7", "7"), List.of("399999", "999"));
    assertThat(scannedRows(query.formatted(join))).isEqualTo(filtered).isBetween(2L, 300_000L);
  }

  @Test
  void theKeysOfAHeldSideThatCannotBeBroadcastAreSentAhead() throws SQLException {
    String query =
        """
        SELECT count(*), count(b.id) FROM (SELECT id - 10 AS id FROM big WHERE id <= 30000) a
        LEFT JOIN big b USING (id)""";

    assertThat(sql.rows(query)).containsExactly(List.of("30000", "29990"));
    assertThat(scannedRows(query)).isBetween(60_000L, 400_000L);
  }

  @Test
  void manyKeysPruneByTheirRange() throws SQLException {
    String query = "SELECT count(*) FROM big JOIN generate_series(199000, 201000) n ON n = id";

    assertThat(sql.number(query)).isEqualTo(2_001);
    assertThat(scannedRows(query))
        .isEqualTo(scannedRows("SELECT count(*) FROM big WHERE id BETWEEN 199000 AND 201000"))
        .isBetween(2_001L, 400_000L);
  }

  private static void createWide(String name) throws SQLException {
    sql.run(
        """
        CREATE TABLE %s WITH (partitioning = 'truncate(id, 20000)') AS
          SELECT id, 0 AS n, md5(id::text) || md5((-id)::text) || md5(id || 'a') || md5(id || 'b') AS pad
          FROM generate_series(0, 59999) id"""
            .formatted(name));
  }

  /** Other tables may appear at any time, but they are small. */
  private static List<Path> largeTables() throws IOException {
    return MoreFiles.listFiles(cluster.dir().resolve("store/tables")).stream()
        .filter(folder -> storedBytes(folder) > 2_000_000)
        .toList();
  }

  private static long storedBytes(Path folder) {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(folder))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  @Test
  void aFewChangedRowsAreMarkedUntilTheTableIsVacuumed() throws Exception {
    List<Path> others = largeTables();
    createWide("marked");
    Path folder = largeTables().stream().filter(not(others::contains)).findAny().orElseThrow();
    long before = storedBytes(folder);

    sql.run("UPDATE marked SET n = 1 WHERE id IN (5, 25000, 45000)");
    sql.run("DELETE FROM marked WHERE id IN (6, 25001, 45001)");

    assertThat(storedBytes(folder) - before).isLessThan(200_000);
    String totals = "SELECT count(*), sum(n) FROM marked";
    assertThat(sql.rows(totals)).containsExactly(List.of("59997", "3"));
    String erased = sql.rows("SELECT md5('25001')").getFirst().getFirst();
    assertThat(storedRowsWith(erased, folder)).isPositive();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              sql.run("VACUUM marked RETAIN '0 hours'");
              assertThat(storedRowsWith(erased, folder)).isZero();
            });
    assertThat(sql.rows(totals)).containsExactly(List.of("59997", "3"));
  }

  /** It names each file, since a pattern over a table's data is refused. */
  private long storedRowsWith(String pad, Path table) throws Exception {
    long rows = 0;
    try (var files = Files.newDirectoryStream(table.resolve("data"), "[!._]*.parquet")) {
      for (Path file : files) {
        rows +=
            (long)
                sql.number(
                    "SELECT count(*) FROM read_parquet(%s, optional_columns => 'pad') WHERE pad LIKE '%s%%'"
                        .formatted(Sql.literal(file), pad));
      }
    }
    return rows;
  }

  /** Small changes mark rows and large ones rewrite files, and many statements do both. */
  @Test
  void randomChangesLeaveTheRowsThatAMapHas() throws SQLException {
    createWide("t");
    sql.run("CREATE MATERIALIZED VIEW copied AS SELECT id, n FROM t");
    Map<Integer, Integer> model = new HashMap<>();
    IntStream.range(0, 60_000).forEach(id -> model.put(id, 0));
    Random random = new Random(1);
    for (int step = 1; step <= 20; step++) {
      int from = random.nextInt(60_000);
      Set<Integer> ids = new TreeSet<>();
      // Some are drawn again and again, and some are in no row.
      random.ints(6, 0, 61).forEach(id -> ids.add(id * 1_000));
      random.ints(6, 0, 61_000).forEach(ids::add);
      IntStream.range(from, from + (step % 7 == 0 ? 2_500 : 0)).forEach(ids::add);
      String change = change(random.nextInt(4), ids, step, model);

      switch (step % 6) {
        case 1 -> sql.run("SUBMIT JOB j%d AS %s".formatted(step, change));
        case 2 -> sql.run("BEGIN; DELETE FROM t WHERE id % 9000 = 1; ROLLBACK; " + change);
        case 3 -> sql.run(change + (step == 15 ? "; OPTIMIZE t" : ""));
        default -> sql.run(change);
      }
      if (step % 6 == 1) {
        sql.run("WAIT FOR JOB j" + step);
      }

      assertHolds("t", model, change);
      if (step % 10 == 0) {
        sql.run("REFRESH MATERIALIZED VIEW copied");
        assertHolds("copied", model, change);
      }
    }
    sql.run("DROP MATERIALIZED VIEW copied; ALTER TABLE t ALTER n TYPE bigint");
    assertHolds("t", model, "a new type");
  }

  /** Makes a change in the model, and returns it as SQL. */
  private static String change(int kind, Set<Integer> ids, int n, Map<Integer, Integer> model) {
    String list = Joiner.on(", ").join(ids);
    switch (kind) {
      case 0 -> {
        model.keySet().removeAll(ids);
        return "DELETE FROM t WHERE id IN (%s)".formatted(list);
      }
      case 1 -> {
        ids.forEach(
            id ->
                model.compute(
                    id,
                    (_, old) ->
                        old == null ? (Integer) n : id % 2 == 0 ? null : (Integer) (old + n)));
        return """
            MERGE INTO t USING unnest(ARRAY[%1$s]) s (id) ON t.id = s.id
            WHEN MATCHED AND t.id %% 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET n = n + %2$d
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, %2$d, '')"""
            .formatted(list, n);
      }
      default -> {
        ids.forEach(id -> model.computeIfPresent(id, (_, old) -> old + n));
        return "UPDATE t SET n = n + %d WHERE id IN (%s)".formatted(n, list);
      }
    }
  }

  private static void assertHolds(String table, Map<Integer, Integer> model, String after)
      throws SQLException {
    long sum =
        model.entrySet().stream()
            .mapToLong(row -> (row.getKey() + 1L) * (row.getValue() + 1))
            .sum();
    assertThat(sql.rows("SELECT count(*), sum((id + 1) * (n + 1)) FROM " + table))
        .as(after)
        .containsExactly(List.of(Integer.toString(model.size()), Long.toString(sum)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LEFT JOIN few USING (id)                                               | 600001
          RIGHT JOIN few USING (id)                                              | 4
          FULL JOIN few USING (id)                                               | 600002
          WHERE NOT EXISTS (SELECT FROM few WHERE few.id = big.id)               | 599998
          JOIN few ON few.id IS NOT DISTINCT FROM part                           | 1800
          JOIN few ON few.id = part                                              | 1200
          JOIN few ON few.id = big.id + 1                                        | 3
          JOIN few ON few.id = big.id AND few.id > 1000000                       | 0
          LEFT JOIN few a ON a.id = part JOIN few b ON b.id = coalesce(a.id, 7)  | 1201200
          JOIN (VALUES (7), (5000000000)) v (id) USING (id)                      | 1
          """)
  void noRowThatAJoinKeepsIsSkipped(String join, long rows) throws SQLException {
    assertThat(sql.number("SELECT count(*) FROM big " + join)).isEqualTo(rows);
  }
}
