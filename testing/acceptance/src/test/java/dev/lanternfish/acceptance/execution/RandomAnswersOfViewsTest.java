package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.execution.RandomAnswerQueries.Generated;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A materialized view buys one random answer for each row, and keeps it. */
@Timeout(120)
class RandomAnswersOfViewsTest {
  private static final String JOKE = "ai_complete('Tell a joke', model => 'sampler')";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(2000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private static final NumberingGateway numbers = new NumberingGateway();
  @AutoClose private Sql sql;

  @BeforeAll
  static void createSources() throws Exception {
    try (Sql sql = cluster.connect()) {
      numbers.createModel(sql);
      RandomAnswerQueries.createSources(sql, cluster.dir());
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("DROP MATERIALIZED VIEW IF EXISTS jokes");
    sql.run("SET model_hedging = off; CLEAR MODEL CACHE");
    sql.run("CREATE MODEL IF NOT EXISTS sampler WITH (gateway = 'main', temperature = 0.7)");
  }

  private long callsOf(String statement) throws SQLException {
    long before = rig.calls();
    sql.run(statement);
    return rig.calls() - before;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void filesOfOneNameShareNoAnswerAsTheyComeAndGo(int seed) throws Exception {
    var random = new Random(seed);
    Path root = Files.createDirectories(cluster.dir().resolve("days" + seed));
    Path first = Files.createDirectories(root.resolve("day=500")).resolve("part-0.parquet");
    sql.run("COPY (SELECT generate_series(1, 3) AS n) TO '%s' (FORMAT parquet)".formatted(first));
    byte[] contents = Files.readAllBytes(first);
    List<Path> files = new ArrayList<>(List.of(first));
    String create =
        "CREATE MATERIALIZED VIEW jokes AS SELECT n, %s FROM read_parquet('%s/*/*.parquet')";
    assertThat(callsOf(create.formatted(JOKE, root))).isEqualTo(3);

    for (int step = 0; step < 6; step++) {
      int added = random.nextInt(3);
      if (files.size() > 1 && random.nextBoolean()) {
        Files.delete(files.remove(random.nextInt(files.size())));
      }
      for (int i = 0; i < added; i++) {
        Path folder = root.resolve("day=%d%d%d".formatted(random.nextInt(1, 10), step + 1, i));
        files.add(
            Files.write(Files.createDirectory(folder).resolve(first.getFileName()), contents));
      }
      String refresh = "REFRESH MATERIALIZED VIEW jokes";
      String job = "step%d_%d".formatted(seed, step);

      assertThat(
              callsOf(
                  step % 2 == 0
                      ? refresh
                      : "SUBMIT JOB %s AS %s; WAIT FOR JOB %s".formatted(job, refresh, job)))
          .as("step %d", step)
          .isEqualTo(3L * added);
      assertThat(sql.number("SELECT count(*) FROM jokes")).isEqualTo(3L * files.size());
    }
  }

  private void createTables() throws SQLException {
    sql.run("DROP TABLE IF EXISTS s, d");
    sql.run(
        "CREATE TABLE s AS SELECT i AS id, i % 4 AS k, nullif(i % 3 - 2, 0)::bigint AS b FROM generate_series(1, 12) i");
    sql.run("CREATE TABLE d AS SELECT i % 4 AS k, i AS n FROM generate_series(0, 7) i");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT @ FROM s GROUP BY b",
        "SELECT @ FROM s GROUP BY ROLLUP (b, k)",
        "SELECT @ FROM (SELECT b FROM s UNION SELECT b FROM s) x",
        "SELECT @ FROM (SELECT b FROM s GROUP BY b) x FULL JOIN (SELECT b FROM s GROUP BY b) y ON x.b = y.b",
        "SELECT @ FROM (SELECT min(id) a FROM s) x FULL JOIN (SELECT max(id) a FROM s) y ON x.a = y.a"
      })
  void groupsOfNullShareNoAnswer(String query) throws Exception {
    createTables();

    long calls = callsOf("CREATE MATERIALIZED VIEW jokes AS " + query.replace("@", JOKE));

    assertThat(sql.number("SELECT count(*) FROM jokes")).isEqualTo(calls);
    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).isZero();
  }

  /** The plain way is a statement, which buys all its answers each time. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT @ FROM d WHERE d.n = s.k) FROM s",
        "SELECT id, a FROM s, LATERAL (SELECT @ AS a FROM d WHERE d.k = s.k) x",
        "SELECT id, a FROM s LEFT JOIN LATERAL (SELECT @ AS a FROM d WHERE d.k = s.k + 1) x ON true",
        "SELECT id, (SELECT @ || max(n) FROM d WHERE d.k = s.k) FROM s",
        "SELECT id, ARRAY(SELECT @ || id FROM generate_series(1, 2))::text FROM s",
        "SELECT id, a FROM s, LATERAL (SELECT @ AS a FROM d WHERE d.k = s.k GROUP BY n) x",
        "SELECT id, @ AS a, (SELECT @ FROM d WHERE d.n = s.k) AS b, (SELECT @ FROM d WHERE d.n = s.k + 1) AS c FROM s",
        "SELECT id, (SELECT (SELECT @ FROM d e WHERE e.n = d.k) FROM d WHERE d.n = s.k) FROM s",
        "SELECT id, (SELECT @ || a FROM d WHERE d.n = s.k) FROM (SELECT *, @ AS a FROM s) s",
        "SELECT id FROM s WHERE (SELECT @ FROM d WHERE d.n = s.k) <> ''",
        "WITH w AS (SELECT id, @ AS a FROM s) SELECT x.id, x.a, y.a AS b FROM w x JOIN w y USING (id)"
      })
  void anAnswerInASubqueryBelongsToItsOuterRow(String shape) throws Exception {
    createTables();
    String query = shape.replace("@", JOKE);
    String refresh = "REFRESH MATERIALIZED VIEW jokes";
    long first = callsOf(query);
    assertThat(callsOf("CREATE MATERIALIZED VIEW jokes AS " + query)).isEqualTo(first);

    sql.run("INSERT INTO s VALUES (-1, 1), (0, 2)");
    long more = callsOf(query) - first;
    assertThat(callsOf(refresh)).isEqualTo(more);
    assertThat(sql.rows("SELECT * FROM jokes"))
        .containsExactlyInAnyOrderElementsOf(sql.rows(query));

    sql.run("DELETE FROM s WHERE id IN (1, 6)");
    sql.run("OPTIMIZE s");
    assertThat(callsOf(refresh)).isZero();
  }

  @Test
  void anAnswerAboutACorrelatedUnionIsKept() throws Exception {
    createTables();
    String union = "SELECT n FROM d WHERE n = s.k UNION SELECT n FROM d WHERE n = s.k + 1";
    sql.run(
        "CREATE MATERIALIZED VIEW jokes AS SELECT id, a FROM s, LATERAL (SELECT %s || id AS a FROM (%s) u) x"
            .formatted(JOKE, union));
    sql.run("DELETE FROM s WHERE id = 1");
    sql.run("OPTIMIZE s");

    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachRowOfAGeneratedViewKeepsAnAnswerOfItsOwn(int seed) throws Exception {
    var queries = new RandomAnswerQueries(seed, cluster.dir());
    for (int i = 0; i < 8; i++) {
      Generated query = queries.next(sql);
      long before = numbers.replies();
      sql.run("CREATE MATERIALIZED VIEW jokes AS " + query.asking(NumberingGateway.MODEL, "view"));
      List<List<String>> rows = sql.rows("SELECT a FROM jokes");
      assertThat(rows).as(query.sql()).hasSize((int) query.rows()).doesNotHaveDuplicates();

      // The other rows move to a new file, and the view must compute all of its own again.
      sql.run("INSERT INTO keys_a VALUES (99); OPTIMIZE keys_a; DELETE FROM keys_a WHERE k = 99");
      sql.run("REFRESH MATERIALIZED VIEW jokes WITH NO DATA; REFRESH MATERIALIZED VIEW jokes");

      assertThat(sql.rows("SELECT a FROM jokes"))
          .as(query.sql())
          .containsExactlyInAnyOrderElementsOf(rows);
      assertThat(numbers.replies() - before).as(query.sql()).isEqualTo(query.rows());
      sql.run("DROP MATERIALIZED VIEW jokes");
    }
  }

  /** Each view shows those of three rows that {@code shown} lists. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noAnswerShowsInTwoViewsOrReturnsOnceReplaced(int seed) throws Exception {
    var random = new Random(seed);
    sql.run("CREATE SCHEMA lives%1$d; SET search_path = lives%1$d".formatted(seed));
    sql.run(
        "CREATE TABLE items AS SELECT generate_series(1, 3) AS n; CREATE TABLE shown AS TABLE items");
    // By name, the answer that each of a view's rows has had since they were last replaced.
    Map<String, Map<String, String>> views = new HashMap<>();
    Set<String> seen = new HashSet<>();

    for (int step = 0; step < 30; step++) {
      String name = "v" + random.nextInt(2);
      String other = name.equals("v0") ? "v1" : "v0";
      int action = random.nextInt(5);
      sql.run(
          "TRUNCATE shown; INSERT INTO shown SELECT n FROM items WHERE n <> " + random.nextInt(4));
      if (!views.containsKey(name)) {
        sql.run(
            "CREATE MATERIALIZED VIEW %s AS SELECT n, ai_complete('Pick', model => '%s') FROM items WHERE n IN (TABLE shown)"
                .formatted(name, NumberingGateway.MODEL));
        views.put(name, new HashMap<>());
      } else if (action == 0) {
        sql.run("DROP MATERIALIZED VIEW " + name);
        views.remove(name);
      } else if (action == 1 && !views.containsKey(other)) {
        sql.run("ALTER MATERIALIZED VIEW %s RENAME TO %s".formatted(name, other));
        views.put(other, views.remove(name));
      } else if (action == 2) {
        sql.run(
            "SET model_cache = 'off'; REFRESH MATERIALIZED VIEW %s; RESET model_cache"
                .formatted(name));
        views.put(name, new HashMap<>());
      } else {
        sql.run("REFRESH MATERIALIZED VIEW " + name);
      }

      for (var view : views.entrySet()) {
        for (List<String> row : sql.rows("TABLE " + view.getKey())) {
          String kept = view.getValue().putIfAbsent(row.getFirst(), row.getLast());
          assertThat(kept == null ? seen.add(row.getLast()) : kept.equals(row.getLast()))
              .as("at step %d, %s shows %s, and had %s", step, view.getKey(), row, kept)
              .isTrue();
        }
      }
    }
  }

  private static final String DRAW = "ai_complete(%s, model => 'numbering')";
  private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW jokes AS ";

  private void createNotes() throws SQLException {
    sql.run(
        """
        DROP TABLE IF EXISTS notes, replies CASCADE;
        CREATE TABLE notes AS SELECT i AS id, 'note ' || i AS body, i % 2 AS a, i % 3 AS b FROM generate_series(1, 6) i;
        CREATE TABLE replies AS SELECT id, 'reply ' || id AS body FROM notes""");
  }

  /** The plain way is a map from a column and a row to the answer that it first had. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachColumnKeepsItsAnswersThroughGeneratedReplacements(int seed) throws Exception {
    createNotes();
    var random = new Random(seed);
    String ofNote = DRAW.formatted("n.body");
    String ofReply = DRAW.formatted("r.body");
    Map<String, String> calls =
        new TreeMap<>(Map.of("p", ofNote, "q", ofNote, "s", ofReply, "t", ofReply));
    List<String> forms = List.of("%s", "trim(%s)", "CASE WHEN n.id > 0 THEN %s END");
    List<String> joins =
        List.of(
            "notes n JOIN replies r ON n.id = r.id",
            "replies r JOIN notes n ON n.id = r.id",
            "replies r RIGHT JOIN notes n ON n.id = r.id");
    List<String> wholes =
        List.of("%s", "WITH w AS (%s) TABLE w", "SELECT * FROM (%s) x ORDER BY id");
    Map<String, Map<String, String>> shown = new HashMap<>();
    for (int round = 0; round < 8; round++) {
      List<String> names = new ArrayList<>(calls.keySet());
      // A column that came as its like went would be that one under a new name.
      if (round % 2 == 1) {
        names.remove(random.nextInt(names.size()));
      }
      shown.keySet().retainAll(names);
      List<String> columns = new ArrayList<>(List.of("n.id"));
      for (String name : names) {
        columns.add(forms.get(random.nextInt(3)).formatted(calls.get(name)) + " AS " + name);
      }
      if (round > 0 && random.nextBoolean()) {
        columns.add(
            "(SELECT o.id FROM notes o WHERE o.id < n.id ORDER BY 1 DESC LIMIT 1) AS earlier");
      }
      Collections.shuffle(columns, random);
      String query =
          wholes
              .get(random.nextInt(3))
              .formatted(
                  "SELECT %s FROM %s"
                      .formatted(String.join(", ", columns), joins.get(random.nextInt(3))));
      boolean hasNewColumn = !shown.keySet().containsAll(names);
      long before = numbers.replies();

      sql.run(REPLACE + query);

      for (String name : names) {
        Map<String, String> now = new HashMap<>();
        sql.rows("SELECT id, %s FROM jokes".formatted(name))
            .forEach(r -> now.put(r.get(0), r.get(1)));
        assertThat(now)
            .as("%s in %s", name, query)
            .isEqualTo(shown.computeIfAbsent(name, _ -> now));
      }
      assertThat(shown.values().stream().flatMap(each -> each.values().stream()))
          .doesNotHaveDuplicates();
      assertThat(hasNewColumn || numbers.replies() == before).as(query).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          a, b, @ AS x FROM notes GROUP BY 1, 2                   ; b, a, @ AS x FROM notes GROUP BY 1, 2
          id % 2 AS a, id % 3 AS b, @ AS x FROM notes GROUP BY 1, 2 ; id % 3 AS b, id % 2 AS a, @ AS x FROM notes GROUP BY 1, 2
          a, b, @ AS x FROM (SELECT DISTINCT a, b FROM notes) d    ; a, b, @ AS x FROM (SELECT DISTINCT b, a FROM notes) d
          a, b, @ AS x FROM notes WHERE id < 3 UNION ALL SELECT a, b, @ FROM notes WHERE id >= 3 ; a, b, @ AS x FROM notes WHERE id >= 3 UNION ALL SELECT a, b, @ FROM notes WHERE id < 3
          n.a, n.b, @ AS x FROM notes n JOIN replies s ON s.id = n.id JOIN replies r ON r.id = 7 - n.id ; n.a, n.b, @ AS x FROM notes n JOIN replies r ON r.id = 7 - n.id JOIN replies s ON s.id = n.id
          a, 1 AS b, @ AS x FROM notes UNION ALL SELECT a, 2, @ FROM notes ; a, 2 AS b, @ AS x FROM notes UNION ALL SELECT a, 1, @ FROM notes
          a, b, @ AS x FROM (TABLE notes UNION ALL SELECT * FROM notes WHERE id < 3) u GROUP BY 1, 2 ; a, b, @ AS x FROM (SELECT * FROM notes WHERE id < 3 UNION ALL TABLE notes) u GROUP BY 1, 2
          n.a, n.b, @ AS x FROM notes n JOIN notes s ON s.b = n.b AND s.a = 0 JOIN notes r ON r.b = n.b AND r.a = 1 ; n.a, n.b, @ AS x FROM notes n JOIN notes r ON r.b = n.b AND r.a = 1 JOIN notes s ON s.b = n.b AND s.a = 0
          a, b, @ AS x FROM notes                                  ; a, b, @ AS x, top FROM notes, (SELECT id AS top FROM replies ORDER BY 1 LIMIT 1) r
          """)
  void rowsKeepTheirAnswersWhenTheirKeysAreWrittenOtherwise(String first, String second)
      throws Exception {
    createNotes();
    String joke = DRAW.formatted("'Joke'");
    sql.run(REPLACE + "SELECT " + first.replace("@", joke));
    var rows = sql.rows("SELECT a, b, x FROM jokes ORDER BY x");
    long before = numbers.replies();

    sql.run(REPLACE + "SELECT " + second.replace("@", joke));
    sql.run("REFRESH MATERIALIZED VIEW jokes WITH NO DATA; REFRESH MATERIALIZED VIEW jokes");

    assertThat(sql.rows("SELECT a, b, x FROM jokes ORDER BY x")).isEqualTo(rows);
    assertThat(numbers.replies()).isEqualTo(before);
  }

  private void assertRefused(String statement, String remedy) throws SQLException {
    long before = numbers.replies();
    assertThatThrownBy(() -> sql.run(statement))
        .hasFieldOrPropertyWithValue("SQLState", "55000")
        .hasMessageContaining(remedy);
    assertThat(numbers.replies()).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          id, trim(@) AS x FROM notes n              ; id, trim(@) AS x FROM notes n JOIN replies USING (id)
          @ AS x FROM (SELECT body FROM notes WHERE b = 0 UNION ALL SELECT body FROM notes WHERE b = 1 UNION ALL SELECT body FROM notes WHERE b = 2) n ; @ AS x FROM (SELECT body FROM notes WHERE b = 0 UNION ALL SELECT body FROM notes WHERE b = 2) n
          @ AS x FROM (SELECT body FROM notes UNION ALL SELECT upper(body) FROM notes) n ; @ AS x FROM (SELECT upper(body) AS body FROM notes UNION ALL SELECT body FROM notes) n
          @ AS x FROM (SELECT body FROM notes WHERE id < 3 UNION ALL SELECT body FROM notes WHERE id > 3) n ; @ AS x FROM (SELECT body FROM notes WHERE id >= 4 UNION ALL SELECT body FROM notes WHERE id <= 2) n
          @ AS x FROM (VALUES ('de'), ('fr')) n (body) ; @ AS x FROM (VALUES ('ar'), ('de'), ('fr')) n (body)
          id, @ AS x FROM notes n ; id, @ AS x FROM (SELECT id, coalesce(o.body, r.body) AS body FROM notes o LEFT JOIN replies r USING (id)) n
          @ AS x FROM unnest(ARRAY['de', 'fr']) n (body) ; @ AS x FROM unnest(ARRAY['ar', 'de', 'fr']) n (body)
          id, @ AS x, @ AS y FROM notes n            ; id, @ AS z FROM notes n
          id, x FROM (SELECT id, @ AS x FROM notes n) s WHERE x > '' ; id, x FROM (SELECT id, @ AS x FROM notes n JOIN replies USING (id)) s WHERE x > ''
          @ AS x FROM notes n                        ; @ AS x FROM notes n JOIN replies USING (id)
          @ AS x FROM (TABLE replies UNION ALL SELECT id, body FROM notes) n ; @ AS x FROM (SELECT id, body FROM notes UNION ALL TABLE replies) n
          """)
  void aReplacementThatWouldLoseAnswersIsRefusedBeforeAnyCall(String first, String second)
      throws Exception {
    createNotes();
    sql.run(REPLACE + "SELECT " + first.replace("@", DRAW.formatted("n.body")));
    String replace = REPLACE + "SELECT " + second.replace("@", DRAW.formatted("n.body"));

    assertRefused(replace, "model_cache = 'off'");
    sql.run(replace + " WITH NO DATA");
    assertRefused("REFRESH MATERIALIZED VIEW jokes", "model_cache = 'off'");
    assertRefused("REFRESH MATERIALIZED VIEW jokes KEEP ANSWERS", "model_cache = 'off'");
    sql.run("SET model_cache = 'off'; REFRESH MATERIALIZED VIEW jokes");
  }

  @Test
  @KnownBug(value = "Z6988", failure = "answers that were lost.* Expecting empty but was")
  void swappingJoinsThatDifferInARangeLosesNoAnswer() throws Exception {
    createNotes();
    String early = " JOIN replies e ON e.id % 3 = n.b AND e.id < 4";
    String late = " JOIN replies l ON l.id % 3 = n.b AND l.id > 3";
    String select = "SELECT %s AS x FROM notes n".formatted(DRAW.formatted("n.body"));

    assertKeptOrRefused(select + early + late, select + late + early);
  }

  @Test
  @KnownBug(value = "Z6988", failure = "answers that were lost.* Expecting empty but was")
  void aNewFirstNumberInAnUnnestedListLosesNoAnswer() throws Exception {
    String select = "SELECT %s AS x FROM ".formatted(DRAW.formatted("'Count to ' || n"));

    assertKeptOrRefused(select + "unnest(ARRAY[20, 30]) n", select + "unnest(ARRAY[10, 20, 30]) n");
  }

  private void assertKeptOrRefused(String first, String second) throws SQLException {
    sql.run(REPLACE + first);
    List<List<String>> lost = new ArrayList<>(sql.rows("SELECT x FROM jokes"));
    try {
      sql.run(REPLACE + second);
    } catch (SQLException refusal) {
      assertThat(refusal.getSQLState()).isEqualTo("55000");
    }
    lost.removeAll(sql.rows("SELECT x FROM jokes"));
    assertThat(lost).as("answers that were lost").isEmpty();
  }

  /** The session moves from a zone's late evening to another's next day, far from any midnight. */
  @Test
  @KnownBug(value = "Z6989", failure = "would replace the random answers .* told apart in another")
  void aViewOfTodayAndYesterdayIsRefreshedOnTheNextDay() throws Exception {
    int hoursAhead = Math.floorMod(33 - OffsetTime.now(ZoneOffset.UTC).getHour(), 24) - 12;
    String zone = "SET timezone = 'Etc/GMT%+d'";
    sql.run(zone.formatted(-hoursAhead));
    sql.run(
        REPLACE
            + "SELECT day, %s AS x FROM (VALUES (current_date), (current_date - 1)) d (day)"
                .formatted(DRAW.formatted("day::text")));
    var today = sql.rows("SELECT * FROM jokes WHERE day = current_date");

    sql.run(zone.formatted(-hoursAhead - 3));
    sql.run("REFRESH MATERIALIZED VIEW jokes");

    assertThat(sql.rows("SELECT * FROM jokes WHERE day < current_date")).isEqualTo(today);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "SUBMIT JOB j AS %s; WAIT FOR JOB j; DROP JOB j"})
  void rowsKeepTheirAnswersThroughANewJoinOnceTheUserSaysSo(String way) throws Exception {
    createNotes();
    String columns =
        "SELECT id, now() AS made, %s AS x, %<s AS y".formatted(DRAW.formatted("n.body"));
    String joined = REPLACE + columns + ", r.body FROM notes n JOIN replies r USING (id)";
    String answers = "SELECT id, x, y FROM jokes WHERE id < 6 ORDER BY id";
    sql.run(REPLACE + columns + " FROM notes n");
    var rows = sql.rows(answers);
    long before = numbers.replies();

    assertRefused(joined, "KEEP ANSWERS");
    sql.run(joined + " WITH NO DATA");
    sql.run(way.formatted("REFRESH MATERIALIZED VIEW jokes KEEP ANSWERS EXCEPT WHERE id = 6"));
    assertThat(sql.rows(answers)).isEqualTo(rows);
    assertThat(numbers.replies() - before).isEqualTo(2);

    sql.run("UPDATE notes SET body = 'edited' WHERE id = 5; OPTIMIZE notes");
    sql.run(way.formatted("REFRESH MATERIALIZED VIEW jokes"));
    sql.run(joined.replace("now()", "(SELECT now() FROM notes o WHERE o.id = n.id LIMIT 1)"));
    assertThat(sql.rows(answers)).startsWith(rows.get(0), rows.get(1), rows.get(2), rows.get(3));
    assertThat(numbers.replies() - before).isEqualTo(4);
  }

