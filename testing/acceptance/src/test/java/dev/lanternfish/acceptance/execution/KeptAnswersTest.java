package dev.lanternfish.acceptance.execution;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of rows, labels, models and refreshes, against a plain model of what each text
 * was asked and what it keeps. Each refresh must give its rows, for exactly its calls, which
 * EXPLAIN must have foretold. The shared answers are cleared before each.
 */
@Timeout(300)
class KeptAnswersTest {
  private static final List<String> LABELS = List.of("a", "b", "c", "d", "e");

  /** Each gives id, topic and source, with @ for the call. */
  private record Shape(String sql, boolean hidesB) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape("SELECT id, @ AS topic, ai_source(@) AS source FROM notes WHERE open", false),
          new Shape(
              "SELECT id, @ AS topic, ai_source(@) AS source FROM notes WHERE open AND @ <> 'b'",
              true),
          new Shape(
              "SELECT id, @ AS topic, ai_source(@) AS source FROM notes LEFT JOIN teams USING (team) WHERE open ORDER BY id",
              false),
          new Shape(
              "SELECT * FROM (SELECT id, @ AS topic, coalesce(ai_error(@), ai_source(@)) AS source FROM notes WHERE open) n WHERE topic <> 'b'",
              true),
          new Shape(
              "SELECT id, topic, source FROM (SELECT *, @ AS topic, ai_source(@) AS source FROM notes WHERE open) n JOIN (VALUES ('a'), ('c'), ('d'), ('e')) v (name) ON name = topic",
              true),
          new Shape(
              "WITH a AS (SELECT * FROM notes WHERE open), b AS (SELECT id, @ AS topic, ai_source(@) AS source FROM a), c AS (SELECT * FROM b WHERE topic <> 'b') TABLE c",
              true),
          new Shape(
              "SELECT id, @ AS topic, ai_source(@) AS source, rank() OVER (ORDER BY id) FROM (SELECT id, body FROM notes WHERE open) n",
              false));

  private record Question(Set<String> labels, String model) {}

  private record Row(int id, String body, String topic) {}

  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(5000);

  private static final Rig rig = new Rig(cluster);
  @AutoClose private final Sql sql = cluster.connect();

  private final Map<Question, Set<String>> asked = new HashMap<>();
  private final Map<String, String> kept = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private List<Row> rows = List.of();
  private Question last = new Question(Set.of(), "");

  KeptAnswersTest() throws Exception {
    sql.run(
        """
        SET model_hedging = off;
        DROP TABLE IF EXISTS notes, teams, topics CASCADE;
        CREATE MODEL IF NOT EXISTS other WITH (gateway = 'main', name = 'quill-small', parameters = '{"top_p": 1}');
        CREATE TABLE topics (name text);
        CREATE TABLE teams AS SELECT n AS team FROM generate_series(0, 2) n;
        CREATE TABLE notes AS SELECT n AS id, n % 4 AS team, 'note ' || n % 40 AS body, n % 7 > 0 AS open FROM generate_series(1, 60) n""");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", SHAPES.size()));
  }

  private void run(String statement) throws SQLException {
    history.add(statement);
    sql.run(statement);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aTextKeepsItsAnswerUnlessItIsPickedOrInvalid(int seed) throws Exception {
    var random = new Random(seed * 7919L);
    Shape shape = SHAPES.get(seed % SHAPES.size());
    boolean fromTable = (seed + seed / SHAPES.size()) % 2 == 1;
    run("SET small_table_rows = " + (random.nextBoolean() ? 10 : 10_000));
    var question = new Question(Set.of("a", "b", "c"), "small");
    define(shape, question, fromTable);
    for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
      if (round > 0) {
        run(change(random));
      }
      if (round == 1 || (round > 0 && random.nextBoolean())) {
        Question before = question;
        question = another(question, random);
        if (fromTable && before.model.equals(question.model)) {
          storeLabels(question);
        } else {
          define(shape, question, fromTable);
        }
      }
      String statement = "REFRESH MATERIALIZED VIEW labelled";
      int form = round == 0 ? 0 : random.nextInt(round == 1 ? 1 : 0, 4);
      if (form == 0 && !question.equals(last)) {
        kept.clear();
      } else if (form == 1) {
        statement += " KEEP ANSWERS";
        keep(question, _ -> false);
      } else if (form > 1) {
        String label = LABELS.get(random.nextInt(LABELS.size()));
        statement += " KEEP ANSWERS EXCEPT WHERE topic = '%s' OR id %% 9 = 0".formatted(label);
        keep(question, row -> row.topic.equals(label) || row.id % 9 == 0);
      }
      refresh(statement, random.nextInt(3) == 0, shape, question);
    }
  }

  private static String change(Random random) {
    int n = random.nextInt(60);
    return switch (random.nextInt(6)) {
      case 0 ->
          "INSERT INTO notes SELECT (SELECT max(id) FROM notes) + n, 1, 'note ' || %d + n, true FROM generate_series(1, 9) n"
              .formatted(n);
      case 1 -> "DELETE FROM notes WHERE id %% 11 = %d".formatted(n % 11);
      case 2 -> "UPDATE notes SET open = NOT open WHERE id %% 5 = %d".formatted(n % 5);
      case 3 -> "UPDATE notes SET body = 'note ' || id + %d WHERE id %% 9 < 2".formatted(n);
      case 4 -> "UPDATE notes SET team = 0";
      default -> "OPTIMIZE labelled";
    };
  }

  private static Question another(Question question, Random random) {
    if (random.nextInt(4) == 0) {
      return new Question(question.labels, question.model.equals("small") ? "other" : "small");
    }
    Set<String> labels = new TreeSet<>(question.labels);
    String label = LABELS.get(random.nextInt(1, LABELS.size()));
    if (!labels.remove(label)) {
      labels.add(label);
    }
    return new Question(labels, question.model);
  }

  private static String array(Question question) {
    return question.labels.stream()
        .sorted()
        .map(Sql::literal)
        .collect(joining(", ", "ARRAY[", "]"));
  }

  private void storeLabels(Question question) throws SQLException {
    run(
        "TRUNCATE topics; INSERT INTO topics SELECT unnest(%s) ORDER BY 1 DESC"
            .formatted(array(question)));
  }

  private void define(Shape shape, Question question, boolean fromTable) throws SQLException {
    storeLabels(question);
    String call =
        "ai_classify(body, %s, model => '%s')"
            .formatted(
                fromTable ? "ARRAY(SELECT name FROM topics)" : array(question), question.model);
    run(
        "CREATE OR REPLACE MATERIALIZED VIEW labelled AS %s WITH NO DATA"
            .formatted(shape.sql.replace("@", call)));
  }

  /** The open notes, each with a plain query's answer. */
  private List<Row> plainRows(Question question) throws SQLException {
    return sql
        .rows(
            "SELECT id, body, ai_classify(body, %s, model => '%s') FROM notes WHERE open"
                .formatted(array(question), question.model))
        .stream()
        .map(row -> new Row(Integer.parseInt(row.get(0)), row.get(1), row.get(2)))
        .toList();
  }

  private void keep(Question question, Predicate<Row> isPicked) throws SQLException {
    if (!question.equals(last)) {
      rows.forEach(row -> kept.put(row.body, row.topic));
      plainRows(last).stream()
          .filter(row -> requireNonNull(asked.get(last)).contains(row.body))
          .forEach(row -> kept.putIfAbsent(row.body, row.topic));
      kept.values().retainAll(question.labels);
    }
    rows.stream().filter(isPicked).forEach(row -> kept.remove(row.body));
  }

  private void refresh(String statement, boolean asJob, Shape shape, Question question)
      throws SQLException {
    List<Row> all = plainRows(question);
    Set<String> answered = asked.computeIfAbsent(question, _ -> new HashSet<>());
    long calls =
        all.stream()
            .map(Row::body)
            .filter(text -> !kept.containsKey(text))
            .filter(answered::add)
            .count();
    rows =
        all.stream()
            .map(row -> new Row(row.id, row.body, kept.getOrDefault(row.body, row.topic)))
            .filter(row -> !(shape.hidesB && row.topic.equals("b")))
            .toList();
    sql.run("CLEAR MODEL CACHE");
    if (!last.labels.isEmpty() && !last.equals(question)) {
      // Another statement's answers to the earlier question are not the view's to keep.
      plainRows(last);
    }

    long before = rig.calls();
    String plan =
        sql.rows("EXPLAIN " + statement).stream().map(List::getFirst).collect(joining("\n"));
    run(asJob ? "SUBMIT JOB j AS %s; WAIT FOR JOB j; DROP JOB j".formatted(statement) : statement);
    String story = String.join(";\n", history) + "\n" + plan;
    assertThat(sql.rows("SELECT id, topic, source FROM labelled"))
        .as(story)
        .containsExactlyInAnyOrderElementsOf(
            rows.stream()
                .map(
                    row ->
                        List.of(
                            "" + row.id, row.topic, kept.containsKey(row.body) ? "kept" : "model"))
                .toList());
    assertThat(rig.calls() - before).as(story).isEqualTo(calls);
    if (!last.labels.isEmpty()) {
      assertThat(ReplacedViewsTest.foretold(plan)).as(story).isEqualTo(calls);
    }
    last = question;
  }
}
