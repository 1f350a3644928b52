package dev.lanternfish.acceptance.execution;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATE OR REPLACE MATERIALIZED VIEW, and how it and KEEP ANSWERS meet the other features. */
@Timeout(300)
class ReplacedViewsTest {
  private static final int TEXTS = 40;
  private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW v AS ";
  private static final String REFRESH = "REFRESH MATERIALIZED VIEW v";
  private static final String KEEP = REFRESH + " KEEP ANSWERS";
  private static final String LABELLED =
      "SELECT id, ai_classify(body, ARRAY(SELECT name FROM topics)) AS topic FROM notes";
  private static final Pattern LEFT = Pattern.compile("left: calls (\\d+)");

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(5000);
  @AutoClose private static final NumberingGateway numbers = new NumberingGateway();
  private static final Rig rig = new Rig(cluster);
  @AutoClose private final Sql sql = cluster.connect();

  ReplacedViewsTest() throws Exception {
    sql.run(
        """
        SET model_hedging = off; CLEAR MODEL CACHE;
        DROP TABLE IF EXISTS notes, topics CASCADE;
        CREATE MODEL IF NOT EXISTS warm WITH (gateway = 'main', name = 'quill-small', temperature = 0.7);
        CREATE TABLE topics AS SELECT unnest(ARRAY['a', 'b']) AS name;
        CREATE TABLE notes AS SELECT n AS id, n % 4 AS team, 'note ' || n AS body FROM generate_series(1, 40) n""");
  }

  /** The calls that EXPLAIN says are left to pay for. */
  static long foretold(String plan) {
    Matcher left = LEFT.matcher(plan);
    return left.find() ? Long.parseLong(left.group(1)) : plan.contains("calls: none") ? 0 : -1;
  }

  private long foretoldFor(String statement) throws SQLException {
    return foretold(
        sql.rows("EXPLAIN " + statement).stream().map(List::getFirst).collect(joining("\n")));
  }

  private long callsOf(String statement) throws SQLException {
    long before = rig.calls();
    sql.run(statement);
    return rig.calls() - before;
  }

