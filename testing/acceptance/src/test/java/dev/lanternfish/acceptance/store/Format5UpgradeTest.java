package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Today's cluster on a store that 0.6.0 wrote, and on its backup. */
class Format5UpgradeTest extends Format4UpgradeTest {
  @Override
  String archives() {
    return "format-5";
  }

  @Override
  List<String> schedules() {
    return List.of("begin_night", "feed", "label_night", "report_night", "scheduled");
  }

  @Override
  String refusalOfTheStar() {
    return "* fills columns by name";
  }

  /** This format's views have no earlier keys, so a refresh of every row must find them as is. */
  @Override
  void assertAnswersWereCopied(String view) throws Exception {
    try (Sql sql = connect("admin")) {
      long bought = gateway.client().stats().tag(view).rowsAnswered;

      sql.run(
          "REFRESH MATERIALIZED VIEW %1$s WITH NO DATA; REFRESH MATERIALIZED VIEW %1$s"
              .formatted(view));

      assertThat(gateway.client().stats().tag(view).rowsAnswered).isEqualTo(bought);
    }
  }

  @Test
  void aViewKeepsItsKeptAnswersAndEachOfTwoDraws() throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        sql.run("SET model_hedging = off");
        for (String view : List.of("kept", "two_draws")) {
          List<List<String>> before = sql.rows("TABLE " + view);

          sql.run(
              "REFRESH MATERIALIZED VIEW %1$s WITH NO DATA; REFRESH MATERIALIZED VIEW %1$s"
                  .formatted(view));

          assertThat(sql.rows("TABLE " + view)).containsAll(before).hasSize(30);
        }
        assertThat(gatewayOf(each).stats().tag("kept").rowsAnswered).isEqualTo(10);
        assertThat(gatewayOf(each).stats().tag("two_draws").rowsAnswered).isEqualTo(2 * 10);
      }
    }
  }

  @Test
  void aViewThatIsReplacedAtOnceKeepsEachDrawInItsColumn() throws Exception {
    String draw = "ai_summarize('[tag:two_draws] ' || body, model => 'warm') || ''";
    String query =
        "CREATE OR REPLACE MATERIALIZED VIEW two_draws AS SELECT %1$s AS b, id, %1$s AS a FROM posts"
            .formatted(draw);
    try (Sql sql = connect("admin")) {
      List<List<String>> before = sql.rows("SELECT id, a, b FROM two_draws");

      sql.run("SET model_hedging = off; BEGIN; " + query);

      assertThat(sql.rows("SELECT id, a, b FROM two_draws")).containsAll(before);
      assertThat(gateway.client().stats().tag("two_draws").rowsAnswered).isEqualTo(2 * 10);
      assertThatThrownBy(() -> sql.run(query + ", generate_series(1, 2)"))
          .hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  @Test
  void aPolicyAndAGrantOfColumnsStillHide() throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql ana = connect(each, "ana")) {
        assertThat(ana.rows("SELECT audience, count(id) FROM posts GROUP BY 1"))
            .containsExactly(List.of("analysts", "15"));
        assertThatThrownBy(() -> ana.run("SELECT body FROM posts"))
            .hasFieldOrPropertyWithValue("SQLState", "42501");
      }
    }
  }

  @Test
  void aTextIndexFindsWhatAScanFinds() throws Exception {
    String search = "SELECT id FROM %s WHERE search(body, '%s', language => 'english') ORDER BY id";
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        sql.run("CREATE TEMP TABLE unindexed AS TABLE mails");

        assertThat(sql.rows(search.formatted("mails", "refund"))).contains(List.of("7"));
        for (String word : List.of("refund", "fund", "café", "cafe", "1999")) {
          assertThat(sql.rows(search.formatted("mails", word)))
              .isEqualTo(sql.rows(search.formatted("unindexed", word)));
        }
      }
    }
  }

  @Test
  void aPipelineGoesOnFromItsFailedStep() throws Exception {
    try (Sql sql = connect("admin")) {
      assertThat(sql.rows("TABLE reports")).containsExactly(List.of("1"));

      sql.run("RESET max_model_calls; RESUME JOB label_night; WAIT FOR JOB report_night");

      assertThat(sql.rows("SELECT night FROM labels ORDER BY 1"))
          .containsExactly(List.of("1"), List.of("2"));
      assertThat(sql.rows("TABLE reports ORDER BY 1")).containsExactly(List.of("1"), List.of("2"));
    }
  }
}
