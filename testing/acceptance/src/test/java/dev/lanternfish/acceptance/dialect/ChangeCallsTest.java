package dev.lanternfish.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change rewrites whole files, but only the rows that it changes pay for calls. */
class ChangeCallsTest {
  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(5000);

  /** The table has ids 1 to 20 in two files, and those divisible by 4 have no label. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          5; 5; 5; UPDATE notes SET label = ai_summarize(body) WHERE label IS NULL
          5; 5; 5; UPDATE notes SET label = ai_summarize(body) WHERE label IS NULL AND ai_summarize(body) IS NOT NULL
          5; 5; 5; UPDATE notes SET label = ai_summarize(body) WHERE ai_summarize(body) <> '' AND label IS NULL
          0; 0; 0; UPDATE notes SET label = ai_summarize(body) WHERE id > 20
          3; 3; 3; UPDATE notes SET label = ai_summarize(body) WHERE id IN (SELECT id FROM notes LIMIT 3)
          2; 2; 2; UPDATE notes SET label = ai_summarize(body) FROM (VALUES (1), (1), (12)) v (n) WHERE id = n
          2; 2; 2; UPDATE notes SET label = (SELECT ai_summarize(body) FROM notes o WHERE o.id = notes.id) WHERE id < 3
          2; 2; 0; DELETE FROM notes WHERE label < 'z' AND id < 3 AND ai_summarize(body) IS NOT NULL
          3; 3; 0; DELETE FROM notes WHERE nullif(id, 4) < 5 AND ai_summarize(body) IS NOT NULL
          3; 2; 2; MERGE INTO notes USING (VALUES (1), (2), (4), (30)) v (n) ON id = n WHEN MATCHED AND label IS NULL THEN UPDATE SET label = ai_summarize(body) WHEN MATCHED AND n = 1 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, 'note ' || n, ai_summarize('note ' || n))
          """)
  void paysOnlyForChangedRows(int changed, int calls, int summarized, String change)
      throws Exception {
    try (Sql sql = CLUSTER.connect();
        Statement statement = sql.connection().createStatement()) {
      String rows =
          "SELECT n AS id, 'note ' || n AS body, CASE WHEN n % 4 > 0 THEN 'old' END AS label FROM generate_series";
      sql.run("DROP TABLE IF EXISTS notes; CREATE TABLE notes AS " + rows + "(1, 10) n");
      sql.run("INSERT INTO notes " + rows + "(11, 20) n");
      sql.run("SET model_cache = 'off'; SET model_hedging = 'off'");
      CLUSTER.gateway().reset();

      assertThat(statement.executeUpdate(change)).isEqualTo(changed);
      assertThat(CLUSTER.gateway().stats().rows).isEqualTo(calls);
      assertThat(sql.number("SELECT count(*) FROM notes WHERE label = ai_summarize(body)"))
          .isEqualTo(summarized);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM failing WHERE ai_filter(body, 'q') IS NULL",
        "UPDATE failing SET body = 'failed' WHERE ai_classify(body, ARRAY['a', 'b']) IS NULL"
      })
  void aFailedCallIsMadeOnceAndItsRowIsCounted(String change) throws Exception {
    try (Sql sql = CLUSTER.connect();
        Statement statement = sql.connection().createStatement()) {
      sql.run(
          "SET model_error_policy = 'null'; SET model_cache = 'off'; SET model_hedging = 'off'");
      sql.run(
          "CREATE TEMP TABLE failing AS SELECT CASE WHEN n % 4 = 0 THEN 'OFFSCHEMAROW ' ELSE 'note ' END || n AS body FROM generate_series(1, 40) n");
      CLUSTER.gateway().reset();

      assertThat(statement.executeUpdate(change)).isEqualTo(10);
      assertThat(CLUSTER.gateway().stats().rows).isEqualTo(40);
      assertThat(sql.number("SELECT count(*) FROM failing WHERE body LIKE 'OFF%'")).isZero();
    }
  }
}
