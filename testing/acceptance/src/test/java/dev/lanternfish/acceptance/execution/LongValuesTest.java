package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A few long values among many short ones, so that the average row says little about a page. */
@Timeout(120)
class LongValuesTest {
  @AutoClose private static final SmallNodes nodes = SmallNodes.start();

  @BeforeAll
  static void load() throws Exception {
    nodes.run(
        """
        CREATE TABLE tickets AS SELECT id, CASE id % 2 WHEN 0 THEN 7 ELSE 8 + id % 4000 END AS template
          FROM generate_series(1, 16000) id;
        CREATE TABLE templates AS SELECT id, repeat('x ', CASE id WHEN 7 THEN 50000 ELSE 5 END) AS body
          FROM generate_series(1, 5000) id;
        CREATE TABLE filled AS SELECT id, repeat('x ', CASE id % 2 WHEN 0 THEN 50000 ELSE 5 END) AS body FROM tickets
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT count(*) FROM tickets t JOIN templates p ON p.id = t.template AND octet_length(body || t.id) > 1000; 8000
          SELECT count(*) FROM templates p LEFT JOIN tickets t ON p.id = t.template WHERE octet_length(body || t.id) > 1000; 8000
          SELECT max(octet_length(f)) FROM (SELECT first_value(body) OVER (ORDER BY id) f FROM templates WHERE id >= 7) q; 100000
          SELECT max(octet_length(body) + n) FROM (SELECT body, row_number() OVER () n FROM filled WHERE id % 2 = 0) q; 108000
          SELECT count(*) FROM filled WHERE octet_length(body || id) > 1000; 8000
          SELECT count(*) FROM templates, generate_series(1, CASE id WHEN 7 THEN 8000 END) n WHERE octet_length(body || n) > 1000; 8000
          SELECT max(octet_length(s)) FROM (SELECT i, string_agg(repeat('x', CASE WHEN i < 3000 THEN 80000 ELSE 1 END), '') s FROM generate_series(1, 400000) i GROUP BY i) q; 80000
          """)
  void fillNoHeap(String query, String result) throws Exception {
    assertThat(nodes.ask(query)).startsWith(result);
  }

  /** On a cluster of its own, since a full heap would end the shared nodes. */
  @ParameterizedTest
  @ValueSource(strings = {"id", "random()"})
  void longValuesCanBeComputedAfterManyShortOnes(String ending) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        Sql sql = cluster.connect()) {
      assertThat(
              sql.number(
                  """
                  SELECT count(*) FROM generate_series(1, 21000) id
                  WHERE octet_length(repeat('x', CASE WHEN id > 20000 THEN 1000000 ELSE 5 END) || %s) > 1000
                  """
                      .formatted(ending)))
          .isEqualTo(1000);
    }
  }
}
