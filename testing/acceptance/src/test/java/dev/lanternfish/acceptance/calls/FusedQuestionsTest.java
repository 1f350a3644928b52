package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Stats;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The oracle is the same statement on a model without {@code fuse_questions}. */
class FusedQuestionsTest {
  private static final int TEXTS = 200;
  private static final List<String> QUESTIONS =
      List.of(
          "ai_classify(body, ARRAY(SELECT name FROM topics), @)",
          "ai_sentiment(body, @)",
          "ai_filter(body, 'Is it urgent?', @)",
          "ai_summarize(body, @)",
          "ai_score(body, 'anger', @)",
          "ai_labels(body, ARRAY['late', 'rude', 'lost'], @)",
          "ai_extract(body, ARRAY['answer', 'city'], @)",
          "ai_extract(body, schema => '{\"type\": \"object\", \"properties\": {\"n\": {\"type\": \"integer\"}}}', @)",
          "ai_classify(body, ARRAY['a' || id % 3, 'b'], @)",
          "ai_summarize(body, instructions => 'Briefly.', max_tokens => 2, @)",
          "ai_summarize(upper(body), @)",
          "ai_translate(body, 'French', @)",
          "ai_sentiment(ai_summarize(body, @), @)");
  private static final String FIVE =
      "SELECT id, %s FROM tickets".formatted(named(QUESTIONS.subList(0, 5)));

