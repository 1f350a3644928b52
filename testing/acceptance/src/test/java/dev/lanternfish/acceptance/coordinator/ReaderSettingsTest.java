package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a view's reader sets or asks makes the view show more. */
@Timeout(300)
class ReaderSettingsTest {
  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(1).withModels(5000);

  @AutoClose private final Sql admin = cluster.connect();

  @AutoClose
  private final Sql ana =
      new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "secret"));

  ReaderSettingsTest() throws Exception {}

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          """
          CREATE USER ana PASSWORD 'secret'; GRANT USAGE ON MODEL small TO ana;
          CREATE TABLE notes AS SELECT n AS id, CASE n WHEN 3 THEN 'REFUSEDROW' ELSE 'note ' || n END AS body FROM generate_series(1, 9) n;
          CREATE TABLE points AS SELECT i AS id, 'point ' || i AS body, array_agg(sin(i * j * j + j)::real ORDER BY j) AS v
            FROM generate_series(1, 30000) i, generate_series(1, 8) j GROUP BY i;
          CREATE INDEX ON points USING ivf (v)""");
    }
  }

  private void lend(String query) throws SQLException {
    admin.run(
        "DROP VIEW IF EXISTS lent; CREATE VIEW lent AS %s; GRANT SELECT ON lent TO ana"
            .formatted(query));
  }

  @ParameterizedTest
  @ValueSource(strings = {"model_cache = 'only'", "model_error_policy = 'null'"})
  void aMissingAnswerFailsJustTheViewsThatCouldThenShowMore(String setting) throws Exception {
    List<String> flags =
        List.of(
            "ai_filter(body, 'Secret?')",
            "ai_classify(body, ARRAY['a', 'b']) = 'a'",
            "(SELECT ai_score(body, 'Secret?') > 50 OR id = 1)");
    List<String> withholding =
        List.of(
            "SELECT CASE WHEN flag THEN '' ELSE body END FROM judged",
            "SELECT body FROM judged WHERE flag IS NOT TRUE",
            "SELECT body FROM judged WHERE NOT (flag IS NOT NULL)",
            "SELECT body FROM judged WHERE coalesce(flag, true) IS TRUE",
            "SELECT format(CASE WHEN flag THEN '' ELSE '%s' END, body) FROM judged",
            "SELECT left(body, CASE WHEN flag THEN 0 ELSE 99 END) FROM judged",
            "SELECT coalesce(flag::text, body) FROM judged",
            "SELECT body FROM notes WHERE id NOT IN (SELECT id FROM judged WHERE flag)",
            "SELECT body FROM notes n WHERE NOT EXISTS (SELECT FROM judged j WHERE flag AND j.id = n.id)",
            "SELECT body FROM notes EXCEPT SELECT body FROM judged WHERE flag",
            "SELECT n.body FROM notes n LEFT JOIN judged j ON flag AND j.id = n.id WHERE j.id IS NULL",
            "SELECT body FROM judged GROUP BY 1 HAVING count(*) FILTER (WHERE flag) = 0");
    List<String> harmless =
        List.of(
            "SELECT body FROM judged WHERE NOT flag",
            "SELECT id, flag FROM judged",
            "SELECT body FROM judged WHERE id > 0 AND flag IS NOT NULL",
            "SELECT body FROM judged WHERE flag IS TRUE OR flag IS FALSE",
            "SELECT format('%s: %s', id, flag) FROM judged",
            "SELECT id || CASE WHEN flag THEN 'yes' ELSE 'no' END, coalesce(flag, false) FROM judged",
            "SELECT flag, count(*) FROM judged GROUP BY 1");
    ana.run("SET " + setting);
    for (String flag : flags) {
      String judged = "WITH judged AS (SELECT *, %s AS flag FROM notes) ".formatted(flag);
      for (String query : withholding) {
        lend(judged + query);
        assertThatThrownBy(() -> ana.run("TABLE lent"), judged + query)
            .hasMessageContaining("cannot become NULL");
      }
      for (String query : harmless) {
        lend(judged + query);
        assertThat(ana.rows("TABLE lent").toString()).doesNotContain("REFUSEDROW");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?",
        "SELECT ARRAY(?)",
        "SELECT a.id FROM points a JOIN points b ON a.v <=> b.v < 0.001"
      })
  void aViewsOwnSearchStaysExact(String view) throws Exception {
    lend(
        view.replace(
            "?", "SELECT id FROM points ORDER BY v <=> array_fill(1::real, '{8}') LIMIT 50"));
    admin.run("SET vector_recall = 0.1");
    ana.run("SET vector_recall = 0.1");
    assertThat(admin.rows("EXPLAIN TABLE lent").toString()).contains("approximate");
    assertThat(ana.rows("EXPLAIN TABLE lent").toString()).doesNotContain("approximate");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT estimate_share(ai_filter(body, 'Angry?'), error => 0.1) FROM points)",
        "SELECT body FROM points WHERE ai_filter(body, 'Public?', agreement => 0.9)"
      })
  void noRemarkCountsHiddenRows(String view) throws Exception {
    lend(view);
    assertThat(ana.rows("EXPLAIN TABLE lent").getLast().getFirst())
        .containsPattern("sample|proxy")
        .doesNotContainPattern("\\d,\\d{3}");
  }

  @Test
  void aPlanIsTheSameWhateverItsReaderComparesWith() throws Exception {
    lend("SELECT p.id FROM points p JOIN notes n ON n.body = p.body");
    Set<String> plans = new HashSet<>();
    for (String guess : List.of("10000", "29999", "30000", "99999")) {
      plans.add(
          ana.rows("EXPLAIN SELECT id FROM lent WHERE id > " + guess)
              .toString()
              .replace(guess, "?"));
    }
    assertThat(plans).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (array_agg(body ORDER BY @, id))[1] FROM notes",
        "SELECT first_value(body) OVER (ORDER BY @, id) FROM notes",
        "SELECT coalesce(max('x') FILTER (WHERE @), min(body)) FROM notes GROUP BY id",
        "SELECT (SELECT v FROM (SELECT 1 AS p, 'x' AS v WHERE @ UNION ALL SELECT 2, body) u ORDER BY p LIMIT 1) FROM notes"
      })
  void aMissingAnswerFailsAViewThatChoosesAmongRowsByIt(String query) throws Exception {
    lend(query.replace("@", "ai_filter(body, 'Private?')"));
    ana.run("SET model_cache = 'only'");
    assertFails(ana, "TABLE lent", "38000");
  }
}
