package dev.lanternfish.acceptance.gateways;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Models behind two gateways, on a running cluster, judged by what reaches each gateway. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GatewayPoolsTest {
  @AutoClose private TestCluster cluster;
  @AutoClose private FakeModel second;
  @AutoClose private Sql sql;
  private FakeModelClient main;
  private FakeModelClient eu;

  @BeforeAll
  void start() throws Exception {
    cluster = TestCluster.start(3, 1).withModels(600);
    second = FakeModel.start(Map.of("median", "50ms", "tail_share", 0, "input_price", 0.3));
    main = cluster.gateway();
    eu = second.client();
    sql = cluster.connect();
    sql.run(
        "CREATE GATEWAY eu WITH (url = '%s', requests_per_second = 500)".formatted(second.url()));
    sql.run("CREATE TABLE numbers AS SELECT id FROM generate_series(1, 5000) id");
    sql.run("SET model_hedging = off");
  }

  @BeforeEach
  void defineAFreshModel() throws SQLException {
    sql.run("DROP MODEL IF EXISTS m");
    sql.run(
        "CREATE MODEL m WITH (gateway = 'main', name = 'quill', input_price = 0.15, output_price = 0.6)");
    main.configure(Map.of("fail_with", "none"));
    main.reset();
    eu.reset();
  }

  @Test
  void aRunningJobTakesUpAnAddedGatewayAndLeavesADroppedOne() throws Exception {
    sql.run("SUBMIT JOB moving AS CREATE TABLE moved AS " + summaries(5000));
    await().atMost(Duration.ofMinutes(1)).until(() -> main.stats().answered > 0);

    addEu();
    await().atMost(Duration.ofSeconds(5)).until(() -> eu.stats().answered > 100);
    sql.run("ALTER MODEL m DROP GATEWAY main");
    double droppedAt = main.stats().now;
    sql.run("WAIT FOR JOB moving");

    assertThat(sql.rows("SELECT * FROM moved ORDER BY id")).isEqualTo(expected(5000));
    assertThat(main.stats().lastArrival).isLessThan(droppedAt + 2);
    assertThat(main.stats().answered + eu.stats().answered).isEqualTo(5000);
    assertThat(main.stats().maxWindow).isLessThanOrEqualTo(600);
    assertThat(eu.stats().maxWindow).isLessThanOrEqualTo(500);
    assertThat(sql.number("SELECT cost FROM system.jobs WHERE name = 'moving'"))
        .isCloseTo(main.stats().bill + eu.stats().bill, within(1e-6));

    eu.reset();
    assertThat(sql.rows(summaries(5000) + " ORDER BY id")).isEqualTo(expected(5000));
    assertThat(eu.stats().arrivals).isZero();
  }

  @Test
  void theOthersCarryOnWithANoticeWhileOneIsDown() throws Exception {
    addEu();
    main.configure(Map.of("fail_with", "unavailable"));

    try (Statement statement = sql.connection().createStatement()) {
      statement.execute("CREATE TABLE carried AS " + summaries(300));
      assertThat((Iterable<Throwable>) statement.getWarnings())
          .anyMatch(notice -> notice.getMessage().contains("gateway \"main\" was unavailable"));
    }

    assertThat(sql.rows("SELECT * FROM carried ORDER BY id")).isEqualTo(expected(300));
    assertThat(eu.stats().answered).isEqualTo(300);
  }

  @Test
  void aBudgetCountsEachGatewayAtItsOwnPrices() throws Exception {
    addEu();
    try (Sql limited = cluster.connect()) {
      limited.run("SET max_model_cost = 0.004");

      assertThatThrownBy(() -> limited.run(summaries(5000)))
          .hasFieldOrPropertyWithValue("SQLState", "53400");
    }

    assertThat(main.stats().bill + eu.stats().bill).isPositive().isLessThanOrEqualTo(0.004);
  }

  @Test
  void explainAndTheSystemTablesShowThePool() throws Exception {
    String explain = "EXPLAIN SELECT ai_summarize(id::text, model => 'm') FROM numbers";
    assertThat(sql.rows(explain).toString()).contains("time at the quota 8.3 s");

    addEu();

    assertThat(sql.rows(explain).toString()).contains("time at the quota 4.5 s");
    assertThat(
            sql.rows(
                "SELECT gateway, remote_name, input_price, output_price FROM system.model_gateways WHERE model = 'm'"))
        .containsExactly(
            List.of("main", "quill", "0.15", "0.6"), List.of("eu", "quill-eu", "0.3", "0.6"));
  }

  @Test
  void vectorsAreOneModelsUnderEitherName() throws Exception {
    sql.run("CREATE MODEL v WITH (gateway = 'main', kind = 'embedding', name = 'embed')");
    sql.run("SELECT ai_embed('first', model => 'v')");
    sql.run(
        "ALTER MODEL v ADD GATEWAY eu WITH (name = 'embed-eu'); ALTER MODEL v DROP GATEWAY main");

    sql.run("SELECT ai_embed('first', model => 'v'), ai_embed('second', model => 'v')");

    assertThat(eu.stats().rowsAnswered).isOne();
    sql.run("DROP MODEL v");
  }

  @Test
  void changesThatWouldBreakAPoolAreRefused() throws Exception {
    assertRefused("ALTER MODEL m DROP GATEWAY main", "55000");
    assertRefused("ALTER MODEL m DROP GATEWAY eu", "42704");
    assertRefused("ALTER MODEL m ADD GATEWAY nowhere", "42704");
    assertRefused("ALTER MODEL m ADD GATEWAY main", "42710");
    assertRefused("ALTER MODEL m ADD GATEWAY eu WITH (temperature = 1)", "22023");
    assertRefused("ALTER MODEL m ADD GATEWAY eu WITH (input_price = -1)", "22023");
    addEu();
    assertRefused("DROP GATEWAY eu", "2BP01");
    assertRefused("ALTER MODEL m SET (fallback_gateway = 'eu')", "22023");
    assertRefused("ALTER MODEL m SET (name = 'quill-2')", "55000");
    sql.run("ALTER MODEL m SET (name = 'quill-2', gateway = 'eu')");

    sql.run("CREATE USER ana PASSWORD 'ana-secret'; GRANT USAGE ON MODEL m TO ana");
    try (Sql ana =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "ana-secret"))) {
      assertThatThrownBy(() -> ana.run("ALTER MODEL m ADD GATEWAY main"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
  }

  private void addEu() throws SQLException {
    sql.run("ALTER MODEL m ADD GATEWAY eu WITH (name = 'quill-eu', input_price = 0.3)");
  }

  private void assertRefused(String statement, String state) {
    assertThatThrownBy(() -> sql.run(statement), statement)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  private static String summaries(int rows) {
    return "SELECT id, ai_summarize('ticket ' || id, model => 'm') AS summary FROM numbers WHERE id <= "
        + rows;
  }

  private static List<List<String>> expected(int rows) {
    return IntStream.rangeClosed(1, rows)
        .mapToObj(id -> List.of("" + id, Answers.to("ticket " + id).text()))
        .toList();
  }
}
