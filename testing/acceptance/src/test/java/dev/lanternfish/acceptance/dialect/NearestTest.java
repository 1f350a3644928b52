package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every spelling of a similarity join gives the rows that trying all pairs gives. */
class NearestTest {
  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(3000);

  /**
   * Crowds of vectors that floats cannot tell apart, exact ties, and vectors that have no
   * direction.
   */
  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          """
    CREATE TABLE many AS SELECT i AS id, 'text ' || i % 60 AS body,
      array_agg((sin(i % 37 * j) * (1 + i % 3) + cos(i * j) * (i % 5) * 1e-6)::real ORDER BY j) AS v
    FROM generate_series(1, 10100) i, generate_series(1, 19) j GROUP BY i""");
      sql.run(
          "INSERT INTO many VALUES (-1, NULL, NULL), (-2, NULL, array_fill(0, '{19}')), (-3, NULL, array_fill(NULL::real, '{19}')), (-4, NULL, array_fill('NaN'::real, '{19}'))");
      sql.run("CREATE TABLE few AS SELECT * FROM many WHERE id < 200");
      sql.run("CREATE TABLE three AS SELECT * FROM many WHERE id IN (-1, 7, 8)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id, n.id FROM few a, LATERAL (SELECT id FROM few b WHERE b.id <> a.id ORDER BY {b.v <=> a.v}, id LIMIT 3) n",
        "SELECT a.id, n.id FROM three a, LATERAL (SELECT id FROM many b ORDER BY {b.v <-> a.v}, id LIMIT 5 OFFSET 2) n",
        "SELECT id, (SELECT id FROM three b ORDER BY {cosine_similarity(a.v, b.v)} DESC NULLS LAST, id LIMIT 1) FROM many a",
        "SELECT a.id, n.* FROM few a LEFT JOIN LATERAL (SELECT id, 1 - {a.v <=> b.v} AS s FROM few b WHERE b.id > a.id ORDER BY s DESC NULLS LAST, id LIMIT 6) n ON true",
        "SELECT DISTINCT ON (a.id) a.id, b.id FROM few a, few b WHERE a.id % 7 < b.id % 5 ORDER BY a.id, {a.v <#> b.v}, b.id",
        "SELECT * FROM (SELECT a.id AS a, b.id AS b, rank() OVER (PARTITION BY b.id % 9 ORDER BY {l2_distance(a.v, b.v::float8[])} DESC NULLS LAST) AS r FROM few a, few b WHERE a.id > 0 AND b.id > 0) s WHERE r <= 4",
        "SELECT a.id, b.id FROM many a, three b ORDER BY {a.v <=> b.v}, 1, 2 LIMIT 10",
        "SELECT a.id, min({a.v <-> b.v}) FROM few a LEFT JOIN few b ON a.id < b.id GROUP BY a.id",
        "SELECT a.id, max({ai_similarity(a.body, b.body)}) FROM three a LEFT JOIN three b ON a.id < b.id GROUP BY a.id",
        "SELECT a.id, b.id FROM few a JOIN few b ON a.id < b.id AND 1 - {a.v <=> b.v} > 0.999999999999",
        "SELECT id FROM few a WHERE NOT EXISTS (SELECT FROM three b WHERE 1e-5 >= {a.v <-> b.v})",
        "SELECT DISTINCT ON (a.id) a.id, b.id FROM few a, few b WHERE {inner_product(a.v, b.v)} < 20 ORDER BY a.id, {inner_product(a.v, b.v)} DESC, b.id",
        "SELECT a.id, n.id FROM few a, LATERAL (SELECT id FROM three b ORDER BY {ai_similarity(a.body, b.body)} DESC, id LIMIT 2) n",
        "SELECT a.id, b.id FROM few a, three b WHERE {ai_similarity(a.body, b.body)} > 0.3"
      })
  void itGivesWhatTryingEveryPairGives(String query) throws Exception {
    String plain = query.replace('{', '(').replace('}', ')');
    String disguised = query.replace("{", "(0 + (").replace("}", "))");
    try (Sql sql = cluster.connect()) {
      assertThat(sql.rows("EXPLAIN " + plain).toString()).contains("among_best");
      assertThat(sql.rows("EXPLAIN " + disguised).toString()).doesNotContain("among_best");
      assertThat(sorted(sql.rows(plain))).isNotEmpty().isEqualTo(sorted(sql.rows(disguised)));
    }
  }

  private static List<String> sorted(List<List<String>> rows) {
    return rows.stream().map(List::toString).sorted().toList();
  }

  @Test
  void measuresAndAveragesHavePgvectorsValues() throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(
              sql.rows(
                  "SELECT v <-> '{0,0}', v <#> '{1,2}', v <=> '{-4,3}', v <=> '{0,0}', cosine_similarity('{1,0}', '{2,0}') FROM (SELECT '{3,4}'::real[] AS v) one"))
          .containsExactly(List.of("5", "-11", "1", "NaN", "1"));
      assertThat(sql.rows("SELECT avg(ARRAY[id % 2, 3]::real[])::text FROM many WHERE id > 0"))
          .containsExactly(List.of("{0.5,3}"));
      assertThatThrownBy(
              () -> sql.rows("SELECT a.id FROM few a JOIN three b ON a.v[1:2] <-> b.v < 1"))
          .hasMessageContaining("different dimensions");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id, min({a.v <-> coalesce(b.v, array_fill(0::real, ARRAY[19]))}) FROM three a LEFT JOIN few b ON b.id > a.id * 26 GROUP BY a.id",
        "SELECT a.id FROM three a LEFT JOIN few b ON b.id > a.id * 26 ORDER BY {a.v <-> CASE WHEN b.id IS NULL THEN array_fill(99::real, ARRAY[19]) ELSE b.v END} DESC NULLS LAST LIMIT 1",
        "SELECT a.id, max({ai_similarity(a.body, coalesce(b.body, 'none'))}) FROM three a LEFT JOIN few b ON b.id > a.id AND b.id < 9 GROUP BY a.id",
        "SELECT a.id, max({ai_similarity(a.body, coalesce(b.body, 'none'))}) FROM three a LEFT JOIN three b ON b.id > a.id GROUP BY a.id"
      })
  void aRowWithoutAPartnerIsMeasuredAgainstTheDefault(String query) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(sorted(sql.rows(query.replace('{', '(').replace('}', ')'))))
          .isEqualTo(sorted(sql.rows(query.replace("{", "(0 + (").replace("}", "))"))));
    }
  }
}
