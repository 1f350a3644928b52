package dev.lanternfish.acceptance.dialect;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.derived.DerivedFiles;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches through a text index, against the same statements without it. */
class TextIndexTest {
  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(3000);

  @AutoClose private final Sql sql = cluster.connect();
  private final Random random = new Random(Long.getLong("seed", 1));
  private int lastId;

  TextIndexTest() throws Exception {}

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          """
          CREATE TABLE t WITH (auto_optimize = 'off') AS
          SELECT i AS id, CASE WHEN i % 50 > 0 THEN 'Refunded order n' || i || ' in k' || i % 1000 || repeat(' late fee', i % 7) END AS body
          FROM generate_series(1, 20000) i""");
      sql.run("CREATE INDEX words ON t USING text (body) WITH (language = 'english')");
      sql.run("CREATE VIEW odd AS SELECT * FROM t WHERE id % 2 = 1");
      sql.run("CREATE USER reader PASSWORD 'long enough secret'; GRANT SELECT ON odd TO reader");
    }
  }

  private String word() {
    return "w" + (int) Math.pow(300, random.nextDouble());
  }

  private String words(int count) {
    return Stream.generate(this::word).limit(count).collect(joining(" "));
  }

  private String values(int rows) {
    return IntStream.range(0, rows)
        .mapToObj(
            _ ->
                "(%d, %s)"
                    .formatted(
                        ++lastId,
                        random.nextInt(15) == 0 ? "NULL" : Sql.literal(words(random.nextInt(12)))))
        .collect(joining(", "));
  }

  private String query() {
    return Stream.generate(
            () ->
                List.of("", "", "", "-", "OR ").get(random.nextInt(5))
                    + (random.nextInt(4) == 0 ? '"' + words(2) + '"' : word())
                    + (random.nextInt(8) == 0 ? "*" : ""))
        .limit(1 + random.nextInt(3))
        .collect(joining(" "));
  }

  private void awaitCovered(String table) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                sql.number(
                        "SELECT indexed_rows - (SELECT count(*) FROM %1$s) FROM system.indexes WHERE table_name = '%1$s'"
                            .formatted(table))
                    >= 0);
  }

  @Test
  void aScanAgreesThroughEveryKindOfChange() throws Exception {
    sql.run("CREATE TABLE g (id int, body varchar(200)); INSERT INTO g VALUES " + values(1500));
    sql.run("CREATE INDEX ON g USING text (body)");
    for (int step = 0; step < 24; step++) {
      boolean inBlock = step % 6 < 4 && random.nextInt(3) == 0;
      if (inBlock) {
        sql.run("BEGIN");
      }
      sql.run(
          switch (step % 6) {
            case 0 -> "INSERT INTO g VALUES " + values(100 + random.nextInt(600));
            case 1 -> "INSERT INTO g VALUES " + values(1 + random.nextInt(20));
            case 2 -> "DELETE FROM g WHERE search(body, '%s') AND id %% 3 = 0".formatted(query());
            case 3 -> "UPDATE g SET body = '%s' WHERE id %% 17 = %d".formatted(words(4), step % 17);
            case 4 -> step % 12 == 4 ? "OPTIMIZE g" : "VACUUM g RETAIN '0 seconds'";
            default -> "DELETE FROM g WHERE id %% 41 = %d".formatted(step);
          });
      if (step % 12 == 5) {
        awaitCovered("g");
      }
      compareFilters();
      compareScores();
      if (inBlock) {
        sql.run(random.nextBoolean() ? "COMMIT" : "ROLLBACK");
      }
    }
    sql.run("DROP TABLE g");
  }

  private void compareFilters() throws SQLException {
    for (String shape :
        List.of(
            "search(@, '%s')",
            "search(@, '%s') AND id > 700 AND search(@, '%s')",
            "search(@, '%s') OR search(@, '%s')",
            "search(@, '%s') AND NOT search(@, '%s')")) {
      String query =
          "SELECT id, body FROM g WHERE " + shape.formatted(query(), query()) + " ORDER BY id";
      assertThat(sql.rows(query.replace("@", "body")))
          .as(query)
          .isEqualTo(sql.rows(query.replace("@", "body || ' '")));
    }
  }

  private void compareScores() throws SQLException {
    List<String> sought = Stream.generate(this::word).limit(3).distinct().toList();
    List<List<String>> all =
        sql.rows(
            "SELECT body, search_score(body, '%s') FROM g WHERE body IS NOT NULL"
                .formatted(String.join(" ", sought)));
    List<List<String>> texts =
        all.stream()
            .map(row -> Stream.of(row.getFirst().split(" ")).filter(w -> !w.isEmpty()).toList())
            .toList();
    double mean = texts.stream().mapToInt(List::size).average().orElseThrow();
    double[] expected = new double[texts.size()];
    for (String word : sought) {
      long having = texts.stream().filter(text -> text.contains(word)).count();
      double idf = Math.log(1 + (texts.size() - having + 0.5) / (having + 0.5));
      for (int row = 0; row < expected.length; row++) {
        int times = Collections.frequency(texts.get(row), word);
        expected[row] +=
            idf * times * 2.2 / (times + 1.2 * (0.25 + 0.75 * texts.get(row).size() / mean));
      }
    }
    assertThat(all.stream().mapToDouble(row -> Double.parseDouble(row.getLast())).toArray())
        .containsExactly(expected, within(1e-9));

    for (String filter : List.of("true", "id % 29 = 0", "search(body, '" + query() + "')")) {
      String scored =
          "SELECT id, search_score(body, '%s') AS s FROM g WHERE %s".formatted(query(), filter);
      List<List<String>> sorted = sql.rows(scored + " ORDER BY s DESC, id");
      int count = 1 + random.nextInt(40);
      List<List<String>> best = sorted.stream().limit(count).toList();
      assertThat(sql.rows(scored + " ORDER BY s DESC, id LIMIT " + count))
          .as(scored)
          .isEqualTo(best);
      assertThat(sql.rows(scored + " ORDER BY s DESC LIMIT " + count))
          .as(scored)
          .doesNotHaveDuplicates()
          .isSubsetOf(sorted)
          .map(List::getLast)
          .isEqualTo(best.stream().map(List::getLast).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t WHERE search(body, 'refunds k7', language => 'english')",
        "SELECT count(*) FROM odd WHERE search(body, '\"k7 late fees\"', 'English')",
        "SELECT id FROM t WHERE search(body, 'k7', 'english') OR search(body, 'n1234*', 'english')",
        "SELECT id FROM t ORDER BY search_score(body, 'late k7', 'english') DESC LIMIT 10",
        "SELECT *, search_score(body, 'k' || 7, 'english') s FROM odd ORDER BY s DESC, id LIMIT 10",
        "WITH w AS (TABLE t) SELECT id FROM w ORDER BY search_score(body, 'none', 'english') DESC LIMIT 5"
      })
  void aSearchReadsFewRows(String query) throws Exception {
    String plan = sql.rows("EXPLAIN ANALYZE " + query).toString();
    assertThat(
            Pattern.compile("Scan [^\\]]*?actual (?:rows )?([\\d,]+)")
                .matcher(plan)
                .results()
                .map(rows -> Long.parseLong(rows.group(1).replace(",", ""))))
        .as(plan)
        .isNotEmpty()
        .allMatch(rows -> rows < 200);
  }

  @Test
  void theModelIsAskedOnlyAboutTheRowsThatHaveTheWords() throws Exception {
    assertThat(
            sql.rows(
                    "EXPLAIN ANALYZE SELECT id FROM t WHERE ai_filter('Is it urgent?', body) AND search(body, 'k9', 'english')")
                .toString())
        .contains("by index words")
        .containsPattern("ModelCall.*Filter search[^\\]]*actual rows 20\\)");
  }

  @Test
  void aChangeMayChooseItsRowsByScore() throws Exception {
    sql.run(
        """
        CREATE TABLE u AS SELECT * FROM (VALUES (1, 'card'), (2, 'fee')) v (id, body);
        CREATE INDEX ON u USING text (body);
        UPDATE u SET id = 3 WHERE id IN (SELECT id FROM u WHERE search_score(body, 'card') > 0);
        DELETE FROM u WHERE search_score(body, 'fee') > 0""");
    assertThat(sql.rows("TABLE u")).containsExactly(List.of("3", "card"));
  }

  @Test
  void aViewsReaderSearchesButGetsNoScore() throws Exception {
    try (Sql reader = connectAsReader()) {
      String search = "SELECT count(*) FROM odd WHERE search(body, 'k7 OR k8', 'english')";
      assertThat(reader.number(search)).isEqualTo(20);
      assertThatThrownBy(() -> reader.rows("SELECT search_score(body, 'k8', 'english') FROM odd"))
          .hasMessageContaining("the right to read every row");
    }
  }

  @Test
  void aReaderUnderAPolicyKeepsTheIndexButGetsNoScore() throws Exception {
    sql.run(
        """
        CREATE TABLE p AS SELECT * FROM t WHERE id <= 4000; CREATE INDEX guarded ON p USING text (body);
        ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY early ON p USING (id < 2000);
        GRANT SELECT ON p TO reader""");
    try (Sql reader = connectAsReader()) {
      String search = "SELECT count(*) FROM p WHERE search(body, 'k7')";
      assertThat(reader.number(search)).isEqualTo(2);
      assertThat(reader.rows("EXPLAIN " + search).toString()).contains("by index guarded");
      assertThatThrownBy(() -> reader.rows("SELECT search_score(body, 'k7') FROM p"))
          .hasMessageContaining("the right to read every row");
    }
  }

  @Test
  void aGrantOnTheColumnGivesScoresUntilItIsRevoked() throws Exception {
    String scores = "SELECT search_score(body, 'a') FROM shown";
    sql.run(
        """
        CREATE TABLE c AS SELECT 1 AS id, 'a' AS body; CREATE INDEX ON c USING text (body);
        CREATE VIEW shown AS TABLE c; GRANT SELECT ON shown TO reader; GRANT SELECT (body) ON c TO reader""");
    try (Sql reader = connectAsReader()) {
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(reader.number(scores)).isPositive();
      sql.run("REVOKE SELECT (body) ON c FROM reader");
      assertThatThrownBy(() -> reader.rows(scores))
          .hasMessageContaining("the right to read every row");
    }
  }

  private static Sql connectAsReader() throws Exception {
    return new Sql(
        DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "reader", "long enough secret"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          0A000 | SELECT search_score(body, 'fee') FROM t
          0A000 | SELECT search_score(lower(body), 'fee', 'english') FROM t
          0A000 | SELECT search_score('fee', 'fee')
          0A000 | SELECT search_score(body, body, 'english') FROM t
          0A000 | SELECT search_score(body, 'fee', 'english') FROM t FOR SYSTEM_TIME AS OF now()
          0A000 | CREATE MATERIALIZED VIEW m AS SELECT search_score(body, 'fee', 'english') FROM t
          0A000 | CREATE INDEX ON t USING text (id)
          0A000 | ALTER TABLE t ALTER body TYPE varchar(500)
          42710 | CREATE INDEX ON t USING text (body)
          22023 | CREATE INDEX ON t USING text (body) WITH (language = 'elvish')
          22023 | CREATE INDEX ON t USING text (body) WITH (stop_words = 'a')
          22023 | SELECT search(body, 'fee', 'elvish') FROM t WHERE false
          54000 | SELECT id FROM t WHERE search(body, repeat('fee ', 1001), 'english')
          42883 | SELECT search('fee')
          """)
  void whatCannotBeDoneIsRefused(String state, String statement) {
    assertThatThrownBy(() -> sql.run(statement))
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(state));
  }

  private static Set<String> parts(ObjectStore store) {
    return store.list("tables/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> DerivedFiles.sourceOf(key).isPresent())
        .collect(toSet());
  }

  @Test
  void lostFilesAreMadeAgainAndErasureReachesThem() throws Exception {
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
      Set<String> others = parts(store);
      sql.run("CREATE TABLE e (id int, body text); CREATE INDEX ON e USING text (body)");
      sql.run("INSERT INTO e SELECT i, 'secret' || i FROM generate_series(1, 500) i");
      awaitCovered("e");
      String part = Iterables.getOnlyElement(Sets.difference(parts(store), others));
      store.delete(part);
      assertThat(sql.number("SELECT id FROM e WHERE search(body, 'secret7')")).isEqualTo(7);
      sql.run("DELETE FROM e WHERE id = 7");
      awaitCovered("e");
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                sql.run("VACUUM e RETAIN '0 seconds'");
                return store.stat(part).isEmpty();
              });
      awaitCovered("e");
      assertThat(sql.rows("SELECT id FROM e WHERE search(body, 'secret7 OR secret8')"))
          .containsExactly(List.of("8"));
    }
  }
}
