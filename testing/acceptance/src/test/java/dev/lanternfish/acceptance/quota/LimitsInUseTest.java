package dev.lanternfish.acceptance.quota;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.Wire;
import dev.lanternfish.acceptance.quota.ScriptedGateway.Reply;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.knownbugs.KnownBug;
import java.net.URI;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Limits bind what is really sent, and one statement's wait is no other's. Each has its own
 * gateway.
 */
@Timeout(120)
class LimitsInUseTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(3000);

  @AutoClose
  private final FakeModel model =
      FakeModel.start(Map.of("median", "20ms", "tail_share", 0, "quota", 0));

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = off; SET statement_timeout = '60s'");
  }

  @AfterEach
  void cancelJobs() throws Exception {
    for (List<String> job : sql.rows("SELECT name FROM system.jobs WHERE state = 'running'")) {
      sql.run("CANCEL JOB " + job.getFirst());
    }
  }

  /** Makes a gateway and a model of this name. */
  private void define(String name, URI url, String limits) throws SQLException {
    sql.run("CREATE GATEWAY %s WITH (url = '%s', %s)".formatted(name, url, limits));
    sql.run("CREATE MODEL %s WITH (gateway = '%1$s')".formatted(name));
  }

  private static String answers(String model, int rows) {
    return "SELECT count(ai_summarize('row ' || i, model => '%s')) FROM generate_series(1, %d) i"
        .formatted(model, rows);
  }

  private void submit(String name) throws SQLException {
    sql.run("SUBMIT JOB %s AS CREATE TABLE %1$s AS %s".formatted(name, answers(name, 50_000)));
  }

  private void awaitArrivals(long count) {
    await().atMost(Duration.ofMinutes(1)).until(() -> model.client().stats().arrivals >= count);
  }

  private static void assertHolds(Duration time, ThrowingRunnable check) {
    await().during(time).atMost(time.plusSeconds(30)).failFast(check).untilAsserted(check);
  }

  @Test
  void aGatewayThatMovesToALargerServiceDoesNotFloodTheOldOne() throws Exception {
    define("moved", model.url(), "requests_per_second = 50");
    submit("moved");
    awaitArrivals(20);
    cluster.gateway().reset();
    sql.run(
        "ALTER GATEWAY moved SET (url = '%s', requests_per_second = 450)"
            .formatted(cluster.gateway().url()));

    assertHolds(
        Duration.ofSeconds(6),
        () -> assertThat(model.client().stats().maxWindow).isLessThanOrEqualTo(50));
    await().until(() -> cluster.gateway().stats().maxWindow > 300);
  }

  @Test
  void aCorrectedWayOfCountingTokensBindsARunningJob() throws Exception {
    model.client().configure(Map.of("token_counting", "prompt_plus_cap"));
    define(
        "recounted",
        model.url(),
        "requests_per_second = 100, tokens_per_minute = 100000, token_counting = 'prompt'");
    submit("recounted");
    awaitArrivals(20);

    sql.run("ALTER GATEWAY recounted SET (token_counting = 'prompt_plus_cap')");

    model.client().reset();
    assertHolds(
        Duration.ofSeconds(12),
        () -> assertThat(model.client().stats().maxMinuteTokens).isLessThanOrEqualTo(100_000));
  }

  /** The gateway may hear of a reset a moment after the next request, hence the margin. */
  @Test
  void requestsThatTimeOutKeepTheirSlotsUntilTheyAreReset() throws Exception {
    model.client().configure(Map.of("tail_share", 0.2, "tail_min", "30s", "tail_max", "31s"));
    define("slots", model.url(), "max_in_flight = 100, timeout = '1s', http = '2'");

    submit("slots");

    assertHolds(
        Duration.ofSeconds(10),
        () -> assertThat(model.client().stats().peakInFlight).isLessThanOrEqualTo(115));
  }

  @Test
  void aJobThatWaitsForAMinutesLimitSaysSo() throws Exception {
    define("lowered", model.url(), "requests_per_minute = 6000");
    submit("lowered");
    awaitArrivals(100);

    sql.run("ALTER GATEWAY lowered SET (requests_per_minute = 20)");

    await()
        .atMost(Duration.ofSeconds(15))
        .untilAsserted(
            () ->
                assertThat(
                        sql.rows("SELECT waiting_for FROM system.jobs WHERE name = 'lowered'")
                            .getFirst())
                    .doesNotContainNull());
  }

  @Test
  void aModelThatIsRefusedLeavesTheGatewaysOthersTheirRate() throws Exception {
    try (var gateway =
        new ScriptedGateway(
            request ->
                request.body().path("model").asText().equals("spent")
                    ? Reply.error(429, "Rate limit reached for this model")
                    : Reply.answer("Fine.", 2))) {
      define("spent", gateway.url(), "requests_per_second = 400");
      sql.run("CREATE MODEL healthy WITH (gateway = 'spent')");
      submit("spent");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  sql.number(
                          "SELECT count(*) FROM system.jobs WHERE name = 'spent' AND now() - submitted_at > interval '10 s'")
                      > 0);

      sql.run("SET statement_timeout = '8s'");
      assertThat(sql.number(answers("healthy", 400))).isEqualTo(400);
    }
  }

  /** A balancer gives its connections to two replicas in turn. */
  @Test
  void aQueryIsAnsweredThoughItsFirstConnectionLeadsToADeadReplica() throws Exception {
    try (var gateway =
        new ScriptedGateway(
            request -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
              return request.connection() % 2 == 0
                  ? Reply.error(500, "The engine is dead")
                  : Reply.answer("Fine.", 2);
            })) {
      define("replicas", gateway.url(), "requests_per_second = 100");

      assertThat(sql.number(answers("replicas", 1))).isEqualTo(1);
    }
  }

  @Test
  void aBudgetHoldsForAModelThatReasonsBeyondItsCap() throws Exception {
    AtomicLong billed = new AtomicLong();
    try (var gateway =
        new ScriptedGateway(
            _ -> {
              billed.addAndGet(810);
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
              return Reply.answer("{\"answer\": true}", 800);
            })) {
      define("reasoning", gateway.url(), "requests_per_second = 400");
      sql.run("SET max_model_tokens = 50000");

      assertThatThrownBy(
              () ->
                  sql.run(
                      "SELECT count(ai_filter('row ' || i, 'Is it?', model => 'reasoning')) FROM generate_series(1, 2000) i"))
          .hasFieldOrPropertyWithValue("SQLState", "53400");
      assertThat(billed).hasValueLessThanOrEqualTo(50_000);
    }
  }

  @Test
  void aDailyLimitHoldsForAModelThatReasonsBeyondItsCap() throws Exception {
    AtomicLong billed = new AtomicLong();
    try (var gateway =
        new ScriptedGateway(
            _ -> {
              billed.addAndGet(810);
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
              return Reply.answer("{\"answer\": true}", 800);
            })) {
      define("pensive", gateway.url(), "requests_per_second = 400");
      sql.run(
          """
          ALTER MODEL pensive SET (input_price = 50, output_price = 50);
          CREATE USER thrifty PASSWORD 'a long password'; GRANT USAGE ON MODEL pensive TO thrifty;
          ALTER USER thrifty SET daily_model_cost = 2.5""");

      try (Sql thrifty =
          new Sql(
              DriverManager.getConnection(
                  cluster.nodes().jdbcUrl(0), "thrifty", "a long password"))) {
        assertThatThrownBy(
                () ->
                    thrifty.run(
                        "SELECT count(ai_filter('row ' || i, 'Is it?', model => 'pensive')) FROM generate_series(1, 2000) i"))
            .hasFieldOrPropertyWithValue("SQLState", "53400");
      }
      assertThat(billed).hasValueLessThanOrEqualTo(50_000);
    }
  }

  @Test
  void oneLongThoughtDoesNotFailAStatementThatFitsItsBudget() throws Exception {
    AtomicLong requests = new AtomicLong();
    try (var gateway =
        new ScriptedGateway(
            _ ->
                Reply.answer(
                    "{\"answer\": true}", requests.incrementAndGet() == 250 ? 60_000 : 5))) {
      define("thoughtful", gateway.url(), "requests_per_second = 200");
      sql.run("SET max_model_tokens = 100000");

      assertThat(
              sql.number(
                  "SELECT count(ai_filter('row ' || i, 'Is it?', model => 'thoughtful')) FROM generate_series(1, 600) i"))
          .isEqualTo(600);
    }
  }

  @Test
  void aBudgetHoldsIfTheQuickRepliesDoNotReason() throws Exception {
    AtomicLong requests = new AtomicLong();
    AtomicLong billed = new AtomicLong();
    try (var gateway =
        new ScriptedGateway(
            _ -> {
              boolean reasons = requests.incrementAndGet() % 2 == 0;
              billed.addAndGet(reasons ? 810 : 15);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(reasons ? 2000 : 0));
              return Reply.answer("{\"answer\": true}", reasons ? 800 : 5);
            })) {
      define("uneven", gateway.url(), "requests_per_second = 400");
      sql.run("SET max_model_tokens = 50000");

      assertThatThrownBy(
              () ->
                  sql.run(
                      "SELECT count(ai_filter('row ' || i, 'Is it?', model => 'uneven')) FROM generate_series(1, 2000) i"))
          .hasFieldOrPropertyWithValue("SQLState", "53400");
      assertThat(billed).hasValueLessThanOrEqualTo(50_000);
    }
  }

  @Test
  @KnownBug(value = "Z3602", failure = "to be less than or equal to: 50000L")
  void aBudgetHoldsIfTheFirstRepliesReasonAtGreatLength() throws Exception {
    AtomicLong billed = new AtomicLong();
    try (var gateway =
        new ScriptedGateway(
            _ -> {
              billed.addAndGet(60_010);
              return Reply.answer("{\"answer\": true}", 60_000);
            })) {
      define("brooding", gateway.url(), "requests_per_second = 400");
      sql.run("SET max_model_tokens = 50000");

      assertThatThrownBy(
              () ->
                  sql.run(
                      "SELECT count(ai_filter('row ' || i, 'Is it?', model => 'brooding')) FROM generate_series(1, 2000) i"))
          .hasFieldOrPropertyWithValue("SQLState", "53400");
      assertThat(billed).hasValueLessThanOrEqualTo(50_000);
    }
  }

  @Test
  void aPackThatHasTooManyInputsIsMadeSmaller() throws Exception {
    try (var gateway =
        new ScriptedGateway(
            request ->
                request.body().findValuesAsText("content").getLast().startsWith("{\"rows\"")
                    ? Reply.error(400, "too many inputs")
                    : Reply.answer("{\"answer\": \"positive\"}", 5))) {
      define("packs", gateway.url(), "requests_per_second = 200");
      sql.run("ALTER MODEL packs SET (pack_rows = 8)");
      sql.run("SET statement_timeout = '10s'");

      assertThat(
              sql.number(
                  "SELECT count(ai_sentiment('row ' || i, model => 'packs')) FROM generate_series(1, 100) i"))
          .isEqualTo(100);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "slow"})
  void aJobThatWaitsForItsGatewayKeepsNobodyFromLearningAProxy(String name) throws Exception {
    model.client().configure(Map.of("stalled", name.equals("down")));
    define(
        name,
        model.url(),
        name.equals("down") ? "requests_per_second = 50" : "requests_per_second = 2");
    sql.run("CLEAR MODEL CACHE; DROP TABLE IF EXISTS notes");
    sql.run("CREATE TABLE notes AS SELECT 'note ' || generate_series(1, 12000) AS body");
    String matches =
        "SELECT count(*) FROM notes WHERE ai_filter(body, 'Is it?', agreement => 0.9, model => '%s')";
    sql.run("SUBMIT JOB %s AS CREATE TABLE %1$s AS %s".formatted(name, matches.formatted(name)));
    awaitArrivals(1);

    try (Wire other = new Wire(cluster)) {
      cluster.gateway().reset();
      other.send(Wire.query(matches.formatted("small")));

      await()
          .atMost(Duration.ofSeconds(12))
          .untilAsserted(
              () -> assertThat(cluster.gateway().stats().answered).as("its answers").isPositive());
    }
  }

  @Test
  void aJobStaysAtItsServiceIfTheNewOneAllowsNoMore() throws Exception {
    define("stays", model.url(), "requests_per_second = 50");
    submit("stays");
    awaitArrivals(20);

    sql.run("ALTER GATEWAY stays SET (url = '%s')".formatted(cluster.gateway().url()));

    long before = model.client().stats().arrivals;
    await()
        .atMost(Duration.ofSeconds(20))
        .until(() -> model.client().stats().arrivals > before + 100);
  }

  @Test
  @KnownBug(value = "Z2039", failure = "not expected: ..\"failed\"")
  void aJobOutlivesAMoveThatRaisesALimitAndRenamesItsModel() throws Exception {
    define("renamed", model.url(), "requests_per_second = 50");
    sql.run("SUBMIT JOB renamed AS CREATE TABLE renamed AS " + answers("renamed", 1500));
    awaitArrivals(20);
    try (var next =
        new ScriptedGateway(
            request ->
                request.body().get("model").asText().equals("new-name")
                    ? Reply.answer("fine", 5)
                    : Reply.error(404, "The model does not exist"))) {
      sql.run(
          "ALTER GATEWAY renamed SET (url = '%s', requests_per_second = 400)"
              .formatted(next.url()));
      sql.run("ALTER MODEL renamed SET (name = 'new-name')");

      await()
          .atMost(Duration.ofSeconds(90))
          .until(() -> sql.number("SELECT count(*) FROM system.jobs WHERE state = 'running'") == 0);
      assertThat(sql.rows("SELECT state FROM system.jobs WHERE name = 'renamed'"))
          .containsExactly(List.of("committed"));
    }
  }

  @Test
  void oneThatHasMovedTakesTheOptionsThatAreSetNext() throws Exception {
    define("follows", model.url(), "requests_per_second = 50");
    submit("follows");
    awaitArrivals(20);
    try (FakeModel next = FakeModel.start(Map.of("stalled", true, "quota", 0))) {
      sql.run(
          "ALTER GATEWAY follows SET (url = '%s', requests_per_second = 60)".formatted(next.url()));
      await().until(() -> next.client().stats().arrivals > 0);

      sql.run("ALTER GATEWAY follows SET (timeout = '1s')");

      await().atMost(Duration.ofSeconds(20)).until(() -> next.client().stats().abandoned > 0);
    }
  }
}