  private AbstractThrowableAssert<?, ?> assertFails(String statement, String state) {
    return assertThatThrownBy(() -> sql.run(statement))
        .as(statement)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReplacedViewEqualsItsQueryAndPaysOnlyForNewQuestions(int seed) throws Exception {
    var random = new Random(seed);
    List<String> columns =
        new ArrayList<>(
            List.of(
                "team",
                "body AS text",
                "id::text AS code",
                "ARRAY[id] AS ids",
                "ai_summarize(body) AS gist",
                "upper(ai_sentiment(body)) AS mood",
                "ai_classify(body, ARRAY(SELECT name FROM topics)) AS topic"));
    Set<String> asked = new HashSet<>();
    for (int round = 0; round < 5; round++) {
      Collections.shuffle(columns, random);
      List<String> chosen = new ArrayList<>(columns.subList(0, random.nextInt(1, 6)));
      chosen.add(random.nextInt(chosen.size()), "id");
      String query =
          "SELECT %s FROM notes %s"
              .formatted(String.join(", ", chosen), random.nextBoolean() ? "ORDER BY id" : "")
              .replace("id::text", random.nextBoolean() ? "id::text" : "-id");
      long calls = TEXTS * chosen.stream().filter(c -> c.contains("ai_") && asked.add(c)).count();
      sql.run("CLEAR MODEL CACHE");
      if (round > 0) {
        assertThat(foretoldFor(REPLACE + query)).as(query).isEqualTo(calls);
      }
      List<String> ways =
          List.of(
              "%s",
              "SUBMIT JOB j AS %s; WAIT FOR JOB j; DROP JOB j", "%s WITH NO DATA; " + REFRESH);
      assertThat(callsOf(ways.get(random.nextInt(ways.size())).formatted(REPLACE + query)))
          .as(query)
          .isEqualTo(calls);
      assertThat(sql.rows("TABLE v"))
          .as(query)
          .containsExactlyInAnyOrderElementsOf(sql.rows(query));
      if (round == 0) {
        sql.run("CREATE VIEW above AS SELECT id FROM v");
        sql.run(
            "CREATE MATERIALIZED VIEW jokes AS SELECT id, ai_complete('' || id, model => 'warm') FROM v");
      }
      assertThat(sql.number("SELECT sum(id) FROM above")).isEqualTo(820);
      sql.run("REFRESH MATERIALIZED VIEW jokes");
      assertThat(sql.number("SELECT sum(id) FROM jokes")).isEqualTo(820);
    }
  }

  @Test
  void randomAnswersStayWithTheirColumnsAndThoseOfViewsAboveWithTheirRows() throws Exception {
    numbers.createModel(sql);
    String draw = "ai_complete(body, model => '%s')".formatted(NumberingGateway.MODEL);
    sql.run(REPLACE + "SELECT id, body, %s AS a, %<s AS b FROM notes".formatted(draw));
    sql.run("CREATE MATERIALIZED VIEW above AS SELECT id, %s FROM v".formatted(draw));
    String answers = "SELECT v.id, b, ai_complete FROM v JOIN above USING (id) ORDER BY 1";
    var first = sql.rows(answers);
    for (String list :
        List.of(
            "team, id, @ AS c, @ AS b, @ AS a, body",
            "id, body, @ AS b, ai_classify(body, ARRAY(SELECT name FROM topics)) AS topic")) {
      sql.run(REPLACE + "SELECT %s FROM notes".formatted(list.replace("@", draw)));
      sql.run("REFRESH MATERIALIZED VIEW above");
      assertThat(sql.rows(answers)).as(list).isEqualTo(first);
    }
    sql.run("INSERT INTO topics VALUES ('c'); " + KEEP + "; REFRESH MATERIALIZED VIEW above");
    assertThat(sql.rows(answers)).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT team FROM v     ; SELECT id FROM notes                     ; 2BP01
          SELECT team FROM v     ; SELECT id, team::text FROM notes         ; 2BP01
          SELECT * FROM v        ; SELECT id FROM notes                     ; 2BP01
          SELECT to_jsonb(v) FROM v ; SELECT id, team, body FROM notes      ; 2BP01
          SELECT id, team FROM v ; TABLE above                              ; 42P17
          SELECT id FROM v       ; SELECT id, 1 / (id - 7) AS team FROM notes ; 22012
          """)
  void aReplacementThatFailsChangesNothing(String above, String query, String state)
      throws Exception {
    sql.run(REPLACE + "SELECT id, team FROM notes; CREATE VIEW above AS " + above);
    var rows = sql.rows("TABLE above ORDER BY 1");
    assertFails(REPLACE + query, state);
    sql.run(REFRESH);
    assertThat(sql.rows("TABLE above ORDER BY 1")).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void itKeepsItsGrantsRulesCommentsAndPartitionsAndNeedsItsOwner() throws Exception {
    sql.run(
        """
        CREATE USER reader PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO reader;
        CREATE MATERIALIZED VIEW v WITH (partitioning = 'team') AS SELECT id, team, body FROM notes;
        GRANT SELECT ON v TO reader; COMMENT ON COLUMN v.body IS 'secret';
        ALTER TABLE v ALTER body SET (models = 'warm')""");
    sql.run(REPLACE + "SELECT body::varchar(30), team FROM notes");
    assertFails("SELECT ai_summarize(body) FROM v", "42501");
    assertThat(sql.rows("SELECT col_description('v'::regclass, 1)"))
        .containsExactly(List.of("secret"));
    try (var reader =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "reader", "p"))) {
      assertThat(reader.rows("TABLE v")).hasSize(TEXTS);
      assertThatThrownBy(() -> reader.run(REPLACE + "SELECT 1 AS team"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
    String partitioned = REPLACE.replace(" AS", " WITH (partitioning = '%s') AS TABLE notes");
    sql.run(partitioned.formatted("team"));
    assertFails(partitioned.formatted("id"), "0A000");
    assertFails("CREATE OR REPLACE MATERIALIZED VIEW notes AS SELECT 1", "42809");
  }

  @Test
  void noEarlierJobBuysAQueryThatWasReplacedWithNoData() throws Exception {
    sql.run(REPLACE + "SELECT id, ai_summarize(body) AS gist FROM notes");
    sql.run("INSERT INTO notes VALUES (41, 1, 'new')");
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      sql.run("SUBMIT JOB early AS " + REFRESH);
      sql.run(
          REPLACE
              + "SELECT id, ai_summarize(body, instructions => 'Be brief.') AS gist FROM notes WITH NO DATA");
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    assertFails("WAIT FOR JOB early", "40001");
    assertFails("TABLE v", "55000");
    sql.run("DROP JOB early");
    assertThat(callsOf(KEEP)).isZero();
    assertThat(sql.rows("TABLE v")).hasSize(TEXTS + 1);
  }

  @Test
  void aJobThatLosesItsKeptAnswersSaysSo() throws Exception {
    sql.run(REPLACE + "SELECT id, ai_summarize(body) AS gist FROM notes");
    sql.run(
        REPLACE
            + "SELECT id, ai_summarize(body, instructions => 'Be brief.') AS gist FROM notes WITH NO DATA");
    sql.run(KEEP);
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      sql.run("SUBMIT JOB picky AS " + KEEP + " EXCEPT WHERE id = 1");
      sql.run(KEEP + " EXCEPT WHERE false");
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB picky"))
        .hasMessageContaining("another refresh changed the view's kept answers");
    sql.run("DROP JOB picky");
  }

  @Test
  void aReplacingJobGoesOnAfterARefreshOvertakesIt() throws Exception {
    sql.run(REPLACE + "SELECT id FROM notes");
    String query = "SELECT ai_summarize(body) AS gist, id FROM notes";
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      sql.run("SUBMIT JOB slow AS " + REPLACE + query);
      sql.run("INSERT INTO notes VALUES (41, 1, 'new'); " + REFRESH);
      assertThat(sql.rows("SELECT * FROM v WHERE id = 41")).containsExactly(List.of("41"));
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    sql.run("WAIT FOR JOB slow; DROP JOB slow");
    assertThat(sql.rows("TABLE v")).containsExactlyInAnyOrderElementsOf(sql.rows(query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          ai_classify(body, @) AS topic FROM notes                 ; ai_classify(body, @) AS renamed FROM notes
          ai_summarize(body) AS topic FROM notes                   ; ai_classify(body, @) AS topic FROM notes
          upper(ai_classify(body, @)) AS topic FROM notes          ;
          id FROM notes WHERE ai_classify(body, @) = 'a'           ;
          ai_classify(body, @ || body) AS topic FROM notes         ;
          ai_classify(max(body), @) AS topic FROM notes GROUP BY team ;
          DISTINCT ai_classify(body, @) AS topic FROM notes        ;
          ai_classify(body, @, model => 'warm') AS topic FROM notes ;
          ai_classify(body, @, agreement => 0.9) AS topic FROM notes ;
          ai_classify(body, @) AS one, ai_classify(ai_classify(body, @), @ || 'z'::text) FROM notes ;
          """)
  void whatCannotBeKeptIsRefusedBeforeAnyCall(String before, String after) throws Exception {
    sql.run(REPLACE + "SELECT " + before.replace("@", "ARRAY['a', 'b']"));
    sql.run(
        REPLACE
            + "SELECT %s WITH NO DATA"
                .formatted((after == null ? before : after).replace("@", "ARRAY['a', 'b', 'c']")));
    long calls = rig.calls();
    assertFails(KEEP, "0A000");
    assertFails("EXPLAIN " + KEEP, "0A000");
    assertThat(rig.calls()).isEqualTo(calls);
  }

  @Test
  void listsThatDifferByRowCountAsChangedWithTheirTable() throws Exception {
    sql.run(
        REPLACE
            + "SELECT id, ai_classify(body, ARRAY(SELECT name FROM topics WHERE length(name) <= team + 1)) FROM notes");
    assertThat(callsOf(KEEP)).isZero();
    sql.run("INSERT INTO topics VALUES ('cc')");
    assertFails(KEEP, "0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, strictly(body) AS topic FROM notes",
        "* FROM plain",
        "* FROM (WITH l AS (SELECT array_agg(name) AS names FROM topics), n AS (SELECT id, ai_classify(body, (TABLE l)) FROM notes) TABLE n) n",
        "id, ai_classify(body, names) AS topic FROM notes, (SELECT array_agg(name) AS names FROM topics) t",
        "id, ai_labels(body, ARRAY(SELECT name FROM topics)) AS topic FROM notes",
        "id, ai_score(body, (SELECT max(name) FROM topics)) AS topic FROM notes ORDER BY id LIMIT 10",
        "id, ai_classify(ai_summarize(body), ARRAY(SELECT name FROM topics)) AS topic FROM notes",
        "id, topic, ai_summarize(topic || id) FROM (SELECT id, ai_classify(body, ARRAY(SELECT name FROM topics)) AS topic FROM notes) n"
      })
  void aNewLabelCostsNothingInOtherShapes(String query) throws Exception {
    sql.run(
        "CREATE OR REPLACE FUNCTION strictly(t text) RETURNS text STRICT RETURN ai_classify(t, ARRAY(SELECT name FROM topics))");
    sql.run("CREATE VIEW plain AS " + LABELLED);
    sql.run(REPLACE + "SELECT " + query);
    var rows = sql.rows("TABLE v ORDER BY id");
    sql.run("CLEAR MODEL CACHE; INSERT INTO topics VALUES ('c')");
    assertThat(callsOf(KEEP) + callsOf(REFRESH)).isZero();
    assertThat(sql.rows("TABLE v ORDER BY id")).isEqualTo(rows);
  }

  @Test
  void aStoppedKeepResumesAndLaterRefreshesAreByRows() throws Exception {
    sql.run(REPLACE + LABELLED + "; INSERT INTO topics VALUES ('c')");
    var rows = sql.rows("TABLE v ORDER BY id");
    long before = rig.calls();
    sql.run("SET max_model_calls = 5; SUBMIT JOB j AS " + KEEP + " EXCEPT WHERE id > 20");
    assertFails("WAIT FOR JOB j", "53400");
    assertThat(sql.rows("TABLE v ORDER BY id")).isEqualTo(rows);
    sql.run("RESET max_model_calls; RESUME JOB j; WAIT FOR JOB j; DROP JOB j");
    assertThat(rig.calls() - before).isEqualTo(20);
    assertThat(sql.rows("SELECT * FROM v WHERE id <= 20 ORDER BY id"))
        .isEqualTo(rows.subList(0, 20));

    sql.run("DELETE FROM notes WHERE id > 2; INSERT INTO notes VALUES (41, 0, 'note 3')");
    assertThat(sql.rows("EXPLAIN " + REFRESH).getFirst().getFirst())
        .contains("only new and changed rows");
    assertThat(callsOf(REFRESH)).isZero();
    assertThat(sql.rows("SELECT topic FROM v WHERE id = 41"))
        .containsExactly(rows.get(2).subList(1, 2));
    try (PreparedStatement keep =
        sql.connection().prepareStatement(KEEP + " EXCEPT WHERE id = ?")) {
      keep.setInt(1, 41);
      keep.execute();
    }
    assertThat(rig.calls() - before).isEqualTo(21);
  }

  @Test
  void aCancelledKeepLeavesTheQuestionChanged() throws Exception {
    sql.run(REPLACE + LABELLED + "; INSERT INTO topics VALUES ('c')");
    var rows = sql.rows("TABLE v ORDER BY id");
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      long before = rig.calls();
      sql.run("SUBMIT JOB j AS " + KEEP + " EXCEPT WHERE true");
      Rig.eventually().until(() -> rig.calls() > before);
      sql.run("CANCEL JOB j; DROP JOB j");
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    sql.run(KEEP);
    assertThat(sql.rows("TABLE v ORDER BY id")).isEqualTo(rows);
  }

  @Test
  void keptAnswersHoldTheirModelUntilARefreshLeavesThemBehind() throws Exception {
    sql.run("CREATE MODEL old WITH (gateway = 'main', name = 'quill-small')");
    String query = "SELECT id, ai_summarize(body, model => '%s') AS gist, 1 AS one FROM notes";
    sql.run(REPLACE + query.formatted("old"));
    sql.run(REPLACE + query.formatted("small").replace("one", "two") + " WITH NO DATA");
    assertFails("DROP MODEL old", "2BP01");
    assertFails(KEEP + " EXCEPT WHERE two = 1", "42703");
    assertFails(KEEP + " EXCEPT WHERE ai_filter(gist, 'Is it vague?')", "0A000");
    assertThat(callsOf(KEEP)).isZero();
    assertFails("DROP MODEL old", "2BP01");
    sql.run("SET model_cache = 'off'");
    assertFails(KEEP, "0A000");
    assertThat(callsOf(REFRESH)).isEqualTo(TEXTS);
    sql.run("DROP MODEL old");
  }

  @Test
  void aModelsNewOptionsAreAChangedQuestion() throws Exception {
    sql.run("CREATE MODEL tuned WITH (gateway = 'main', name = 'quill-small')");
    sql.run(
        REPLACE
            + "SELECT id, ai_filter(body, 'Urgent?', model => 'tuned') FROM notes WHERE ai_filter(body, 'Urgent?', model => 'tuned')");
    sql.run("ALTER MODEL tuned SET (parameters = '{\"top_p\": 1}')");
    assertThat(foretoldFor(REFRESH)).isEqualTo(TEXTS);
    assertThat(callsOf(KEEP)).isZero();
  }

  @Test
  void answersAreKeptBesideFusedQuestionsAndConfidences() throws Exception {
    sql.run(
        "CREATE MODEL fused WITH (gateway = 'main', name = 'quill-small', fuse_questions = true, logprobs = true)");
    String query =
        "SELECT id, @ AS topic, ai_source(@), ai_confidence(@), ai_sentiment(body, model => 'fused'), ai_summarize(body, model => 'fused') FROM notes"
            .replace("@", "ai_classify(body, ARRAY(SELECT name FROM topics), model => 'fused')");
    sql.run(REPLACE + query + "; INSERT INTO topics VALUES ('c')");
    assertThat(callsOf(KEEP + " EXCEPT WHERE id <= 5")).isEqualTo(5);
    assertThat(
            sql.rows(
                "SELECT ai_source, count(*), count(ai_confidence) FROM v GROUP BY 1 ORDER BY 1"))
        .containsExactly(List.of("fused", "5", "5"), List.of("kept", "35", "35"));
    assertDropSays("125 paid answers");
  }

  @Test
  void keptAnswersKeepTheirConfidencesOrAreRefused() throws Exception {
    sql.run("CREATE MODEL rated WITH (gateway = 'main', name = 'quill-small', logprobs = true)");
    String call = "ai_classify(body, ARRAY(SELECT name FROM topics), model => 'rated')";
    String query =
        "SELECT id, @ AS topic, ai_confidence(@) FROM notes WHERE ai_confidence(@) > 0 AND id % 2 = 0"
            .replace("@", call);
    sql.run(REPLACE + query);
    var rows = sql.rows("TABLE v ORDER BY id");

    assertThat(callsOf("INSERT INTO topics VALUES ('c'); " + KEEP)).isZero();
    assertThat(callsOf("INSERT INTO topics VALUES ('d'); " + KEEP + "; " + REFRESH)).isZero();
    assertThat(sql.rows("TABLE v ORDER BY id")).hasSize(TEXTS / 2).isEqualTo(rows);

    sql.run(REPLACE + LABELLED + "; " + REPLACE + query + " WITH NO DATA");
    assertFails(KEEP, "0A000");
    sql.run(REPLACE + "SELECT id, %s AS topic FROM notes WITH NO DATA; ".formatted(call) + KEEP);
    assertFails(REPLACE + query, "55000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, @ AS topic FROM notes WHERE id < 5 UNION ALL SELECT id, @ FROM notes WHERE id >= 5",
        "SELECT id, @ AS topic FROM notes WHERE id IN (SELECT id FROM notes WHERE @ <> 'c')",
        "SELECT id, topic, other FROM (SELECT id, @ AS topic FROM notes) a JOIN (SELECT id, @ AS other FROM notes) b USING (id) WHERE topic = other"
      })
  void everyUseOfAQuestionGetsItsKeptAnswers(String query) throws Exception {
    sql.run(REPLACE + LABELLED + "; INSERT INTO topics VALUES ('c'); " + KEEP);
    String labels = "SELECT id, topic FROM v ORDER BY id";
    var rows = sql.rows(labels);
    String call = "ai_classify(body, ARRAY(SELECT name FROM topics))";

    assertThat(callsOf(REPLACE + query.replace("@", call)) + callsOf(REFRESH)).isZero();
    assertThat(sql.rows(labels)).isEqualTo(rows);
  }

  /** The plain way is a table, which notes no digest of any text. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, CASE WHEN team = 0 THEN ai_classify(ai_translate(body, 'French'), @) END AS topic FROM notes",
        "id, CASE WHEN team = 0 THEN ai_classify(ai_summarize((40 / (team = 0)::int + id)::text), @) END AS topic FROM notes",
        "id, CASE WHEN team = 0 THEN ai_classify((40 / (team = 0)::int + id)::text, @) END AS topic FROM notes",
        "id, CASE WHEN team = 0 THEN ai_classify(t, @) END AS topic FROM (SELECT *, ai_summarize(body) AS t FROM notes) n",
        "id, topic FROM notes LEFT JOIN (SELECT id, ai_classify(ai_summarize(concat('about ', body)), @) AS topic FROM notes WHERE team = 0) n USING (id)"
      })
  void aViewAsksAboutNoRowThatItsQuerySpares(String shape) throws Exception {
    String query = "SELECT " + shape.replace("@", "ARRAY(SELECT name FROM topics)");
    long plain = callsOf(query);
    sql.run("CLEAR MODEL CACHE");

    assertThat(callsOf(REPLACE + query)).isEqualTo(plain);
    var rows = sql.rows("TABLE v ORDER BY id");
    assertThat(callsOf("INSERT INTO topics VALUES ('c'); " + KEEP)).isZero();
    assertThat(sql.rows("TABLE v ORDER BY id")).isEqualTo(rows);
  }

  @Test
  void exceptWhereNeedsTheLastRows() throws Exception {
    sql.run(REPLACE + LABELLED + "; INSERT INTO topics VALUES ('c'); " + REFRESH + " WITH NO DATA");
    assertFails(KEEP + " EXCEPT WHERE id <= 10", "55000");
    assertThat(callsOf(KEEP) + callsOf(KEEP + " EXCEPT WHERE id <= 10")).isEqualTo(10);
  }

  @Test
  void aRefreshUnderWayDoesNotRunAQueryThatWasReplacedWithNoData() throws Exception {
    sql.run(REPLACE + LABELLED + "; INSERT INTO notes VALUES (41, 1, 'new')");
    long before = rig.calls();
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql other = cluster.connect()) {
      var refresh = new FutureTask<>(() -> other.connection().createStatement().execute(REFRESH));
      try {
        Thread.startVirtualThread(refresh);
        Rig.eventually().until(() -> rig.calls() > before);
        sql.run(REPLACE + LABELLED.replace("name", "name || '!'") + " WITH NO DATA");
      } finally {
        cluster.gateway().configure(Map.of("stalled", false));
      }
      assertThatThrownBy(refresh::get).cause().hasFieldOrPropertyWithValue("SQLState", "40001");
    }
    assertThat(rig.calls() - before).isLessThan(TEXTS);
  }

  private void assertDropSays(String notice) throws SQLException {
    try (Statement drop = sql.connection().createStatement()) {
      drop.execute("DROP MATERIALIZED VIEW v");
      assertThat(drop.getWarnings().getMessage()).contains(notice);
    }
  }

  @Test
  void aDropSaysHowManyAnswersGo() throws Exception {
    sql.run("SELECT ai_summarize(body) FROM notes WHERE id <= 10");
    sql.run(REPLACE + "SELECT ai_summarize(body) FROM notes");
    sql.run("INSERT INTO notes VALUES (41, 1, 'new'); " + REFRESH);
    assertDropSays("41 paid answers");
    sql.run(REPLACE + "SELECT ai_embed(body) FROM notes");
    assertDropSays("41 paid answers");
  }
}