  /** The plain way is the same statement without the test. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTestOfAGeneratedCallBuysNoSecondAnswer(int seed) throws Exception {
    createNotes();
    var random = new Random(seed);
    sql.run(
        """
        CREATE VIEW prompts AS SELECT body AS words FROM replies WHERE id = 1;
        CREATE OR REPLACE FUNCTION prompt() RETURNS text RETURN (SELECT 'Be brief.' LIMIT 1)""");
    List<String> texts =
        List.of(
            "body",
            DRAW.formatted("body"),
            "body || (SELECT words FROM prompts)",
            "body || (SELECT r.body FROM replies r WHERE r.id >= notes.id ORDER BY 1 LIMIT 1)",
            "body || ARRAY(SELECT id FROM replies ORDER BY 1)::text",
            "body || prompt()");
    List<String> shapes =
        List.of(
            "SELECT @, ai_error(@) FROM notes",
            "SELECT ai_source(@), @ FROM notes",
            "SELECT @ FROM notes WHERE ai_error(@) IS NULL",
            "SELECT ai_source(@), ai_error(@) FROM notes",
            "SELECT a, ai_error(@) FROM (SELECT id, body, @ AS a FROM notes) notes",
            "WITH w AS (SELECT id, body, @ AS a FROM notes) SELECT a, ai_error(@) FROM w notes",
            "SELECT a, ai_error(@) FROM generate_series(1, 9) g LEFT JOIN (SELECT id, body, @ AS a FROM notes) notes ON g = id");
    sql.run("SET model_error_policy = 'null'");
    for (String text : texts) {
      for (int i = 0; i < 3; i++) {
        String query = shapes.get(random.nextInt(shapes.size())).replace("@", DRAW.formatted(text));
        long before = numbers.replies();

        sql.run(
            random.nextBoolean()
                ? query
                : "CREATE MATERIALIZED VIEW jokes AS " + query + "; DROP MATERIALIZED VIEW jokes");

        assertThat(numbers.replies() - before).as(query).isEqualTo(text.contains("ai_") ? 12 : 6);
      }
    }
  }

  @Test
  void exceptWherePicksKeptAnswersAndExcusesNoOthers() throws Exception {
    createNotes();
    String query =
        REPLACE + "SELECT id, %s AS c, " + DRAW.formatted("n.body") + " AS x FROM notes n";
    String join = " JOIN replies USING (id) WITH NO DATA";
    String keep = "REFRESH MATERIALIZED VIEW jokes KEEP ANSWERS";
    String others = "SELECT x FROM jokes WHERE id <> 3 ORDER BY id";
    sql.run(query.formatted("a"));
    var rows = sql.rows(others);
    long before = numbers.replies();

    sql.run(query.formatted("a + 2") + join);
    assertRefused(keep + " EXCEPT WHERE id = 3", "no row has the same other columns");
    sql.run(query.formatted("a") + join + "; " + keep + "; " + keep + " EXCEPT WHERE id = 3");

    assertThat(sql.rows(others)).isEqualTo(rows);
    assertThat(sql.number("SELECT x::int FROM jokes WHERE id = 3")).isEqualTo(before + 1);
  }

  @Test
  void renamesAndNewColumnsOfItsTablesChangeNoKey() throws Exception {
    createNotes();
    sql.run(
        REPLACE
            + "SELECT a, %s FROM notes JOIN replies USING (id) GROUP BY a"
                .formatted(DRAW.formatted("a::text")));
    long before = numbers.replies();

    sql.run("ALTER TABLE notes DROP COLUMN body; ALTER TABLE notes RENAME COLUMN a TO c");
    sql.run("ALTER TABLE notes RENAME TO moved; REFRESH MATERIALIZED VIEW jokes");
    sql.run("DROP TABLE moved CASCADE");

    assertThat(numbers.replies()).isEqualTo(before);
  }

  @Test
  void aCreateThatFailedLeavesItsAnswersToTheNext() throws Exception {
    String create =
        "CREATE MATERIALIZED VIEW jokes AS SELECT n, %s FROM generate_series(1, 3) n"
            .formatted(JOKE);
    assertThat(callsOf("BEGIN; %s; ROLLBACK".formatted(create))).isEqualTo(3);
    assertThat(callsOf(create)).isZero();
    assertThat(
            callsOf(
                "BEGIN; DROP MATERIALIZED VIEW jokes; %1$s; DROP MATERIALIZED VIEW jokes; %1$s; COMMIT"
                    .formatted(create)))
        .isEqualTo(6);
  }

  @Test
  void onlyARefreshWithTheCacheOffReplacesItsAnswers() throws Exception {
    sql.run(
        "CREATE MATERIALIZED VIEW jokes AS SELECT n, %s FROM generate_series(1, 3) n"
            .formatted(JOKE));
    String refresh = "REFRESH MATERIALIZED VIEW jokes";

    assertThat(callsOf("CLEAR MODEL CACHE; " + refresh)).isZero();
    assertThat(callsOf("SET model_cache = 'off'; " + refresh)).isEqualTo(3);
  }
}
