package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches and joins through a vector index, against the same statements without it. */
class VectorIndexTest {
  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(3000);

  private static final String SOUGHT = "(SELECT v FROM t WHERE id = %d)";

  private static final String PAIRED = "SELECT a.id FROM few a JOIN t b ON a.v <=> b.v < 0.2";

  /** Vectors of unequal lengths around 30 topics. */
  private static String rows(int first, int last) {
    return """
        SELECT i AS id, i %% 30 AS topic,
          array_agg(((sin(i %% 30 * j * j + j) + sin(i * 7.13::float8 * j * j + i / 7 * j)) * (1 + i %% 7 / 10.0))::real ORDER BY j) AS v
        FROM generate_series(%d, %d) i, generate_series(1, 40) j GROUP BY i"""
        .formatted(first, last);
  }

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE t WITH (auto_optimize = 'off') AS " + rows(1, 9000));
      sql.run("CREATE INDEX near ON t USING ivf (v)");
      sql.run(
          """
          INSERT INTO t SELECT id, topic, CASE id % 500 WHEN 0 THEN NULL WHEN 1 THEN array_fill(0::real, '{40}')
            WHEN 2 THEN array_fill(NULL::real, '{40}') WHEN 3 THEN array_fill('NaN'::real, '{40}') ELSE v END
          FROM ("""
              + rows(9001, 12_000)
              + ") r ORDER BY id");
      sql.run("INSERT INTO t " + rows(12_001, 12_010));
      sql.run("DELETE FROM t WHERE id % 211 = 0");
      sql.run("CREATE VIEW odd AS SELECT * FROM t WHERE id % 2 = 1");
      sql.run("CREATE TABLE few AS " + rows(20_001, 20_600));
    }
  }

  private static List<List<String>> at(Sql sql, double recall, String query) throws SQLException {
    sql.run("SET vector_recall = " + recall);
    return sql.rows(query);
  }

  private static double share(List<List<String>> exact, List<List<String>> found) {
    return (double) exact.stream().filter(new HashSet<>(found)::contains).count() / exact.size();
  }

  /** How many rows the scan of a search put out. */
  private static long scanned(Sql sql, String search) throws SQLException {
    String plan = at(sql, 0.95, "EXPLAIN ANALYZE " + search).toString();
    return Pattern.compile("Scan [^\\]]*?actual (?:rows )?([\\d,]+)")
        .matcher(plan)
        .results()
        .mapToLong(rows -> Long.parseLong(rows.group(1).replace(",", "")))
        .max()
        .orElseThrow(() -> new AssertionError(plan));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, v <=> ? AS d FROM t ORDER BY d LIMIT 10",
        "SELECT id, ? <-> v FROM t ORDER BY ? <-> v, id LIMIT 10 OFFSET 1",
        "SELECT * FROM t ORDER BY v <#> ? LIMIT 30",
        "SELECT id, 1 - (v <=> ?) AS s FROM t ORDER BY s DESC NULLS LAST, id LIMIT 30",
        "SELECT id FROM t ORDER BY cosine_similarity(v, ?) DESC, id LIMIT 40",
        "SELECT id FROM t ORDER BY v <=> ?::float8[] LIMIT 10",
        "SELECT id FROM odd ORDER BY v <=> ? LIMIT 10",
        "SELECT i FROM generate_series(1, 13000) i WHERE i IN (SELECT id FROM t ORDER BY v <=> ? LIMIT 10)"
      })
  void aSearchFindsTheNeighboursAmongFewRows(String search) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertRecall(sql, search);
      assertThat(scanned(sql, search.replace("?", SOUGHT.formatted(5)))).isLessThan(4000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "topic = 3",
        "id % 1000 = 0",
        "id BETWEEN 9490 AND 9505",
        "v <=> ? > 0.9",
        "id IN (SELECT id - 15000 FROM few)"
      })
  void aFilteredSearchIsNeverShort(String filter) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertRecall(sql, "SELECT id, v <=> ? FROM t WHERE " + filter + " ORDER BY 2, 1 LIMIT 14");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id < 3", "1 / (id - 1) = 7"})
  void aSoughtVectorThatCannotBeComputedFailsOnlyASearchWithRows(String which) throws Exception {
    String search = "SELECT id FROM t WHERE %s ORDER BY v <=> (SELECT v FROM t WHERE %s) LIMIT 2";
    try (Sql sql = cluster.connect()) {
      assertThat(at(sql, 0.95, search.formatted("id < 0", which))).isEmpty();
      assertThatThrownBy(() -> at(sql, 0.95, search.formatted("id > 0", which)))
          .hasMessageFindingMatch("more than one row|division by zero");
    }
  }

  private static void assertRecall(Sql sql, String search) throws SQLException {
    double found = 0;
    for (int i = 1; i <= 4; i++) {
      String query = search.replace("?", SOUGHT.formatted(i * 997));
      List<List<String>> exact = at(sql, 1, query);
      List<List<String>> approximate = at(sql, 0.95, query);
      assertThat(approximate).hasSameSizeAs(exact).doesNotHaveDuplicates();
      found += share(exact, approximate) / 4;
    }
    // So few searches may fall a little short. CandidatesTest holds many to the very figure.
    assertThat(found).isGreaterThan(0.9);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id, n.* FROM t a, LATERAL (SELECT id, b.v <=> a.v FROM t b WHERE topic < 3 ORDER BY 2, 1 LIMIT 3) n",
        "SELECT a.id, n.id FROM t a, LATERAL (SELECT id FROM t b WHERE a.id <> b.id ORDER BY b.v <-> a.v, id LIMIT 2) n WHERE a.id > 7000",
        "SELECT id, (SELECT id FROM t b WHERE a.topic <> b.topic ORDER BY a.v <#> b.v LIMIT 1) FROM t a WHERE id < 6000",
        "SELECT a.id, b.id FROM t a JOIN t b ON a.id < b.id AND a.v <=> b.v < 0.2",
        "SELECT id FROM t a WHERE EXISTS (SELECT FROM few b WHERE a.v <=> b.v < 0.25)"
      })
  void aJoinFindsThePairs(String join) throws Exception {
    try (Sql sql = cluster.connect()) {
      List<List<String>> exact = at(sql, 1, join);
      List<List<String>> found = at(sql, 0.95, join);
      assertThat(share(exact, found)).isGreaterThanOrEqualTo(0.95);
      if (join.contains("LIMIT")) {
        assertThat(found).hasSameSizeAs(exact);
      } else {
        assertThat(share(found, exact)).isEqualTo(1);
      }
      assertThat(share(exact, at(sql, 0.01, join))).as("with the index in use").isLessThan(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM few a WHERE NOT EXISTS (SELECT FROM t b WHERE a.v <=> b.v < 0.2)",
        "SELECT a.id, b.id FROM few a LEFT JOIN t b ON a.v <=> b.v < 0.2",
        "SELECT a.id, n.id FROM few a LEFT JOIN LATERAL (SELECT id FROM t b WHERE a.v <=> b.v < 0.2 ORDER BY a.v <=> b.v, id LIMIT 1) n ON true",
        "SELECT id FROM few a WHERE NOT EXISTS (SELECT FROM t b WHERE a.v <=> b.v < 0.2 LIMIT 1) OR topic = 1",
        "SELECT id FROM few a WHERE (SELECT count(*) FROM t b WHERE a.v <=> b.v < 0.2) = 0",
        "SELECT id FROM few WHERE id NOT IN (" + PAIRED + ")",
        "SELECT id FROM few EXCEPT " + PAIRED,
        "SELECT few.id, p.id FROM (" + PAIRED + ") p FULL JOIN few ON p.id = few.id",
        "WITH p AS MATERIALIZED ("
            + PAIRED
            + ") SELECT id FROM few WHERE NOT EXISTS (SELECT FROM p WHERE p.id = few.id)",
        "SELECT id FROM t ORDER BY v <=> array_fill(1::real, '{40}') DESC, id LIMIT 50"
      })
  void whatAMissWouldFalsifyStaysExact(String query) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(at(sql, 0.01, "EXPLAIN " + query).toString()).doesNotContain("approximate");
      assertThat(at(sql, 0.01, query)).containsExactlyInAnyOrderElementsOf(at(sql, 1, query));
    }
  }

  @Test
  void aSearchOfAViewOfEmbeddingsSaysThatItIsApproximate() throws Exception {
    try (Sql sql = cluster.connect();
        var statement = sql.connection().createStatement()) {
      sql.run(
          "CREATE TABLE texts AS SELECT 'parcel ' || i AS body FROM generate_series(1, 1200) i");
      sql.run("CREATE MATERIALIZED VIEW embedded AS SELECT body, ai_embed(body) AS v FROM texts");
      sql.run("CREATE INDEX ON embedded USING ivf (v)");
      sql.run("INSERT INTO texts VALUES ('late parcel')");
      sql.run("REFRESH MATERIALIZED VIEW embedded");
      String search = "SELECT body FROM embedded ORDER BY v <=> ai_embed('late parcel') LIMIT 1";
      assertThat(at(sql, 1, "EXPLAIN " + search).toString()).doesNotContain("approximate");
      assertThat(at(sql, 0.95, "EXPLAIN " + search).toString()).contains("embedded_v_idx");
      assertThat(sql.rows(search)).containsExactly(List.of("late parcel"));
      statement.execute(search);
      assertThat(statement.getWarnings().getMessage()).contains("approximate");
    }
  }

  @Test
  void damagedCodesAreDoneWithoutAndAnErasureReplacesTheIndex() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE worn WITH (auto_optimize = 'off') AS SELECT * FROM t WHERE id <= 3000 ORDER BY id");
      sql.run("CREATE INDEX ON worn USING ivf (v)");
      String search = "SELECT id FROM worn ORDER BY v <=> " + SOUGHT.formatted(5) + " LIMIT 200";
      Set<Path> own = derivedFiles(at(sql, 0.5, "EXPLAIN " + search).toString());
      assertThat(own).hasSizeGreaterThan(1);
      for (Path codes : Sets.filter(own, file -> file.toString().endsWith(".part"))) {
        Files.write(codes, new byte[(int) Files.size(codes)]);
      }
      assertThat(at(sql, 0.01, search)).isEqualTo(at(sql, 1, search));

      sql.run("DELETE FROM worn WHERE id = 5");
      // The cluster's own upkeep may hold the old version for a moment.
      Awaitility.await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                sql.run("VACUUM worn RETAIN '0'");
                return own.stream().noneMatch(Files::exists);
              });
      assertThat(at(sql, 0.95, search)).hasSize(200).doesNotContain(List.of("5"));
      assertThat(sql.number("SELECT indexed_rows FROM system.indexes WHERE table_name = 'worn'"))
          .isEqualTo(sql.number("SELECT count(*) FROM worn"));
    }
  }

  /** Those in the folder that a plan names. */
  private static Set<Path> derivedFiles(String plan) {
    String folder =
        Pattern.compile("tables/[^/]+/").matcher(plan).results().findFirst().orElseThrow().group();
    Path root = cluster.dir().resolve("store");
    return new DirectoryStore(root)
        .list(folder + "derived/").stream()
            .map(file -> root.resolve(file.key()))
            .collect(Collectors.toSet());
  }

  @ParameterizedTest
  @CsvSource({
    "a.id <> b.id, false",
    "a.id <> b.id AND b.v IS NOT NULL, false",
    "a.topic <> b.topic, true",
    "b.topic < 9, true"
  })
  void aJoinSkipsNoListUnderAFilter(String condition, boolean filtered) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThat(
              at(
                      sql,
                      0.9,
                      "EXPLAIN SELECT a.id, n.id FROM t a, LATERAL (SELECT id FROM t b WHERE "
                          + condition
                          + " ORDER BY a.v <=> b.v LIMIT 2) n WHERE a.v IS NOT NULL")
                  .toString())
          .contains(filtered + ", 'tables/");
    }
  }

  @Test
  void theSoughtVectorMayBeAParameter() throws Exception {
    try (Sql sql = cluster.connect();
        var search =
            sql.connection()
                .prepareStatement("SELECT id FROM t ORDER BY v <=> ?::real[] LIMIT 1")) {
      search.setString(1, at(sql, 0.99, "SELECT " + SOUGHT.formatted(7)).getFirst().getFirst());
      try (var rows = search.executeQuery()) {
        assertThat(rows.next() ? rows.getInt(1) : 0).isEqualTo(7);
      }
      assertThat(search.getWarnings().getMessage()).contains("approximate");
      search.setString(1, "{1,2}");
      assertThatThrownBy(search::execute).hasMessageContaining("different dimensions");
    }
  }

  @Test
  void aJobFindsNearDuplicatesThroughTheIndex() throws Exception {
    try (Sql sql = cluster.connect()) {
      String pairs =
          "SELECT a.id AS a, b.id AS b FROM t a JOIN t b ON a.id < b.id AND a.v <=> b.v < 0.2";
      List<List<String>> exact = sql.rows(pairs);
      sql.run("SET vector_recall = 0.3");
      sql.run("SUBMIT JOB pairs AS CREATE TABLE pairs AS " + pairs);
      sql.run("WAIT FOR JOB pairs");
      assertThat(share(exact, sql.rows("TABLE pairs"))).isStrictlyBetween(0.3, 1.0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      AS CREATE TABLE told AS ? | true
      SCHEDULE '0 0 29 2 *' AS DELETE FROM few WHERE -id IN (?) | true
      AS CREATE MATERIALIZED VIEW exact_pairs AS ? | false
      AS CREATE TABLE exact_search AS SELECT id FROM t ORDER BY v <=> array_fill(1::real, '{40}') LIMIT 5 | false
      """)
  void submittingAJobSaysWhetherItIsApproximate(String job, boolean approximate) throws Exception {
    try (Sql sql = cluster.connect();
        var statement = sql.connection().createStatement()) {
      sql.run("SET vector_recall = 0.5");
      statement.execute("SUBMIT JOB told " + job.replace("?", PAIRED));
      if (job.startsWith("AS")) {
        sql.run("WAIT FOR JOB told");
      }
      sql.run("DROP JOB told");
      assertThat(String.valueOf(statement.getWarnings()).contains("approximate"))
          .isEqualTo(approximate);
    }
  }

  @Test
  void anIndexOnAnEmptyTableIsBuiltOnceThereAreRowsAndFollowsTheTable() throws Exception {
    try (Sql sql = cluster.connect()) {
      String listed =
          "SELECT table_name, column_name, indexed_rows FROM system.indexes WHERE name = 'early'";
      sql.run(
          "CREATE TABLE fed (id int, topic int, v real[]); CREATE INDEX early ON fed USING ivf (v)");
      assertThat(sql.rows(listed)).containsExactly(List.of("fed", "v", "0"));
      sql.run("INSERT INTO fed " + rows(1, 3000) + " ORDER BY i");
      Awaitility.await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> sql.rows(listed).getFirst().contains("3000"));
      sql.run(
          "ALTER TABLE fed DROP topic; ALTER TABLE fed RENAME v TO w; ALTER TABLE fed RENAME TO grown");
      assertThat(sql.rows(listed)).containsExactly(List.of("grown", "w", "3000"));
      assertThat(
              scanned(
                  sql, "SELECT id FROM grown ORDER BY w <=> " + SOUGHT.formatted(5) + " LIMIT 3"))
          .isLessThan(500);
      sql.run("BEGIN; DROP INDEX early; ROLLBACK");
      assertThat(sql.rows(listed)).hasSize(1);
      sql.run("ALTER TABLE grown DROP w; ALTER TABLE grown ADD w float8[]");
      assertThat(sql.rows(listed)).isEmpty();
      sql.run(
          "CREATE INDEX early ON grown USING ivf (w); DROP INDEX early; DROP INDEX IF EXISTS early");
      sql.run("CREATE INDEX early ON grown USING ivf (w); DROP TABLE grown");
      assertThat(sql.rows(listed)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE INDEX ON few USING hnsw (v) | 0A000
      CREATE INDEX ON few USING ivf (id) | 0A000
      CREATE INDEX ON few USING ivf (v, id) | 0A000
      CREATE INDEX ON few USING ivf (v) WHERE id > 0 | 0A000
      CREATE UNIQUE INDEX ON few USING ivf (v) | 0A000
      CREATE INDEX ON odd USING ivf (v) | 0A000
      CREATE INDEX ON few USING ivf (missing) | 42703
      CREATE INDEX near ON few USING ivf (v) | 42P07
      CREATE INDEX again ON t USING ivf (v) | 42710
      ALTER TABLE t ALTER v TYPE float8[] | 0A000
      DROP INDEX missing | 42704
      SET vector_recall = 0 | 22023
      SET vector_recall = 1.5 | 22023
      """)
  void whatIsNotSupportedIsRefused(String statement, String state) throws Exception {
    try (Sql sql = cluster.connect()) {
      assertThatThrownBy(() -> sql.run(statement))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }
  }

  @Test
  void noSearchOrJoinUsesTheIndexWhereItsAbsenceIsTested() throws Exception {
    List<String> neighbours =
        List.of(
            "SELECT id, v <=> %1$s AS d FROM t ORDER BY v <=> %1$s LIMIT 50"
                .formatted("array_fill(1::real, '{40}')"),
            "SELECT n.* FROM few a, LATERAL (SELECT id, a.v <=> b.v AS d FROM t b ORDER BY 2 LIMIT 2) n",
            "SELECT b.id, a.v <=> b.v AS d FROM few a JOIN t b ON a.v <=> b.v < 0.2");
    List<String> harmless =
        List.of(
            "?",
            "SELECT * FROM (?) s WHERE id > 3",
            "SELECT s.* FROM (?) s JOIN odd USING (id)",
            "(?) UNION ALL SELECT 1, 0",
            "WITH w AS (?) TABLE w UNION ALL TABLE w");
    List<String> falsified =
        List.of(
            "SELECT id FROM t WHERE id NOT IN (SELECT id FROM (?) p)",
            "DELETE FROM t WHERE NOT EXISTS (SELECT FROM (?) p WHERE p.id = t.id)",
            "SELECT id FROM t EXCEPT SELECT id FROM (?) p",
            "SELECT t.id FROM t LEFT JOIN (?) p ON p.id = t.id WHERE d IS NULL",
            "SELECT id FROM (?) p GROUP BY 1 HAVING count(*) = 1",
            "SELECT id FROM (SELECT id, count(*) OVER (PARTITION BY id) AS n FROM (?) p) q WHERE n = 1",
            "SELECT id FROM t, (SELECT array_agg(id) AS ids FROM (?) p) q WHERE id <> ALL (ids)",
            "SELECT id FROM t WHERE id <> ALL (ARRAY(SELECT id FROM (?) p))",
            "SELECT id FROM t WHERE (SELECT min(d) FROM (?) p) > 0.1");
    try (Sql sql = cluster.connect()) {
      for (List<String> parts : Lists.cartesianProduct(harmless, neighbours)) {
        String rows = parts.getFirst().replace("?", parts.getLast());
        assertThat(at(sql, 0.5, "EXPLAIN " + rows).toString()).as(rows).contains("approximate");
        for (String test : falsified) {
          String query = test.replace("?", rows);
          assertThat(sql.rows("EXPLAIN " + query).toString())
              .as(query)
              .doesNotContain("approximate");
        }
      }
      for (String best : neighbours.subList(0, 2)) {
        assertThat(
                sql.rows("EXPLAIN SELECT id FROM (%s) p WHERE d > 0.1".formatted(best)).toString())
            .doesNotContain("approximate");
        assertThat(
                sql.rows("EXPLAIN SELECT id FROM (%s) p WHERE d < 0.1".formatted(best)).toString())
            .contains("approximate");
      }
    }
  }
}
