package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.provider.CsvSource;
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

  /** With no answer, each of these views would show a text that it withholds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "SELECT body FROM judged GROUP BY 1 HAVING count(*) FILTER (WHERE flag) = 0",
        "SELECT (array_agg(body ORDER BY flag, id))[1] FROM judged",
        "SELECT first_value(body) OVER (ORDER BY flag, id) FROM judged",
        "SELECT coalesce(max('x') FILTER (WHERE flag), min(body)) FROM judged GROUP BY id",
        "SELECT (SELECT v FROM (SELECT 1 AS p, 'x' AS v WHERE flag UNION ALL SELECT 2, body) u ORDER BY p LIMIT 1) FROM judged"
      })
  void aViewThatWithholdsByAnAnswerIsRefused(String query) throws Exception {
    ana.run("SET model_cache = 'only'");
    for (String flag :
        List.of(
            "ai_filter(body, 'Secret?')", "(SELECT ai_score(body, 'Secret?') > 50 OR id = 1)")) {
      lend("WITH judged AS (SELECT *, %s AS flag FROM notes) ".formatted(flag) + query);
      assertFails(ana, "TABLE lent", "42501").hasMessageContaining("MATERIALIZED VIEW");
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
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT (SELECT estimate_share(id % 3 = 0, error => 0.1) FROM points); TABLE lent
          SELECT body FROM points WHERE id % 2 = 0; SELECT body FROM lent WHERE ai_filter(body, 'Public?', agreement => 0.9)
          """)
  void noRemarkCountsHiddenRows(String view, String query) throws Exception {
    lend(view);
    assertThat(ana.rows("EXPLAIN " + query).getLast().getFirst())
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
}
