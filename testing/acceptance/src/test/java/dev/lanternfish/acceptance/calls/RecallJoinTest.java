package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Joins on {@code ai_filter} that rank their pairs. The model passes a ticket with the issue that
 * it is filed under.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecallJoinTest {
  private static final int PAIRS = 600 * 40;
  private static final String EXACT =
      "ai_filter(t.body || ' / ' || i.title, 'Is this that issue?')";
  private static final String MATCH = EXACT.replace("?')", "?', recall => 0.9)");
  private static final String JOIN =
      "SELECT t.id, i.id AS issue FROM tickets t JOIN issues i ON " + MATCH;
  private static final String EXISTS =
      "SELECT t.id, t.issue FROM tickets t WHERE EXISTS (SELECT FROM issues i WHERE %s)";

  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private Sql sql;

  /** A fifth of the tickets have no issue, and one in 50 has no likeness to its own. */
  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
    CREATE TABLE issues AS SELECT id, id % 2 AS product, left(md5(id::text), 16) AS title FROM generate_series(0, 39) id;
    CREATE TABLE tickets AS
      SELECT id, id / 12 AS issue, id / 12 % 2 AS product,
        'ticket ' || id || CASE WHEN id % 50 > 0 THEN ' ' || left(md5((id / 12)::text), 16) ELSE '' END AS body
      FROM generate_series(0, 599) id;
    COPY issues TO '@/issues.csv' (FORMAT csv, HEADER);
    COPY (SELECT body || ' / ' || title AS text, 'true' AS label FROM tickets JOIN issues i ON i.id = issue)
      TO '@/matches.csv' (FORMAT csv, HEADER);
    COPY (SELECT body AS text, '1 0' AS embedding FROM tickets UNION ALL SELECT title, '1 0' FROM issues)
      TO '@/flat.csv' (FORMAT csv, HEADER);
    COPY (SELECT text, array_to_string(ARRAY(SELECT (n = issue)::int FROM generate_series(0, 49) n ORDER BY n), ' ') AS embedding
          FROM (SELECT body AS text, issue FROM tickets UNION ALL SELECT title, id FROM issues) texts)
      TO '@/telling.csv' (FORMAT csv, HEADER)"""
              .replace("@", cluster.dir().toString()));
    }
    cluster.gateway().configure(Map.of("labels_csv", file("matches.csv"), "true_percent", 0));
  }

  private static String file(String name) {
    return cluster.dir().resolve(name).toString();
  }

  @BeforeEach
  void startCold() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'; CLEAR MODEL CACHE");
    cluster.gateway().configure(Map.of("embeddings_csv", file("flat.csv")));
    cluster.gateway().reset();
  }

  private static long inputs() {
    return cluster.gateway().stats().distinctAnswered;
  }

  private List<List<@Nullable String>> truth(String where) throws SQLException {
    return sql.rows("SELECT id, issue FROM tickets t WHERE issue < 40 AND " + where);
  }

  private String explain(String query) throws SQLException {
    return sql.rows("EXPLAIN " + query).toString();
  }

  /** Whatever is drawn, a depth of 1 finds all but the tickets with no likeness. */
  private void assertFinds(String query, String where) throws SQLException {
    assertThat(sql.rows(query))
        .as(query)
        .doesNotHaveDuplicates()
        .isSubsetOf(truth(where))
        .containsAll(truth("id % 50 > 0 AND " + where));
  }

  /** Tied rows are seen in the table's order, which is that of their ids. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY issue % 7 RANGE 1 PRECEDING",
        "PARTITION BY product ORDER BY id % 5 DESC GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING",
        "ORDER BY issue % 7 RANGE BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES",
        "PARTITION BY id % 3 RANGE CURRENT ROW EXCLUDE CURRENT ROW"
      })
  void aSideMayHaveAnyFrame(String window) throws Exception {
    cluster.gateway().configure(Map.of("embeddings_csv", file("telling.csv")));
    String side = "(SELECT *, array_agg(id) OVER (%s) AS ids FROM tickets) t".formatted(window);
    String columns = "SELECT t.id, cardinality(ids), ids[1], ids[cardinality(ids)] FROM " + side;

    assertThat(sql.rows(columns + " JOIN issues i ON " + MATCH))
        .isSubsetOf(sql.rows(columns))
        .hasSizeGreaterThanOrEqualTo(truth("id % 50 > 0").size());
    assertThat(inputs()).isLessThan(PAIRS / 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
    SELECT t.id, i.id FROM issues i, $ t WHERE @ AND t.id >= 100; id >= 100
    SELECT t.id, i.id FROM $ t JOIN issues i ON t.product = i.product AND @; true
    SELECT t.id, i.id FROM $ t JOIN read_csv('#') i ON @; true
    SELECT t.id, i.id FROM (SELECT * FROM $ a ORDER BY id LIMIT 392) t JOIN issues i ON @; id < 400
    SELECT t.id, i.id FROM $ t JOIN issues i ON @ WHERE t.id NOT IN (SELECT id FROM issues); id >= 40
          SELECT t.id, max(i.id) FROM $ t JOIN issues i ON @ LEFT JOIN issues o ON o.id = t.id GROUP BY 1; true
    SELECT id, issue FROM tickets WHERE id IN (SELECT t.id FROM $ t JOIN issues i ON @); true
    SELECT id, issue FROM $ t WHERE EXISTS (SELECT FROM issues i WHERE @); true
    SELECT id, issue FROM $ t WHERE EXISTS (SELECT 1 FROM issues i WHERE i.product = t.product AND @); true
    """)
  void findsTheMatchesForAFractionOfThePairs(String shape, String where) throws Exception {
    String query =
        shape
            .replace("$", "(SELECT * FROM tickets WHERE id % 50 > 0)")
            .replace("@", MATCH)
            .replace("#", file("issues.csv"));

    assertFinds(query, where);
    assertThat(inputs()).isLessThan(PAIRS / 4);

    cluster.gateway().reset();
    sql.run("SET small_table_rows = 0");
    assertThat(explain("ANALYZE " + query)).contains("the join is approximate", "its 1 likeliest");
    assertThat(inputs()).as("a repeat, spread over the workers, draws the same sample").isZero();
  }

  @Test
  void embeddingsFindWhatLettersDoNot() throws Exception {
    cluster.gateway().configure(Map.of("embeddings_csv", file("telling.csv")));

    assertThat(sql.rows(JOIN)).containsExactlyInAnyOrderElementsOf(truth("true"));
    assertThat(inputs()).isLessThan(PAIRS / 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", recall => 1"})
  void anExactExistsAsksAboutTheLikeliestPartnerFirst(String option) throws Exception {
    String where = "issue < 40 AND id < 200";
    String query = EXISTS.formatted(EXACT.replace("?'", "?'" + option)) + " AND " + where;

    assertThat(sql.rows(query)).containsExactlyInAnyOrderElementsOf(truth(where));
    assertThat(inputs()).as("any fixed order takes about 20 a row").isLessThan(200 * 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
    SELECT t.id, i.id FROM tickets t JOIN issues i ON @ WHERE t.id < (SELECT id FROM issues WHERE id = 20); too few matches
    SELECT t.id, i.id FROM tickets t JOIN issues i ON @ WHERE t.id < 20 LIMIT 100; a LIMIT
    SELECT t.id, i.id FROM (SELECT * FROM tickets WHERE id < 20 AND random() < 2) t JOIN issues i ON @; may differ
    SELECT id, issue FROM tickets t WHERE id < 20 AND EXISTS (SELECT FROM issues i WHERE @); too few matches
    SELECT t.id, i.id FROM tickets t JOIN issues i ON ai_filter(left(body || ' / ' || title, 99), 'Is it?', recall => 0.9) WHERE t.id < 20; a part from each side
    """)
  void isExactWhereItCannotCalibrate(String shape, String reason) throws Exception {
    String query = shape.replace("@", MATCH);

    assertThat(sql.rows(query)).containsExactlyInAnyOrderElementsOf(truth("id < 20"));
    assertThat(explain("ANALYZE " + query)).contains("leaves out no pair", reason);
  }

  @Test
  void anExactExistsRanksThePartnersOfEqualRowsOnce() throws Exception {
    sql.run(
        "CREATE TEMP TABLE copies AS SELECT tickets.* FROM tickets, generate_series(1, 50) WHERE id BETWEEN 470 AND 489");
    sql.run("INSERT INTO copies (id) VALUES (-1); SET small_table_rows = 0");
    String query = EXISTS.formatted(EXACT).replace("tickets", "copies");
    assertThat(sql.rows(query))
        .containsExactlyInAnyOrderElementsOf(
            sql.rows("SELECT id, issue FROM copies WHERE issue < 40"));
    assertThat(explain("ANALYZE " + query))
        .containsPattern("likeness_between[^\\]]*actual rows " + 21 * 40 + "\\)")
        .as("the pairs are sorted where they are made")
        .doesNotContainPattern("Sort by[^\\]]*\\], \\[ *Receive");
  }

  @Test
  void explainPricesItWithoutACall() throws Exception {
    assertThat(explain(JOIN))
        .contains("calls 24000", "embedding: calls 640", "calibration: calls 1160");
    assertThat(explain(JOIN.replace(MATCH, EXACT))).doesNotContain("recall");
    sql.run(
        "CREATE TEMP TABLE many AS SELECT md5(n::text) AS body, n::text AS title FROM generate_series(1, 3000) n");
    assertThat(explain("SELECT FROM many t JOIN many i ON " + EXACT)).contains("recall => 0.95");
    assertThat(explain("SELECT FROM many t LEFT JOIN many i ON " + EXACT)).doesNotContain("recall");
    assertThat(inputs()).isZero();
  }

  @Test
  void aColumnIsNotEmbeddedByAModelThatItMayNotReach() throws Exception {
    sql.run(
        "CREATE TABLE private AS TABLE tickets; ALTER TABLE private ALTER COLUMN body SET (models = 'small')");
    String query = JOIN.replace("tickets", "private");

    assertThatThrownBy(() -> sql.rows(query))
        .hasMessageContaining("vectors")
        .hasFieldOrPropertyWithValue("SQLState", "42501");
    assertThat(inputs()).isZero();
    assertFinds(query.replace("0.9", "0.9, embedding_model => NULL"), "true");
  }

  @Test
  void rowsThatAreBlankOrFailSpoilNoOthers() throws Exception {
    sql.run(
        "CREATE TEMP TABLE messy AS TABLE tickets; INSERT INTO messy (id, body) VALUES (-1, NULL), (-2, ''), (-3, 'POISON')");
    String query = JOIN.replace("tickets", "messy");

    assertThatThrownBy(() -> sql.rows(query)).hasMessageContaining("POISON");

    sql.run("SET model_error_policy = 'null'");
    assertFinds(query, "true");
  }

  @Test
  void aViewIsRefreshedInFullAndKeepsItsAnswers() throws Exception {
    sql.run("CREATE TABLE fed AS SELECT * FROM tickets WHERE id < 300");
    sql.run(
        "CREATE MATERIALIZED VIEW matched AS SELECT t.id, i.id AS issue FROM fed t, issues i WHERE "
            + MATCH);
    cluster.gateway().reset();
    sql.run("REFRESH MATERIALIZED VIEW matched");
    assertThat(inputs()).isZero();
    assertThat(explain("REFRESH MATERIALIZED VIEW matched")).contains("Refresh: in full, since");

    sql.run("INSERT INTO fed SELECT * FROM tickets WHERE id >= 300; DELETE FROM fed WHERE id < 9");
    sql.run("REFRESH MATERIALIZED VIEW matched");
    assertFinds("TABLE matched", "id >= 9");

    sql.run(
        "CREATE MODEL warm WITH (gateway = 'main', kind = 'chat', name = 'quill', temperature = 0.7)");
    sql.run(
        "CREATE MATERIALIZED VIEW replies AS "
            + JOIN.replace("tickets", "fed").replace("t.id", "ai_complete(body, model => 'warm')"));
    cluster.gateway().reset();
    sql.run("REFRESH MATERIALIZED VIEW replies");
    assertThat(inputs()).isZero();
  }

  @Test
  void changesActOnTheMatchesFound() throws Exception {
    sql.run("CREATE TEMP TABLE unfiled AS SELECT id, body, NULL::int AS issue FROM tickets");

    sql.run("UPDATE unfiled t SET issue = i.id FROM issues i WHERE " + MATCH);
    assertFinds("SELECT id, issue FROM unfiled WHERE issue IS NOT NULL", "true");

    sql.run("DELETE FROM unfiled t WHERE EXISTS (SELECT FROM issues i WHERE " + MATCH + ")");
    assertFinds("SELECT id, issue FROM tickets WHERE id NOT IN (SELECT id FROM unfiled)", "true");
    assertThatThrownBy(
            () ->
                sql.run(
                    "MERGE INTO unfiled t USING issues i ON "
                        + MATCH
                        + " WHEN NOT MATCHED THEN INSERT (id) VALUES (i.id)"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aQueryWhoseWorkersDieInItsCalibrationGivesTheRowsThatOneWorkerGives() throws Exception {
    cluster.gateway().configure(Map.of("median", "100s"));
    var rows = new FutureTask<>(() -> sql.rows(JOIN));
    Thread.startVirtualThread(rows);
    List<LocalNode> workers = cluster.nodes().nodes(Role.WORKER);
    await().atMost(Duration.ofMinutes(1)).until(() -> cluster.gateway().stats().arrivals > 0);
    for (LocalNode worker : workers) {
      worker.kill();
    }
    cluster.gateway().configure(Map.of("median", "5ms"));
    cluster.nodes().up();
    assertThat(rows.get()).isSubsetOf(truth("true")).containsAll(truth("id % 50 > 0"));
    long asked = cluster.gateway().stats().distinctInputs;

    workers.getLast().kill();
    sql.run("CREATE TABLE alone AS " + JOIN);

    assertThat(sql.rows("TABLE alone")).containsExactlyInAnyOrderElementsOf(rows.get());
    assertThat(cluster.gateway().stats().distinctInputs).isEqualTo(asked);
  }

  /** The first budget ends the job in its calibration. */
  @Test
  void aResumedJobGivesTheRowsOfTheQueryAndPaysForNoOtherPair() throws Exception {
    var expected = sql.rows(JOIN);
    long paid = inputs();
    String job = "resumed";
    sql.run("CLEAR MODEL CACHE; SET max_model_calls = 20");
    cluster.gateway().reset();

    sql.run("SUBMIT JOB %1$s AS CREATE TABLE %1$s AS %2$s".formatted(job, JOIN));
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB " + job))
        .hasMessageContaining("max_model_calls");
    sql.run("RESET max_model_calls");
    sql.run("RESUME JOB " + job);
    sql.run("WAIT FOR JOB " + job);

    assertThat(sql.rows("TABLE " + job)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(inputs()).isEqualTo(paid);
    assertThat(sql.rows("TABLE system.provenance")).asString().contains("the join is approximate");
  }

  /** Each customer has four tickets in four files, and each of those has one issue. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ON (customer) * FROM tied ORDER BY customer",
        "SELECT * FROM (SELECT *, row_number() OVER w AS n, rank() OVER w AS r FROM tied WINDOW w AS (PARTITION BY customer)) s WHERE n = 2 AND r = 1",
        "SELECT t.* FROM tickets t JOIN (SELECT any_value(id) AS id FROM tied GROUP BY customer) s USING (id)",
        "SELECT * FROM tied ORDER BY product / 2 LIMIT 112",
        "SELECT DISTINCT ON (customer) * FROM (TABLE tied EXCEPT ALL SELECT * FROM tied WHERE id < 0) s",
        "SELECT s.* FROM generate_series(0, 111) c, LATERAL (SELECT * FROM tied WHERE customer = c LIMIT 1) s"
      })
  void aSideThatPicksAmongTiesIsReadAlikeEachTime(String side) throws Exception {
    sql.run(
        "CREATE TABLE IF NOT EXISTS tied WITH (partitioning = 'part') AS SELECT id, issue, product, body, n % 112 AS customer, n / 112 AS part FROM (SELECT *, row_number() OVER (ORDER BY id) - 1 AS n FROM tickets WHERE id % 50 > 0) t WHERE n < 448");
    sql.run("SET small_table_rows = 10");
    String exists =
        "SELECT t.id FROM (%s) t WHERE EXISTS (SELECT FROM issues i WHERE i.id = t.issue AND %s)"
            .formatted(side, MATCH.replace("0.9", "1"));
    String join =
        "SELECT t.id FROM (%s) t JOIN issues i ON %s".formatted(side, MATCH.replace("0.9", "0.7"));
    assertThat(explain(join)).doesNotContain("leaves out no pair");
    for (int run = 0; run < 4; run++) {
      assertThat(sql.rows(exists)).hasSize(112);
      assertThat(sql.rows(join)).hasSize(112);
    }
  }
}
