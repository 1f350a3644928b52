package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Behavior;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Stats;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What statements pay on a real cluster, as the gateway counts it. */
class PayingTest {
  private static final int ROWS = 2000;
  private static final int DISTINCT = 500;

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1).withModels(1500);
  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run(
          "CREATE TABLE notes AS SELECT 'note ' || i %% %d AS body FROM generate_series(1, %d) AS i"
              .formatted(DISTINCT, ROWS));
    }
  }

  @BeforeEach
  void startCold() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'; CLEAR MODEL CACHE");
    cluster.gateway().reset();
  }

  @Test
  void aGroupIsSentInItsStatedOrderOrElseAlwaysInTheSameOne() throws Exception {
    String thread =
        "SELECT ai_agg(m, 'Resolved?' %s) FROM (VALUES (1, 'Where'), (2, 'Sorry'), (3, 'Thanks')) v (n, m)";
    assertThat(sql.rows(thread.formatted("ORDER BY n")))
        .containsExactly(List.of(Answers.to("Where\n\nSorry\n\nThanks").text()));
    assertThat(sql.rows(thread.formatted("ORDER BY n DESC")))
        .containsExactly(List.of(Answers.to("Thanks\n\nSorry\n\nWhere").text()));

    String shuffled =
        "SELECT ai_agg(repeat(body, 20), 'Themes?') FROM (TABLE notes ORDER BY random()) s";
    var first = sql.rows(shuffled);
    cluster.gateway().reset();
    assertThat(sql.rows(shuffled)).isEqualTo(first);
    assertThat(cluster.gateway().stats().arrivals).isZero();
  }

  @Test
  void systemQueriesAgreesWithTheBill() throws Exception {
    assertRight(sql.rows("SELECT body, ai_summarize(body) AS billed FROM notes"));

    Stats bill = cluster.gateway().stats();
    assertThat(
            sql.rows(
                "SELECT concat_ws(' ', calls, shared_calls, input_tokens, output_tokens) FROM system.queries WHERE sql LIKE 'SELECT body%AS billed%'"))
        .containsExactly(
            List.of(
                "%d %d %d %d"
                    .formatted(DISTINCT, ROWS - DISTINCT, bill.inputTokens, bill.outputTokens)));
    assertThat(bill.arrivals).isEqualTo(DISTINCT);
  }

  @Test
  void aBudgetFailsTheStatementUnderEitherPolicyAndNoCallPassesIt() throws Exception {
    sql.run("SET model_error_policy = 'null'; SET max_model_calls = 200");

    assertThatThrownBy(() -> sql.rows("SELECT body, ai_summarize(body) FROM notes"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53400"));

    assertThat(cluster.gateway().stats().arrivals).isEqualTo(200);
    sql.run("SET max_model_calls = " + DISTINCT);
    assertRight(sql.rows("SELECT body, ai_summarize(body) FROM notes"));
  }

  @Test
  void answersOutliveEveryWorkersDisk() throws Exception {
    sql.rows("SELECT body, ai_summarize(body) FROM notes");

    for (LocalNode worker : cluster.nodes().nodes(Role.WORKER)) {
      worker
          .process()
          .ifPresent(
              process -> {
                process.destroy();
                process.onExit().join();
              });
      MoreFiles.deleteRecursively(worker.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.nodes().up();

    assertRight(sql.rows("SELECT body, ai_summarize(body) FROM notes"));
    assertThat(cluster.gateway().stats().arrivals).isEqualTo(DISTINCT);
  }

  @Test
  void aGatewayThatGoesAwayFailsAQueryWithTheCauseAndPausesAJob() throws Exception {
    Behavior quick = new Behavior().with(Map.of("median", "5ms", "tail_share", 0));
    URI url;
    try (FakeModel first = FakeModel.start(Map.of("stalled", true))) {
      url = first.url();
      sql.run("CREATE GATEWAY shaky WITH (url = '%s', requests_per_second = 1000)".formatted(url));
      sql.run("CREATE MODEL shaky WITH (gateway = 'shaky'); SET model_error_policy = 'null'");
      sql.run(
          "SUBMIT JOB paused AS CREATE TABLE kept AS SELECT body, ai_summarize(body, model => 'shaky') FROM notes");
      await().atMost(Duration.ofSeconds(60)).until(() -> first.client().stats().inFlight > 0);
    }

    assertThatThrownBy(() -> sql.rows("SELECT ai_complete('anyone?', model => 'shaky')"))
        .hasMessageContainingAll("\"shaky\"", "cannot reach 127.0.0.1:" + url.getPort(), "refused");

    try (FakeModel _ = FakeModel.start(url.getHost(), url.getPort(), quick)) {
      sql.run("SET statement_timeout = '60s'");
      sql.run("WAIT FOR JOB paused");
    }
    assertRight(sql.rows("SELECT * FROM kept"));
  }

  private static void assertRight(List<List<String>> rows) {
    assertThat(rows)
        .hasSize(ROWS)
        .allMatch(row -> Answers.to(row.get(0)).text().equals(row.get(1)));
  }
}
