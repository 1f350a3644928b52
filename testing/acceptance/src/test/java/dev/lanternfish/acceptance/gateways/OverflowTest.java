package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.quota.ScriptedGateway;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** on_overflow and the text functions, with a model that repeats a short text in capitals. */
@Timeout(120)
class OverflowTest {
  private static final int CONTEXT = 1000;
  private static final String SHORTENED = "ai_complete(body, on_overflow => 'keep_ends')";

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(5000);
  private static int models;

  private final AtomicInteger answers = new AtomicInteger();
  @AutoClose private final ScriptedGateway gateway = new ScriptedGateway(this::reply);
  @AutoClose private final Sql sql = cluster.connect();

  OverflowTest() throws Exception {
    sql.run(
        """
        CREATE GATEWAY m%d WITH (url = '%s', requests_per_second = 5000);
        CREATE MODEL m%1$d WITH (gateway = 'm%1$d', thought_end = 'none');
        ALTER MODEL m%1$d SET DEFAULT; SET model_hedging = off;
        DROP TABLE IF EXISTS threads, done CASCADE;
        CREATE TABLE threads AS SELECT id, string_agg('w' || id || '_' || n || (ARRAY[' ', ' ', ' ', '. ', E'.\\n\\n', '😀'])[1 + ascii(md5(id || ' ' || n)) %% 6], '' ORDER BY n) || 'end' AS body
        FROM generate_series(1, 120) id, generate_series(1, 5 * id + 20) n GROUP BY id"""
            .formatted(++models, gateway.url()));
  }

  private Reply reply(ScriptedGateway.Request request) {
    var messages = request.body().path("messages");
    String text = messages.get(messages.size() - 1).path("content").asText();
    if (text.length() > CONTEXT) {
      return new Reply(
          400,
          Map.of(
              "error",
              Map.of("code", "context_length_exceeded", "message", "maximum context length")));
    }
    answers.incrementAndGet();
    return Reply.answer(text.strip().toUpperCase(Locale.ROOT), 1);
  }

  @Test
  void aRewriteInPartsEqualsThatOfTheWhole() throws Exception {
    assertThat(
            sql.number(
                "SELECT count(*) FROM threads WHERE ai_redact(body, on_overflow => 'split') = upper(body) AND ai_translate(body, 'Dutch', on_overflow => 'split') = upper(body)"))
        .isEqualTo(120);
  }

  /** The number lies where the text is cut, and the model knows it only when it is whole. */
  @Test
  @KnownBug(value = "Z6104", failure = "not to contain: \"4000 1234 5678 9010\"")
  void aRedactionInPartsFindsWhatLiesAcrossTheCut() throws Exception {
    String card = "4000 1234 5678 9010";
    String text = "word ".repeat(150) + card + " word".repeat(90);
    try (var redactor =
        new ScriptedGateway(
            request -> {
              var messages = request.body().path("messages");
              String part = messages.get(messages.size() - 1).path("content").asText();
              return part.length() > CONTEXT
                  ? reply(request)
                  : Reply.answer(part.strip().replace(card, "[CARD]"), 1);
            })) {
      sql.run(
          """
          CREATE GATEWAY redactor WITH (url = '%s', requests_per_second = 5000);
          CREATE MODEL redactor WITH (gateway = 'redactor', thought_end = 'none')"""
              .formatted(redactor.url()));
      String query = "SELECT ai_redact('%s', model => 'redactor', on_overflow => 'split')";

      assertThat(sql.rows(query.formatted(text)).getFirst().getFirst()).doesNotContain(card);
    }
  }

  @Test
  void aShortenedTextKeepsItsEndsAndOnlyItsOwnAnswerIsStored() throws Exception {
    int tooLong =
        (int)
            sql.number(
                "SELECT count(*) FROM threads WHERE length(body) + regexp_count(body, '😀') > "
                    + CONTEXT);
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(
          "CREATE TABLE done AS SELECT body, %s AS got FROM threads".formatted(SHORTENED));
      assertThat(statement.getWarnings().getMessage()).startsWith(tooLong + " rows were shortened");
    }
    assertThat(answers).hasValue(120);
    assertThat(
            sql.rows(
                """
                SELECT count(*) FILTER (WHERE got = upper(body)), count(*) FILTER (WHERE length(got) BETWEEN 300 AND 1000
                  AND starts_with(upper(body), head) AND right(upper(body), length(tail)) = tail AND length(tail) > 100 AND got <> upper(body))
                FROM done, split_part(got, E'\\n[...]\\n', 1) head, split_part(got, E'\\n[...]\\n', 2) tail"""))
        .containsExactly(List.of("" + (120 - tooLong), "" + tooLong));

    sql.run("SET model_cache = 'only'");
    assertThat(sql.number("SELECT count(ai_complete(body)) FROM threads")).isEqualTo(120 - tooLong);
    assertThat(sql.number("SELECT count(*) FROM done WHERE got = " + SHORTENED)).isEqualTo(120);
  }

  @Test
  void aLimitAndABudgetHoldAndAResumedJobPaysOnce() throws Exception {
    sql.run("SELECT %s FROM threads ORDER BY id DESC LIMIT 3".formatted(SHORTENED));
    assertThat(answers).hasValue(3);
    sql.run("SET max_model_calls = 150");
    sql.run(
        "SUBMIT JOB j AS CREATE MATERIALIZED VIEW v AS SELECT %s FROM threads"
            .formatted(SHORTENED));
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB j"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    sql.run("RESET max_model_calls; RESUME JOB j; WAIT FOR JOB j; DROP JOB j");
    assertThat(sql.number("SELECT count(ai_complete) FROM v")).isEqualTo(120);
    assertThat(answers).hasValue(120);
  }

  @Test
  void theTextFunctionsWorkTogetherAndKeepAColumnsRule() throws Exception {
    assertThat(
            sql.rows(
                "SELECT strip_quoted(strip_html('<p>Yes.</p><div>Ana wrote:</div><blockquote>Lost?</blockquote>'))"))
        .containsExactly(List.of("Yes."));
    assertThat(
            sql.number(
                """
                SELECT count(*) FROM (SELECT FROM threads t, ai_chunks(t.body, tokens => 50) AS c (chunk, n) GROUP BY id, body
                HAVING string_agg(chunk, '' ORDER BY n) = body AND max(n) = count(*) AND max(ai_count_tokens(chunk)) <= 50) whole"""))
        .isEqualTo(120);
    sql.run("ALTER TABLE threads ALTER body SET (models = 'small')");
    assertThatThrownBy(
            () ->
                sql.run(
                    "SELECT ai_embed(chunk) FROM threads, ai_chunks(strip_quoted(strip_html(body)), tokens => 50, overlap => 5)"))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          ai_redact(body, on_overflow => 'keep_ends') FROM threads      ; 22023
          ai_filter(body, 'Urgent?', on_overflow => 'split') FROM threads ; 22023
          ai_embed(body, on_overflow => 'keep_ends') FROM threads       ; 42883
          * FROM ai_chunks('a', tokens => 5, overlap => 5)              ; 22023
          * FROM ai_chunks('a', overlap => 5)                           ; 22023
          """)
  void whatMakesNoSenseIsRefused(String query, String state) {
    assertThatThrownBy(() -> sql.run("SELECT " + query))
        .hasFieldOrPropertyWithValue("SQLState", state);
    assertThat(answers).hasValue(0);
  }
}
