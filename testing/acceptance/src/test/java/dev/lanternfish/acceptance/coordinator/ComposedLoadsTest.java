package dev.lanternfish.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated loads that keep folders out for a while, by any operator and among any others.
 * Repeated, they must in the end hold each row exactly once, or be refused with nothing recorded.
 *
 * <p>Each form gives the columns id, v and day from the relation @. The limit ? rises from load to
 * load. In a form with two readings, @ is a WITH query as often as it is written twice.
 */
@Timeout(300)
class ComposedLoadsTest {
  /** They keep out whole days, each for a time. */
  private static final List<String> GATES =
      List.of(
          "SELECT a.* FROM @ a WHERE day < ?",
          "SELECT a.* FROM @ a WHERE day < ? OR v = 'urgent'",
          "SELECT a.* FROM @ a WHERE (day, id) < (?, 0)",
          "SELECT a.* FROM @ a WHERE day + id - id < ?",
          "SELECT a.* FROM @ a WHERE coalesce(nullif(day < ?, false), id < 0)",
          "SELECT a.* FROM @ a WHERE CASE WHEN day >= ? THEN id < 0 ELSE id > 0 END",
          "SELECT a.* FROM @ a WHERE (day, id / 10) IN (SELECT g, g FROM generate_series(1, ? - 1) g)",
          "SELECT a.* FROM @ a WHERE EXISTS (SELECT FROM ids WHERE k = id AND day < zero + ?)",
          "SELECT a.* FROM @ a JOIN ids ON k = id WHERE day < zero + ?",
          "SELECT a.* FROM @ a JOIN (SELECT k, ? AS upto FROM ids UNION ALL SELECT 0, 99) b ON k = id AND day < upto",
          "SELECT a.* FROM @ a LEFT JOIN ids ON k = id AND day >= ? WHERE k IS NULL",
          "SELECT a.* FROM ids FULL JOIN @ a ON k = id WHERE day < zero + ?",
          "SELECT a.* FROM generate_series(1, ? - 1) g, LATERAL (SELECT * FROM @ b WHERE day = g) a",
          "SELECT a.* FROM generate_series(1, 9) g, LATERAL (WITH w AS (SELECT * FROM @ b WHERE day = g) TABLE w) a WHERE g < ?",
          "SELECT a.* FROM @ a, LATERAL (SELECT WHERE day < ?) b",
          "SELECT a.* FROM @ a, LATERAL (SELECT day + 1 AS next, upper(v)) b WHERE next <= ?",
          "SELECT a.* FROM @ a, generate_series(day, least(day, ? - 1)) g",
          "SELECT id, v, day FROM (SELECT *, max(day) OVER (PARTITION BY id) m FROM @ a) b WHERE m < ?",
          "SELECT id, v, day FROM (SELECT *, min(day) OVER () m FROM @ a) b WHERE day = m",
          "SELECT id, v, day FROM (SELECT *, dense_rank() OVER (PARTITION BY v ORDER BY day) r FROM @ a) b WHERE r = 1",
          "SELECT id, v, day FROM (SELECT *, max(day) OVER () m FROM @ a) b WHERE day < m OR ? > 4",
          "SELECT id, v, max(day) AS day FROM @ a GROUP BY id, v HAVING max(day) < ?",
          "SELECT id, min(v) AS v, day FROM @ a GROUP BY ROLLUP (id, day) HAVING day < ?",
          "SELECT unnest(array_agg(id)) AS id, 'x' AS v, day FROM @ a GROUP BY day HAVING bool_and(day < ?)",
          "SELECT a.* FROM @ a WHERE day <= ALL (SELECT day FROM @ b)",
          "SELECT a.* FROM @ a WHERE -day = (SELECT max(-day) FROM @ b)",
          "SELECT a.* FROM @ a WHERE NOT EXISTS (SELECT FROM @ b WHERE b.day < a.day)",
          "SELECT a.* FROM @ a WHERE day IN (SELECT DISTINCT day FROM @ b ORDER BY 1 LIMIT 2)",
          "SELECT a.* FROM @ a, (SELECT min(day) lo, max(day) hi FROM @ c) b WHERE day = lo",
          "SELECT a.* FROM @ a WHERE id IN (SELECT id FROM @ b WHERE day < ?)",
          "SELECT a.* FROM @ a WHERE id NOT IN (SELECT id FROM @ b WHERE day >= ?)",
          "SELECT a.id, b.v, a.day FROM @ a JOIN @ b USING (id) WHERE a.day < ?",
          "SELECT id + 0 * (SELECT max(id) FROM @ b) AS id, v, day FROM @ a WHERE day < ?",
          "SELECT id + 0 * n + 0 * m AS id, v, day FROM @ a, (SELECT count(*) n, max(id) m FROM @ c) b WHERE day < ?",
          "SELECT * FROM @ a EXCEPT SELECT * FROM @ b WHERE day >= ?",
          "SELECT * FROM @ a INTERSECT ALL SELECT * FROM @ b WHERE day < ?",
          "SELECT * FROM @ a INTERSECT SELECT k, 'x', g FROM ids, generate_series(1, ? - 1) g",
          "SELECT * FROM @ a WHERE day < ? - 1 UNION SELECT * FROM @ b WHERE day = ? - 1",
          "WITH RECURSIVE r AS (SELECT *, 0 AS depth FROM @ a UNION ALL SELECT id, v, day, 1 FROM r WHERE depth = 0 AND day < ?) SELECT id, v, day FROM r WHERE depth = 1",
          "SELECT a.* FROM @ a WHERE ai_summarize('day ' || day) IN (SELECT ai_summarize('day ' || g) FROM generate_series(1, ? - 1) g)",
          "SELECT a.* FROM @ a WHERE ai_summarize(v || (day < ?)) = ai_summarize(v || true)");

