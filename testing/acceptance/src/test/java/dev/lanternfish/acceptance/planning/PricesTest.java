package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** EXPLAIN's estimates, against what the statement then uses. */
class PricesTest {
  private static final Pattern TOTAL = Pattern.compile("total: calls (\\d+), input tokens (\\d+)");

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(20_000);
  @AutoClose private Sql sql;

  private record Total(String plan, long calls, long tokens) {}

  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
          CREATE TABLE t AS SELECT g AS id, repeat('text ', 80) || g AS body, 'the label ' || g % 50 AS label FROM generate_series(1, 1000) g;
          CREATE TABLE few AS SELECT * FROM t WHERE id <= 10;
          CREATE TABLE labels AS SELECT DISTINCT label FROM t;
          CREATE TABLE threads AS SELECT id % 100 AS id, jsonb_agg(jsonb_build_object('body', repeat(body, 5), 'public', id <= 100)) AS comments
          FROM t WHERE id <= 300 GROUP BY 1""");
      String file = Sql.literal(cluster.dir().resolve("t.parquet"));
      admin.run("COPY t TO " + file);
      admin.run("CREATE VIEW files AS SELECT * FROM read_parquet(%s)".formatted(file));
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'; CLEAR MODEL CACHE");
  }

  private Total total(String explain) throws SQLException {
    String plan = sql.rows(explain).stream().map(List::getFirst).collect(Collectors.joining("\n"));
    Matcher total = TOTAL.matcher(plan);
    if (plan.contains("Model calls: none")) {
      return new Total(plan, 0, 0);
    }
    assertThat(total.find()).as(plan).isTrue();
    return new Total(plan, Long.parseLong(total.group(1)), Long.parseLong(total.group(2)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ai_filter(body, l) FROM few, unnest((SELECT array_agg(label) FROM labels)) l",
        "SELECT ai_filter(body, l) FROM few, unnest(ARRAY(SELECT DISTINCT label FROM t)) l",
        "SELECT ai_filter(body, l) FROM few, unnest(ARRAY['late?', 'rude?']) l",
        "SELECT ai_filter(body, unnest(ARRAY(SELECT label FROM labels) || 'other'::text)) FROM few",
        "SELECT ai_sentiment(c->>'body') FROM threads, jsonb_array_elements(comments) c",
        "SELECT ai_sentiment(c.body) FROM threads, jsonb_to_recordset(comments) c(body text, public boolean) WHERE c.public",
        "SELECT ai_sentiment(c->>'body') FROM threads LEFT JOIN jsonb_array_elements(comments) WITH ORDINALITY e(c, n) ON true WHERE n < 3",
        "SELECT ai_sentiment(c->>'body') FROM threads JOIN labels ON label = 'the label ' || id % 50, jsonb_array_elements(comments) c",
        "SELECT ai_classify(body, (SELECT array_agg(DISTINCT label) FROM t)) FROM t",
        "SELECT ai_classify(body, (SELECT array_agg(label) FILTER (WHERE id <= 5) FROM t)) FROM few",
        "SELECT ai_sentiment(t.body) FROM t JOIN few USING (id)",
        "SELECT ai_sentiment(t.body) FROM few JOIN t USING (label)",
        "SELECT ai_sentiment(body) FROM t WHERE id IN (SELECT id FROM few)",
        "SELECT ai_filter(a.body, b.label) FROM few a, few b",
        "SELECT ai_filter(body, unnest(ARRAY(SELECT label FROM few))) FROM few",
        "SELECT ai_sentiment(body) FROM files WHERE id % 4 = 0"
      })
  void aQueryUsesAboutWhatWasEstimated(String query) throws Exception {
    Total estimated = total("EXPLAIN " + query);
    Total used = total("EXPLAIN ANALYZE " + query);
    assertThat(estimated.calls).as(estimated.plan).isCloseTo(used.calls, withinPercentage(15));
    assertThat(estimated.tokens).as(estimated.plan).isCloseTo(used.tokens, withinPercentage(35));
  }

  @Test
  void aViewOfFilesStillHidesItsRowsFromOtherUsers() throws Exception {
    sql.run("CREATE USER ana PASSWORD 'ana-password'; GRANT SELECT ON files TO ana");
    try (Sql ana =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "ana-password"))) {
      assertThat(ana.rows("EXPLAIN TABLE files").toString()).contains("a view hides rows from you");
    }
  }

  /** By rows, by groups and by files. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, ai_sentiment(body) FROM growing",
        "SELECT id / 2 AS pair, ai_sentiment(string_agg(body, ' ' ORDER BY id)) FROM growing GROUP BY 1",
        "SELECT id / 2 AS pair, ai_agg(body, 'What happened?') FROM growing GROUP BY 1",
        "WITH texts AS (SELECT body FROM growing) SELECT ai_sentiment(body) FROM texts"
      })
  void anIncrementalRefreshIsPricedForWhatHasChanged(String query) throws Exception {
    sql.run(
        "DROP TABLE IF EXISTS growing CASCADE; CREATE TABLE growing WITH (auto_optimize = 'off') AS TABLE t");
    sql.run("CREATE MATERIALIZED VIEW moods AS " + query);
    String refresh = "REFRESH MATERIALIZED VIEW moods";
    assertThat(total("EXPLAIN " + refresh).calls).isZero();

    sql.run("INSERT INTO growing SELECT id + 2001, body || '!' FROM t WHERE id <= 100");
    Total estimated = total("EXPLAIN " + refresh);
    assertThat(total("EXPLAIN SUBMIT JOB j DEADLINE '8 hours' AS " + refresh).plan)
        .containsPattern("(?s)total: [^\n]*(cost [0-9.]+),.*Without a deadline: \\1,");
    cluster.gateway().reset();
    sql.run(refresh);
    assertThat(estimated.plan).startsWith("Refresh: incremental");
    assertThat(estimated.calls)
        .as(estimated.plan)
        .isCloseTo(cluster.gateway().stats().arrivals, withinPercentage(15));
  }
}
