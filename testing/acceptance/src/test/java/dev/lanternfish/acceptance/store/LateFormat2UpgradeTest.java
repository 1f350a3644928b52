package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lanternfish.cli.demo.Sql;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Today's cluster on a store that ab2ea7d3 wrote, and on its backup. */
class LateFormat2UpgradeTest extends Format2UpgradeTest {
  @Override
  String archives() {
    return "ab2ea7d3";
  }

  @Test
  void aViewFromBeforeFormat3KeepsTheRandomAnswersInItsPieces() throws Exception {
    assumeTrue(archives().equals("ab2ea7d3"), "later releases key their views' answers by row");
    try (Sql sql = connect("admin")) {
      // As in the session that made the view.
      sql.run("SET model_hedging = off; SET timezone = 'UTC'");
      sql.run("REFRESH MATERIALIZED VIEW greetings");
      sql.run("OPTIMIZE greetings");
      sql.run("REFRESH MATERIALIZED VIEW greetings");

      assertThat(sql.rows("SELECT * FROM greetings ORDER BY id")).isEqualTo(summaries("greeting"));
      assertThat(gateway.client().stats().tag("greeting").rowsAnswered).isEqualTo(20);
    }
  }

  @Test
  void aViewFromBeforeFormat3IsNotRefreshedOnceItsSourceIsRewritten() throws Exception {
    assumeTrue(archives().equals("ab2ea7d3"), "later releases key their views' answers by row");
    try (Sql sql = connect("admin")) {
      long before = gateway.client().stats().tag("greeting").rowsAnswered;
      sql.run("SET model_hedging = off; SET timezone = 'UTC'");
      // The transaction never commits, so the other tests find the files as they were.
      sql.run("BEGIN; UPDATE cards SET body = body WHERE id = 1");

      assertThatThrownBy(() -> sql.run("REFRESH MATERIALIZED VIEW greetings"))
          .hasFieldOrPropertyWithValue("SQLState", "55000")
          .hasMessageContaining("an earlier release stored them only in its rows");
      assertThat(gateway.client().stats().tag("greeting").rowsAnswered).isEqualTo(before);
    }
  }

  @Test
  void aRestoredViewFromBeforeFormat3TakesItsRandomAnswersFromItsRows() throws Exception {
    assumeTrue(archives().equals("ab2ea7d3"), "later releases key their views' answers by row");
    try (Sql sql = connect(restored(), "admin")) {
      String refresh = "REFRESH MATERIALIZED VIEW greetings";
      assertThatThrownBy(() -> sql.run(refresh))
          .hasFieldOrPropertyWithValue("SQLState", "55000")
          .hasMessageContaining("KEEP ANSWERS");

      sql.run(
          "SET model_hedging = off; %1$s KEEP ANSWERS; %1$s WITH NO DATA; %1$s".formatted(refresh));

      assertThat(sql.rows("SELECT * FROM greetings ORDER BY id")).isEqualTo(summaries("greeting"));
      assertThat(restored().gateway().stats().tag("greeting").rowsAnswered).isEqualTo(20);
    }
  }

  @Test
  void anUnfinishedJobKeepsItsFinishedPieces() throws Exception {
    try (Sql sql = connect("admin")) {
      sql.run("WAIT FOR JOB stamped");

      assertThat(
              sql.rows(
                  "SELECT id, first FROM stamps WHERE made < now() - interval '1 week' ORDER BY id"))
          .isEqualTo(summaries("paired"));
    }
  }

  @Test
  void aModelKeepsItsAnswersAndItsFallbackGateway() throws Exception {
    try (Sql sql = connect("admin")) {
      sql.run("ALTER GATEWAY flaky SET (url = '%s')".formatted(cluster.gateway().url()));
      cluster.gateway().configure(Map.of("share_500", 1));
      String query =
          "SELECT id, ai_summarize('[tag:%s] ' || body, model => 'paired') FROM support.tickets ORDER BY id";

      assertThat(sql.rows(query.formatted("paired"))).isEqualTo(summaries("paired"));
      assertThat(sql.rows(query.formatted("unasked"))).isEqualTo(summaries("unasked"));

      assertThat(gateway.client().stats().tag("paired").rowsAnswered).isZero();
      assertThat(gateway.client().stats().tag("unasked").rowsAnswered).isGreaterThanOrEqualTo(60);
    }
  }
}