  /** They keep every row. */
  private static final List<String> OTHERS =
      List.of(
          "SELECT DISTINCT * FROM @ a",
          "SELECT DISTINCT ON (id) * FROM @ a ORDER BY id, day DESC",
          "SELECT id, v, day + 0 AS day FROM @ a WHERE id > 0",
          "SELECT id, v, min(day) AS day FROM @ a GROUP BY id, v HAVING count(*) = 1",
          "SELECT id, v, first_value(day) OVER (PARTITION BY id) AS day FROM @ a",
          "SELECT a.* FROM @ a JOIN ids ON k = id",
          "SELECT a.* FROM ids RIGHT JOIN @ a ON k = id + day",
          "SELECT a.* FROM ids, LATERAL (SELECT * FROM @ b WHERE id = k) a",
          "SELECT id, v, d AS day FROM @ a, unnest(ARRAY[day]) d",
          "SELECT id, v, (SELECT day + zero FROM ids WHERE k = id) AS day FROM @ a",
          "SELECT a.* FROM @ a WHERE NOT EXISTS (SELECT FROM @ b WHERE b.id = -a.id)",
          "SELECT a.* FROM @ a WHERE (SELECT count(*) FROM @ b) > 0",
          "SELECT a.* FROM @ a, (SELECT count(*) n, max(id) m FROM @ c) b",
          "SELECT a.* FROM @ a LEFT JOIN @ b ON b.id = a.id + 10",
          "SELECT * FROM @ a WHERE id % 2 = 0 UNION ALL SELECT * FROM @ b WHERE id % 2 = 1",
          "SELECT id, v, day FROM @ a EXCEPT ALL SELECT 0, 'x', 0",
          "SELECT a.* FROM @ a WHERE ai_summarize(v) IS NOT NULL");

  private static final List<String> WRITES =
      List.of(
          "INSERT INTO t SELECT id FROM @ s",
          "INSERT INTO t SELECT id FROM @ s RETURNING id",
          "MERGE INTO t USING @ s ON s.id = -t.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.id)");

