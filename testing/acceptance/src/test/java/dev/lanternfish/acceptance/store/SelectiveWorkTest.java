package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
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
    long filtered = scannedRows(query.formatted("WHERE id IN (7, 399999)"));

    assertThat(sql.rows(query.formatted(join)))
        .containsExactly(List.of("7", "7"), List.of("399999", "999"));
    assertThat(scannedRows(query.formatted(join))).isEqualTo(filtered).isBetween(2L, 300_000L);
  }

  @Test
  void manyKeysPruneByTheirRange() throws SQLException {
    String query = "SELECT count(*) FROM big JOIN generate_series(199000, 201000) n ON n = id";

    assertThat(sql.number(query)).isEqualTo(2_001);
    assertThat(scannedRows(query)).isBetween(2_001L, 300_000L);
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
