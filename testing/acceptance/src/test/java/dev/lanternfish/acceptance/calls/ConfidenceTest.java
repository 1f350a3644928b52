package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The oracle is the probability that the fake model gives each text's answer. */
class ConfidenceTest {
  private static final String LABEL = "ai_classify(body, ARRAY['card', 'loan'], model => 'mini')";

  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 1).withModels(5000);

  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          """
          CREATE TABLE tickets AS SELECT id, 'ticket ' || id AS body FROM generate_series(1, 100) id;
          ALTER GATEWAY main SET (batch = 'on', batch_poll = '50ms');
          CREATE GATEWAY claude WITH (url = '%s', api = 'anthropic', requests_per_second = 10);
          CREATE MODEL mini WITH (gateway = 'main', served_as = 'mini', logprobs = true);
          CREATE MODEL fused WITH (gateway = 'main', logprobs = true, fuse_questions = true);
          CREATE MODEL warm WITH (gateway = 'main', logprobs = true, temperature = 1)"""
              .formatted(CLUSTER.gateway().url()));
    }
    CLUSTER.gateway().configure(Map.of("batch_median", "20ms"));
  }

  @BeforeEach
  void startAfresh() throws Exception {
    sql = CLUSTER.connect();
    sql.run("SET model_hedging = off; CLEAR MODEL CACHE");
    CLUSTER.gateway().reset();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a | CREATE TABLE a AS                                 | ai_sentiment(body, model => 'mini')
          b | CREATE MATERIALIZED VIEW b AS                     | ai_filter(body, 'Late?', model => 'mini')
          c | SUBMIT JOB c DEADLINE '1 hour' AS CREATE TABLE c AS | ai_classify(body, ARRAY['card', 'loan'], model => 'mini')
          d | CREATE TABLE d AS                                 | ai_sentiment(body, model => 'warm')
          """)
  void itSharesItsCallAndChangesNoOtherColumn(String table, String statement, String call)
      throws SQLException {
    sql.run(
        "%s SELECT body, %2$s AS answer, ai_confidence(%2$s) AS sure, ai_source(%2$s) AS source, ai_error(%2$s) AS error FROM tickets"
            .formatted(statement, call));
    if (statement.startsWith("SUBMIT")) {
      sql.run("WAIT FOR JOB " + table);
    }
    assertThat(CLUSTER.gateway().stats().calls()).isEqualTo(100);
    assertRight("SELECT body, sure FROM " + table);
    assertThat(sql.rows("SELECT DISTINCT source, error FROM " + table))
        .hasToString("[[model, null]]");
    assertThat(sql.rows("SELECT body, answer FROM " + table + " ORDER BY 1"))
        .isEqualTo(
            sql.rows(
                "SELECT body, %s FROM tickets ORDER BY 1"
                    .formatted(call.replaceAll("mini|warm", "small"))));
  }

  @Test
  void itIsStoredWithAnAnswerThatWasBoughtWithoutItEvenInAFusedRequest() throws SQLException {
    String mood = "ai_sentiment(body, model => 'fused')";
    String all =
        "SELECT ai_summarize(body, model => 'fused'), ai_score(body, 'x', model => 'fused'), %s FROM tickets";
    sql.rows(all.formatted(mood));
    assertRight("SELECT body, ai_confidence(%s) FROM tickets".formatted(mood));
    assertThat(CLUSTER.gateway().reset().arrivals).isBetween(100L, 105L);
    sql.run("CLEAR MODEL CACHE");
    sql.rows(all.formatted("ai_confidence(" + mood + ")"));
    assertThat(CLUSTER.gateway().stats().arrivals).as("it goes alone").isBetween(200L, 205L);
  }

  @Test
  void onlyTheDoubtfulRowsGoOnToALargerModel() throws SQLException {
    sql.rows(
        "SELECT CASE WHEN ai_confidence(%1$s) >= 0.305 THEN %1$s ELSE %2$s END FROM tickets"
            .formatted(LABEL, LABEL.replace("mini", "small")));
    long doubtful =
        sql.rows("SELECT body FROM tickets").stream()
            .filter(row -> Answers.to(row.getFirst()).confidence() < 0.305)
            .count();
    assertThat(CLUSTER.gateway().stats().arrivals).isEqualTo(100 + doubtful);
  }

  @Test
  @KnownBug(value = "Z6986", failure = "calls for ten rows.* expected: 10L but was: 20L")
  void aboveDistinctItTellsOfTheRandomAnswerBelow() throws SQLException {
    sql.rows(
        "SELECT mood, ai_confidence(%1$s) FROM (SELECT DISTINCT body, %1$s AS mood FROM tickets WHERE id <= 10) d"
            .formatted("ai_sentiment(body, model => 'warm')"));
    assertThat(CLUSTER.gateway().stats().calls()).as("calls for ten rows").isEqualTo(10);
  }

  @Test
  @KnownBug(value = "Z6987", failure = "a model call or subquery was left in an expression")
  void aGroupsKeyHasOne() throws SQLException {
    assertRight(
        "SELECT body, ai_confidence(%1$s) FROM tickets GROUP BY body, %1$s".formatted(LABEL));
  }

  @Test
  void aLimitHoldsAndAFailedRowHasNone() throws SQLException {
    assertThat(sql.rows("SELECT ai_confidence(" + LABEL + ") FROM tickets LIMIT 3")).hasSize(3);
    assertThat(CLUSTER.gateway().stats().arrivals).isEqualTo(3);
    sql.run("SET model_error_policy = 'null'");
    assertThat(
            sql.rows(
                "SELECT ai_confidence(%1$s), left(ai_error(%1$s), 7) FROM (VALUES ('REFUSEDROW'), (NULL)) t (body) ORDER BY 2"
                    .formatted(LABEL)))
        .hasToString("[[null, refused], [null, null]]");
  }

  @Test
  void anEstimateTakesNoConfidenceForAFailure() throws SQLException {
    String share = "SELECT estimate_share(ai_filter(body, 'Late?', model => '%s')) FROM tickets";
    assertThat(sql.number(share.formatted("mini"))).isEqualTo(sql.number(share.formatted("small")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          22023 | SELECT ai_confidence(ai_sentiment('a', model => 'small'))
          0A000 | SELECT ai_confidence(ai_summarize('a', model => 'mini'))
          0A000 | ALTER MODEL mini SET (pack_rows = 4)
          0A000 | ALTER MODEL mini SET (gateway = 'claude')
          0A000 | ALTER GATEWAY main SET (api = 'anthropic')
          22023 | ALTER MODEL mini SET (parameters = '{"top_logprobs": 5}')
          """)
  void whatHasNoneIsRefusedBeforeAnyCall(String state, String statement) {
    assertThatThrownBy(() -> sql.run(statement)).hasFieldOrPropertyWithValue("SQLState", state);
    assertThat(CLUSTER.gateway().stats().arrivals).isZero();
  }

  private void assertRight(String textsAndConfidences) throws SQLException {
    List<List<String>> rows = sql.rows(textsAndConfidences);
    assertThat(rows)
        .hasSize(100)
        .allSatisfy(
            row ->
                assertThat(Double.parseDouble(row.getLast()))
                    .isCloseTo(Answers.to(row.getFirst()).confidence(), within(1e-6)));
  }
}
