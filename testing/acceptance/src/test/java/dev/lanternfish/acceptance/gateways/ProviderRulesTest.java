package dev.lanternfish.acceptance.gateways;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Stats;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Providers' rules for caches, prices and batches. The oracle is the provider's own books. */
class ProviderRulesTest {
  private static final AtomicInteger MODELS = new AtomicInteger();
  private static final String CACHE_PRICES =
      ", cached_input_price = 0.015, cache_write_price = 0.1875";

  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 1);

  @AutoClose
  private final FakeModel provider =
      FakeModel.start(Map.of("median", "5ms", "tail_share", 0, "batch_median", "20ms"));

  @AutoClose private final Sql sql = CLUSTER.connect();
  private final String model = "m" + MODELS.incrementAndGet();

  ProviderRulesTest() throws Exception {}

  @Test
  void aBusyInstructionStaysInTheCacheAndUsageShowsIt() throws SQLException {
    define(Map.of("cache_requests_per_minute", 15), "", CACHE_PRICES);
    sql.rows(withLongInstruction(1000));
    assertThat((double) stats().cachedTokens).isGreaterThan(0.7 * stats().inputTokens);
    assertThat(usage("cached_tokens")).isEqualTo((double) stats().cachedTokens);
    assertThat(usage("cost")).isCloseTo(stats().bill, within(1e-9));
    assertThat(sql.rows("SELECT resource_group FROM system.usage WHERE model = '" + model + "'"))
        .hasToString("[[default]]");
  }

  @Test
  void aGatewayThatRefusesTheCachesKeyIsAskedWithout() throws SQLException {
    define(Map.of("reject_parameter", "prompt_cache_key"), "", CACHE_PRICES);
    assertThat(sql.rows(withLongInstruction(50))).hasSize(50);
    assertThat(stats().answered).isEqualTo(50);
    assertThat(stats().arrivals).isLessThanOrEqualTo(52);
  }

  @Test
  void aLongPromptIsCountedExplainedAndBudgetedAtItsOwnPrice() throws SQLException {
    define(
        Map.of("long_prompt_tokens", 5000),
        "",
        ", long_prompt_tokens = 5000, long_input_price = 0.75, long_output_price = 3");
    sql.run(
        "CREATE TABLE long AS SELECT g || repeat(' The parcel is late.', 2000) AS body FROM generate_series(1, 40) g");
    String query = "SELECT ai_sentiment(body, model => '%s') FROM long".formatted(model);
    double explained = explainedCost(query);
    sql.run("SET max_model_cost = " + explained / 2);
    assertThatThrownBy(() -> sql.rows(query)).hasFieldOrPropertyWithValue("SQLState", "53400");
    assertThat(stats().bill).isBetween(0.001, explained / 2);
    sql.run("RESET max_model_cost");
    sql.rows(query);
    assertThat(explained).isCloseTo(stats().bill, withinPercentage(10));
    sql.rows("SELECT ai_sentiment('short', model => '%s')".formatted(model));
    assertThat(usage("cost")).isCloseTo(stats().bill, within(1e-9));
  }

  @Test
  void aNoticeSaysHowToStopAModelThatThinksUnasked() throws SQLException {
    define(Map.of("thinks", true), ", api = 'anthropic'", "");
    String query = "SELECT ai_sentiment('late', model => '%s')".formatted(model);
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(query);
      Matcher remedy = Pattern.compile("'\\{.*}'").matcher(statement.getWarnings().getMessage());
      assertThat(remedy.find()).isTrue();
      sql.run("ALTER MODEL %s SET (parameters = %s)".formatted(model, remedy.group()));
      provider.client().reset();
      statement.execute(query);
      assertThat((Object) statement.getWarnings()).isNull();
      assertThat(stats().outputTokens).isLessThan(20);
    }
  }

  @Test
  void azuresBatchesKeepTheirDiscount() throws SQLException {
    define(
        Map.of("batch_deployment", "nightly", "file_pending", "1s", "served_model", "atlas"),
        ", batch = 'on', batch_poll = '50ms'",
        ", batch_name = 'nightly', served_as = 'atlas'");
    String query =
        "SELECT g, ai_summarize('ticket ' || g, model => '%s') AS s FROM generate_series(1, 200) g"
            .formatted(model);
    sql.run("SUBMIT JOB azure DEADLINE '1 hour' AS CREATE TABLE azure AS " + query);
    sql.run("WAIT FOR JOB azure");
    assertThat(stats().batches.billedLines).isEqualTo(200);
    assertThat(stats().arrivals).isZero();
    sql.run("SET model_cache = 'off'");
    assertThat(sql.rows("TABLE azure ORDER BY g")).isEqualTo(sql.rows(query + " ORDER BY g"));
  }

  @Test
  void aNewNameLeavesNoBatchNameOfTheOldModel() throws SQLException {
    define(Map.of(), "", ", batch_name = 'nightly'");
    String alter = "ALTER MODEL " + model;
    String rename = alter + " SET (name = 'newer')";
    assertFails(sql, rename, "55000").hasMessageContaining("nightly");
    sql.run(alter + " SET (name = 'new', batch_name = 'nightly')");
    assertFails(sql, alter + " RESET (name)", "55000");

    sql.run(alter + " RESET (batch_name)");
    sql.run(
        "CREATE GATEWAY second WITH (url = '%s', requests_per_second = 5)"
            .formatted(provider.url()));
    sql.run(alter + " ADD GATEWAY second WITH (batch_name = 'nightly')");
    assertFails(sql, rename, "55000").hasMessageContaining("second");
    sql.run(alter + " DROP GATEWAY second");
    sql.run(rename);
  }

  @Test
  void aCancelWhileAnUploadIsPendingMakesNoBatchAndLeavesNoFile() throws SQLException {
    define(Map.of("file_pending", "100s"), ", batch = 'on', batch_poll = '50ms'", "");
    sql.run(
        "SUBMIT JOB pending DEADLINE '1 hour' AS CREATE TABLE pending AS "
            + withLongInstruction(20));
    await().until(() -> stats().batches.filesLeft > 0);
    sql.run("CANCEL JOB pending");
    await().until(() -> stats().batches.filesLeft == 0);
    assertThat(stats().batches.created).isZero();
  }

  @Test
  void explainPricesExamplesFromAJoin() throws SQLException {
    define(Map.of(), "", "");
    sql.run(
        """
        CREATE TABLE tickets AS SELECT id, id || repeat(' It is late.', 10) AS body FROM generate_series(1, 1000) id;
        CREATE TABLE gold AS SELECT id, 'a' AS label FROM tickets""");
    String query =
        """
        SELECT ai_classify(body, ARRAY['a', 'b'], model => '%s', examples =>
          ARRAY(SELECT body || ' => ' || label FROM tickets JOIN gold USING (id) WHERE id <= 150 ORDER BY id))
        FROM tickets"""
            .formatted(model);
    double explained = explainedCost(query);
    sql.rows(query);
    assertThat(explained).isCloseTo(stats().bill, withinPercentage(15));
  }

  private void define(Map<String, ?> rules, String gatewayOptions, String modelOptions)
      throws SQLException {
    provider.client().configure(rules);
    sql.run(
        """
        SET model_hedging = off;
        CREATE GATEWAY %1$s WITH (url = '%2$s', requests_per_second = 500%3$s);
        CREATE MODEL %1$s WITH (gateway = '%1$s', input_price = 0.15, output_price = 0.6%4$s)"""
            .formatted(model, provider.url(), gatewayOptions, modelOptions));
  }

  private String withLongInstruction(int rows) {
    return "SELECT ai_summarize('ticket ' || g, instructions => repeat('Be brief. ', 800), model => '%s') FROM generate_series(1, %d) g"
        .formatted(model, rows);
  }

  private double explainedCost(String query) throws SQLException {
    Matcher total =
        Pattern.compile("total: .*?cost ([\\d.]+)")
            .matcher(sql.rows("EXPLAIN " + query).toString());
    assertThat(total.find()).isTrue();
    return Double.parseDouble(total.group(1));
  }

  private double usage(String column) throws SQLException {
    return sql.number(
        "SELECT sum(%s) FROM system.usage WHERE model = '%s'".formatted(column, model));
  }

  private Stats stats() {
    return provider.client().stats();
  }
}