  private static final int DAYS = 3;

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 2).withModels(1_000);
  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");
  private final String call =
      "read_csv(%s, only_new => true, may_drop_rows => true)".formatted(Sql.literal(drop));
  private final List<List<String>> rows = new ArrayList<>();

  ComposedLoadsTest() throws Exception {
    sql.run(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id int); CREATE TABLE IF NOT EXISTS ids AS SELECT generate_series(1, 50) AS k, 0 AS zero");
    for (int day = 1; day <= DAYS; day++) {
      Path folder = Files.createDirectory(drop.resolve("day=" + day));
      Files.writeString(folder.resolve("a.csv"), "id,v\n%d1,x\n%<d2,x".formatted(day));
      Files.writeString(folder.resolve("b.csv"), "id,v\n%d3,x".formatted(day));
      for (int row = 1; row <= 3; row++) {
        rows.add(List.of(String.valueOf(10 * day + row)));
      }
    }
  }

  /** Each gate alone, and then among others. */
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("loadSeeds", 2 * GATES.size()));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void repeatedLoadsHoldEachRowOnce(int seed) throws Exception {
    String statement = statement(seed, call);
    try {
      sql.run(statement.replace("?", "1"));
    } catch (SQLException refusal) {
      assertThat(refusal.getSQLState()).as(statement + refusal).isEqualTo("0A000");
      assertThat(sql.rows("TABLE t")).as(statement).isEmpty();
      sql.run("INSERT INTO t SELECT id FROM " + call);
      assertThat(sql.rows("TABLE t ORDER BY id")).as(statement).isEqualTo(rows);
      return;
    }
    assertRepeatsLoadTheRest(statement);
  }

  /** Those that read their input once, and drop no row by its folder. */
  static Stream<String> allowedOperators() {
    return OTHERS.stream().filter(form -> !form.matches(".*(@.*@|unnest|EXCEPT).*"));
  }

  @ParameterizedTest
  @MethodSource("allowedOperators")
  void aGateAtTheCallIsNotRefused(String form) throws Exception {
    String gated = "(" + GATES.getFirst().replace("@", call) + ")";
    String write = WRITES.get(OTHERS.indexOf(form) % WRITES.size());
    String statement = write.replace("@", "(" + form.replace("@", gated) + ")");
    sql.run(statement.replace("?", "1"));
    assertRepeatsLoadTheRest(statement);
  }

  private void assertRepeatsLoadTheRest(String statement) throws SQLException {
    assertThat(sql.number("SELECT count(*) FROM t")).as(statement).isLessThan(rows.size());
    for (int limit : List.of(2, 3, 9, 9, 9, 9)) {
      sql.run(statement.replace("?", String.valueOf(limit)));
    }
    assertThat(sql.rows("TABLE t ORDER BY id")).as(statement).isEqualTo(rows);
  }

  private static String statement(int seed, String call) {
    var random = new SplittableRandom(seed);
    List<String> forms = new ArrayList<>(List.of(GATES.get(seed % GATES.size())));
    for (int more = seed < GATES.size() ? 0 : 2; more > 0; more--) {
      List<String> kind = random.nextInt(4) == 0 ? GATES : OTHERS;
      forms.add(kind.get(random.nextInt(kind.size())));
    }
    Collections.shuffle(forms, random);
    StringJoiner with = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    String relation = call;
    for (String form : forms) {
      // The call itself may not stand in an expression.
      if (random.nextBoolean()
          || form.matches(".*(IN|ALL|EXISTS|WHERE|[=*]) \\(SELECT [^@]*@ b.*")) {
        String name = "w" + with.length();
        with.add("%s AS (SELECT * FROM %s x)".formatted(name, relation));
        relation = name;
      }
      relation = "(" + form.replace("@", relation) + ")";
    }
    return with + WRITES.get(random.nextInt(WRITES.size())).replace("@", relation);
  }
}
