package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Answers;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What can be had without a call. Of 1,000 notes, all but the first 100 have their summaries. */
class StoredAnswersTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(5000);
  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
          SET model_hedging = off;
          CREATE TABLE notes AS SELECT i AS id, 'note ' || i AS body FROM generate_series(1, 1000) i;
          CREATE TABLE done AS SELECT id, ai_summarize(body) FROM notes WHERE id > 100""");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = off");
    cluster.gateway().reset();
  }

  private String explain(String query) throws Exception {
    String plan =
        sql.rows("EXPLAIN " + query).stream().map(List::getFirst).collect(Collectors.joining("\n"));
    assertThat(cluster.gateway().stats().arrivals).isZero();
    return plan;
  }

  @Test
  void explainSaysWhatIsLeftToPayFor() throws Exception {
    String all = "SELECT ai_summarize(body) FROM notes";
    assertThat(explain(all)).contains("total: calls 1000,", "90.0% stored", "left: calls 100,");
    assertThat(explain("SELECT ai_summarize(body, instructions => 'Be brief.') FROM notes"))
        .contains(" 0.0% stored", "left: calls 1000,");
    assertThat(explain(all + " n WHERE NOT EXISTS (SELECT FROM done d WHERE d.id = n.id)"))
        .contains("total: calls 100,");

    sql.run("SET model_cache = off");
    assertThat(explain(all)).doesNotContain("left:");
  }

  @Test
  void onlyGivesTheStoredAnswersAndNullForTheRest() throws Exception {
    sql.run("SET model_cache = 'only'; SET max_model_failure_rate = 0.01");

    assertThat(sql.number("SELECT count(ai_summarize(body)) FROM notes")).isEqualTo(900);
    var rows =
        sql.rows(
            "SELECT ai_summarize(body), ai_error(ai_summarize(body)) FROM notes WHERE id IN (100, 101) ORDER BY id");
    assertThat(rows.get(0)).containsExactly(null, "not_stored: model_cache is 'only'");
    assertThat(rows.get(1)).containsExactly(Answers.to("note 101").text(), null);
    assertThat(sql.rows("SELECT id FROM notes WHERE ai_filter(body, 'Late?') LIMIT 1")).isEmpty();
    assertThat(sql.number("SELECT count(ai_embed(body)) FROM notes")).isZero();
    assertThat(cluster.gateway().stats().arrivals).isZero();
  }

  @Test
  void aPackedAnswerServesOnlyItsOwnSizeAndStrictness() throws Exception {
    String query = "SELECT count(ai_sentiment(body, model => 'packed'%s)) FROM notes";
    sql.run("CREATE MODEL packed WITH (gateway = 'main', name = 'quill-small', pack_rows = 16)");
    sql.run(query.formatted(""));
    sql.run("SET model_cache = 'only'");

    assertThat(sql.number(query.formatted(", agreement => 0.9"))).isEqualTo(1000);
    assertThat(sql.number(query.formatted(", agreement => 0.999"))).isZero();
    for (int rows : List.of(1, 4, 16)) {
      sql.run("ALTER MODEL packed SET (pack_rows = %d)".formatted(rows));
      assertThat(sql.number(query.formatted(""))).isEqualTo(rows == 16 ? 1000 : 0);
    }
  }
}
