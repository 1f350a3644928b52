package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each API, way of logging in and kind of price, on a running cluster. */
class ProvidersTest {
  private static final String CLIENT = "lanternfish:s3cret";
  private static final String LONG_QUESTION = "'" + "Is it late? ".repeat(700) + "'";
  private static final AtomicInteger NAMES = new AtomicInteger();

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(
          2, 1, shape -> shape, Map.of("MODEL_CLIENT", CLIENT, "AWS_SESSION_TOKEN", CLIENT));

  @AutoClose
  private final FakeModel provider = FakeModel.start(Map.of("median", "100ms", "tail_share", 0));

  @AutoClose private final Sql sql = cluster.connect();

  /** Of this test's gateway, model, job and table. */
  private final String name = "p" + NAMES.incrementAndGet();

  ProvidersTest() throws Exception {
    sql.run("SET model_hedging = off");
  }

  @ParameterizedTest
  @ValueSource(strings = {"openai", "anthropic"})
  void theEstimateAndTheJobsCostAreTheProvidersBill(String api) throws Exception {
    configure(Map.of("implicit_cache", true));
    define("api = '" + api + "'");
    double estimate = totalCost("EXPLAIN " + filter(1000));

    runJob(filter(1000));

    assertThat(sql.rows("SELECT body, answer::text FROM " + name))
        .hasSize(1000)
        .allMatch(row -> row.getLast().equals("" + Answers.to(row.getFirst()).yes(20)));
    Stats stats = stats();
    System.out.printf(
        "%s: estimate %.4f, bill %.4f, %d of %d input tokens read from the cache%n",
        api, estimate, stats.bill, stats.cachedTokens, stats.inputTokens);
    assertThat(jobsCost()).isCloseTo(stats.bill, within(1e-6));
    assertThat(estimate).isCloseTo(stats.bill, withinPercentage(5));
    assertThat(stats.cachedTokens).isGreaterThan(stats.inputTokens * 98 / 100);
  }

  @Test
  void anotherApiOrPriceOfTheCacheKeepsTheAnswers() throws Exception {
    define("api = 'openai'");
    sql.run(filter(50));
    for (String change :
        List.of("MODEL %s RESET (cache_write_price)", "GATEWAY %s SET (api = 'anthropic')")) {
      sql.run("ALTER " + change.formatted(name));
      sql.run(filter(50));
    }
    assertThat(stats().arrivals).isEqualTo(50);
  }

  @Test
  void aReplyIsPricedByTheTierThatItNames() throws Exception {
    configure(Map.of("flex_delay", "50ms", "share_flex_ignored", 0.5, "batch_discount", 0.4));
    define("batch_discount = 0.4");
    sql.run("ALTER MODEL " + name + " SET (parameters = '{\"service_tier\": \"flex\"}')");

    assertThat(totalCost("EXPLAIN ANALYZE " + filter(500))).isCloseTo(stats().bill, within(1e-4));
    assertThat(stats().billByTier).containsOnlyKeys("flex", "standard");
  }

  @Test
  void aBudgetHoldsWhereEveryRequestWritesTheCache() throws Exception {
    configure(Map.of("cache_write_price", 3, "prompt_density", 4));
    define("api = 'anthropic'");
    sql.run("ALTER MODEL " + name + " SET (cache_write_price = 3)");
    sql.run("SET max_model_cost = 0.5");

    assertThatThrownBy(
            () -> sql.run(filter(100).replace(LONG_QUESTION, LONG_QUESTION + " || body")))
        .hasMessageContaining("max_model_cost");
    assertThat(stats().bill).isBetween(0.4, 0.5);
  }

  @Test
  void cacheReadsDoNotCountAgainstAnthropicsInputLimit() throws Exception {
    configure(Map.of("tokens_per_minute", 600_000, "token_counting", "uncached_prompt"));
    define("api = 'anthropic', tokens_per_minute = 600000");
    sql.run("SET statement_timeout = '50s'");

    assertThat(sql.rows(filter(1000))).hasSize(1000);
    assertThat(stats().inputTokens).isGreaterThan(2_000_000);
    assertThat(stats().refused429).isZero();
  }

  @Test
  void theOutputLimitPacesAStatementByItsAnswersAndNotItsCaps() throws Exception {
    configure(Map.of("answer_tokens", 20));
    define("api = 'anthropic', output_tokens_per_minute = 120000");
    sql.run("SET statement_timeout = '30s'");
    String query = "SELECT ai_complete('row ' || i, model => '%s') FROM generate_series(1, 300) i";

    assertThat(sql.rows(query.formatted(name))).hasSize(300);
    assertThat(stats().outputTokens / (stats().lastArrival - stats().firstArrival))
        .isLessThan(2400);
    assertThat(sql.rows("EXPLAIN " + query.formatted(name)))
        .asString()
        .contains("time at the quota 22.5 s");
  }