  @AutoClose static final TestCluster CLUSTER = TestCluster.start(3, 1).withModels(5000);

  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          """
          CREATE TABLE topics AS SELECT unnest(ARRAY['card', 'loan', 'other']) AS name;
          CREATE TABLE tickets AS SELECT id, id % 200 || repeat(' The parcel is late.', 200) AS body
            FROM generate_series(1, 300) id;
          CREATE TABLE mixed AS SELECT id, CASE id % 40 WHEN 0 THEN NULL WHEN 1 THEN ' '
            WHEN 2 THEN 'OFFSCHEMAROW' WHEN 3 THEN 'REFUSEDROW' WHEN 4 THEN 'CUTOFFROW'
            ELSE 'ticket ' || id % 70 END AS body FROM generate_series(1, 100) id""");
      sql.run(
          "CREATE MODEL fused WITH (gateway = 'main', name = 'quill-small', input_price = 0.15, fuse_questions = true)");
    }
  }

  @BeforeEach
  void startAfresh() throws Exception {
    sql = CLUSTER.connect();
    sql.run("SET model_hedging = off; CLEAR MODEL CACHE FOR MODEL fused");
    CLUSTER.gateway().configure(Map.of("share_parts_missing", 0, "stalled", false));
    CLUSTER.gateway().reset();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGeneratedStatementGivesThePlainRows(int seed) throws SQLException {
    var random = new Random(seed * 1_000_003L);
    List<String> calls = new ArrayList<>(QUESTIONS);
    Collections.shuffle(calls, random);
    List<String> columns = new ArrayList<>();
    for (String call : calls.subList(0, random.nextInt(2, 9))) {
      columns.add(
          switch (random.nextInt(4)) {
            case 0 -> "CASE WHEN id % " + random.nextInt(2, 5) + " = 0 THEN " + call + " END";
            case 1 -> "coalesce(" + call + "::text, ai_error(" + call + "))";
            default -> call;
          });
    }
    String query =
        "SELECT id, %s FROM mixed %s ORDER BY id %s"
            .formatted(
                named(columns),
                random.nextBoolean() ? "" : "WHERE ai_score(body, 'fit', @) > 30",
                random.nextInt(3) > 0 ? "" : "LIMIT " + random.nextInt(1, 40));
    CLUSTER.gateway().configure(Map.of("share_parts_missing", seed % 3 * 0.1));
    sql.run("SET model_error_policy = 'null'");
    List<?> expected = sql.rows(plain(query));
    String table = "result" + seed;
    switch (seed % 4) {
      case 0 ->
          sql.run("SUBMIT JOB %1$s AS CREATE TABLE %1$s AS %2$s".formatted(table, fused(query)));
      case 1 -> sql.run("CREATE MATERIALIZED VIEW " + table + " AS " + fused(query));
      default -> table = "(" + fused(query) + ") t";
    }
    if (seed % 4 == 0) {
      sql.run("WAIT FOR JOB " + table);
    }
    assertThat(sql.rows("SELECT * FROM " + table + " ORDER BY id")).as(query).isEqualTo(expected);
  }

  @Test
  void fiveQuestionsTakeOneRequestAndAThirdOfTheTokensAsExplainSays() throws SQLException {
    sql.run("SET model_cache = 'off'");
    List<?> expected = sql.rows(plain(FIVE) + " ORDER BY id");
    Stats apart = CLUSTER.gateway().reset();

    assertThat(sql.rows(fused(FIVE) + " ORDER BY id")).isEqualTo(expected);

    assertThat(stats().arrivals).isBetween((long) TEXTS, (long) (1.05 * TEXTS));
    assertThat((double) stats().inputTokens).isLessThan(0.35 * apart.inputTokens);
    assertThat(explainedTokens(fused(FIVE)) / explainedTokens(plain(FIVE)))
        .isCloseTo((double) stats().inputTokens / apart.inputTokens, withinPercentage(15));
  }

  private double explainedTokens(String query) throws SQLException {
    Matcher total =
        Pattern.compile("total: calls \\d+, input tokens (\\d+)")
            .matcher(sql.rows("EXPLAIN " + query).toString());
    assertThat(total.find()).isTrue();
    return Double.parseDouble(total.group(1));
  }

  @Test
  void aPredicateIsNotFusedWithWhatItSparesAndALimitHolds() throws SQLException {
    String two = "SELECT ai_sentiment(body, @), ai_summarize(body, @) FROM tickets WHERE id <= 200";
    int passed = sql.rows(fused(two + " AND ai_filter(body, 'Late?', @)")).size();
    assertThat(CLUSTER.gateway().reset().arrivals).isEqualTo(TEXTS + passed);
    sql.run("CLEAR MODEL CACHE FOR MODEL fused");
    assertThat(sql.rows(fused(two + " LIMIT 7"))).hasSize(7);
    assertThat(stats().arrivals).isEqualTo(7);
  }

  @Test
  void answersAreStoredApartAndMarkedAndErased() throws SQLException {
    sql.rows(plain(FIVE));
    sql.run("SET model_cache = 'only'");
    String stored =
        fused(
            "SELECT count(ai_source(ai_sentiment(body, @))) FILTER (WHERE ai_source(ai_sentiment(body, @)) = 'fused') FROM tickets");
    assertThat(sql.number(stored)).isZero();
    sql.run("RESET model_cache");
    sql.rows(fused(FIVE));
    sql.run("SET model_cache = 'only'");
    assertThat(sql.number(stored)).isEqualTo(300);
    sql.run("CLEAR MODEL CACHE FOR MODEL fused");
    assertThat(sql.number(stored)).isZero();
  }

  @Test
  void aBudgetStopsAJobWhichThenResumesAndBuysNothingTwice() throws SQLException {
    sql.run("SET max_model_calls = 80");
    sql.run("SUBMIT JOB night AS CREATE TABLE night AS " + fused(FIVE));
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB night"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    assertThat(stats().arrivals).isLessThanOrEqualTo(80);
    sql.run("RESET max_model_calls");
    sql.run("RESUME JOB night");
    sql.run("WAIT FOR JOB night");
    assertThat(stats().answered).isLessThanOrEqualTo((long) (1.05 * TEXTS));
    assertThat(sql.rows("TABLE night ORDER BY id"))
        .isEqualTo(sql.rows(plain(FIVE) + " ORDER BY id"));
  }

  @Test
  void aCancelEndsItsOpenRequests() throws SQLException {
    CLUSTER.gateway().configure(Map.of("stalled", true));
    sql.run("SUBMIT JOB stopped AS CREATE TABLE stopped AS " + fused(FIVE));
    await().until(() -> stats().arrivals > 0);
    sql.run("CANCEL JOB stopped");
    await().until(() -> stats().abandoned == stats().arrivals);
  }

  @Test
  void aColumnsRuleKeepsItsTextFromTheModel() throws SQLException {
    sql.run("CREATE TABLE private AS TABLE tickets");
    sql.run("ALTER TABLE private ALTER body SET (models = 'small')");
    assertThatThrownBy(() -> sql.rows(fused(FIVE).replace("tickets", "private")))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
    assertThat(stats().arrivals).isZero();
  }

  @Test
  void anthropicsApiIsFusedTooAndADeadlineSendsNoBatch() throws SQLException {
    sql.run(
        "CREATE GATEWAY other WITH (url = '%s', api = 'anthropic', batch = 'on', requests_per_second = 1000)"
            .formatted(CLUSTER.gateway().url()));
    sql.run("CREATE MODEL patient WITH (gateway = 'other', fuse_questions = true)");
    sql.run(
        "SUBMIT JOB patient DEADLINE '1 hour' AS CREATE TABLE patient AS "
            + FIVE.replace("@", "model => 'patient'"));
    sql.run("WAIT FOR JOB patient");
    assertThat(stats().batches.created).isZero();
    assertThat(stats().arrivals).isLessThanOrEqualTo((long) (1.05 * TEXTS));
    assertThat(sql.rows("TABLE patient ORDER BY id"))
        .isEqualTo(sql.rows(plain(FIVE) + " ORDER BY id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pack_rows = 4", "temperature = 1", "structured_output = 'prompt'"})
  void whatCannotBeFusedIsRefused(String option) {
    assertThatThrownBy(() -> sql.run("ALTER MODEL fused SET (" + option + ")"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  private static String named(List<String> columns) {
    return String.join(
        ", ",
        IntStream.range(0, columns.size()).mapToObj(i -> columns.get(i) + " AS c" + i).toList());
  }

  private static String plain(String query) {
    return query.replace("@", "model => 'small'");
  }

  private static String fused(String query) {
    return query.replace("@", "model => 'fused'");
  }

  private static Stats stats() {
    return CLUSTER.gateway().stats();
  }
}