  @Test
  void aJobOutlivesItsTokensAndTheirRevocation() throws Exception {
    // Dozens of requests carry the revoked token before its first refusal comes back.
    configure(Map.of("round_trip", "100ms"));
    configure(Map.of("oauth_client", CLIENT, "oauth_scope", "models", "token_life", "2s"));
    define(oauth("MODEL_CLIENT"));
    sql.run("ALTER GATEWAY " + name + " SET (requests_per_second = 200)");
    sql.run("SET model_error_policy = 'null'");
    submit(filter(800));
    await().atMost(Duration.ofMinutes(1)).until(() -> stats().answered > 100);
    configure(Map.of("token_generation", 1));
    sql.run("WAIT FOR JOB " + name);

    assertThat(sql.number("SELECT count(answer) FROM " + name)).isEqualTo(800);
    assertThat(stats().answered).isEqualTo(800);
    assertThat(stats().tokenRequests).isGreaterThan(2);
  }

  @ParameterizedTest
  @CsvSource({
    "MODEL_CLIENT, other:secret, invalid_client",
    "AWS_SESSION_TOKEN, " + CLIENT + ", environment has no"
  })
  void aRefusedClientOrOneOfTheClustersSecretsFailsTheStatement(
      String variable, String known, String error) throws Exception {
    configure(Map.of("oauth_client", known));
    define(oauth(variable));
    assertThatThrownBy(() -> sql.run(filter(5)))
        .hasMessageContaining(error)
        .hasMessageNotContaining("s3cret");
    assertThat(stats().arrivals).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GATEWAY %s SET (api = 'gemini')                      | anthropic
          GATEWAY %s SET (scope = 'a')                         | token_url
          GATEWAY %s SET (token_url = 'http://127.0.0.1:1')    | client_env
          GATEWAY %s SET (batch_discount = 50)                 | below 1
          GATEWAY %s SET (output_tokens_per_minute = 0)        | output_tokens_per_minute
          MODEL %s SET (parameters = '{"system": "Be brief"}') | themselves
          """)
  void badOptionsAreRefused(String change, String error) throws Exception {
    define("api = 'anthropic'");
    assertThatThrownBy(() -> sql.run("ALTER " + change.formatted(name)))
        .hasMessageContaining(error);
  }

  @Test
  void anthropicsApiTakesNoEmbeddingModel() throws Exception {
    define("api = 'openai'");
    sql.run("CREATE MODEL vectors WITH (gateway = '%s', kind = 'embedding')".formatted(name));
    assertThatThrownBy(() -> sql.run("ALTER GATEWAY " + name + " SET (api = 'anthropic')"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  private void define(String options) throws Exception {
    sql.run(
        "CREATE GATEWAY %s WITH (url = '%s', requests_per_second = 2000, http = '2', %s)"
            .formatted(name, provider.url(), options));
    sql.run(
        """
        CREATE MODEL %s WITH (gateway = '%s', input_price = 0.15, cached_input_price = 0.015,
          cache_write_price = 0.1875, output_price = 0.60)"""
            .formatted(name, name));
  }

  private String oauth(String variable) {
    return "token_url = '%s', client_env = '%s', scope = 'models'"
        .formatted(provider.url().resolve("/oauth/token"), variable);
  }

  private String filter(int rows) {
    return """
        SELECT body, ai_filter(body, %s, model => '%s') AS answer
        FROM (SELECT 'ticket ' || i AS body FROM generate_series(1, %d) i) t"""
        .formatted(LONG_QUESTION, name, rows);
  }

  private void submit(String query) throws Exception {
    sql.run("SUBMIT JOB %s AS CREATE TABLE %s AS %s".formatted(name, name, query));
  }

  private void runJob(String query) throws Exception {
    submit(query);
    sql.run("WAIT FOR JOB " + name);
  }

  private double jobsCost() throws Exception {
    return Double.parseDouble(
        sql.rows("SELECT cost FROM system.jobs WHERE name = '" + name + "'").getFirst().getFirst());
  }

  private double totalCost(String explain) throws Exception {
    return Double.parseDouble(
        sql.rows(explain).toString().replaceFirst("(?s).*total: .*?cost ([\\d.]+).*", "$1"));
  }

  private void configure(Map<String, ?> options) {
    provider.client().configure(options);
  }

  private Stats stats() {
    return provider.client().stats();
  }
}
