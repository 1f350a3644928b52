package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query for a few rare rows asks about the likeliest first. One ticket in fifty passes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SearchOrderTest {
  private static final int WORKERS = 2;
  private static final int SLACK = WORKERS * 16;
  private static final String LOST = "ai_filter(body, 'Is a parcel lost?')";
  private static final String SEARCH = "SELECT id FROM tickets WHERE " + LOST;

  @AutoClose
  private static final TestCluster cluster = TestCluster.start(WORKERS, 1).withModels(10_000);

  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql sql;
  private boolean noticed;

  @BeforeAll
  static void load() throws Exception {
    Path answers = cluster.dir().resolve("answers.csv");
    try (Sql admin = cluster.connect()) {
      admin.run(
          """
          CREATE TABLE tickets AS SELECT id, md5(id::text) || CASE WHEN id % 50 = 0 THEN ' lost parcel [tag:lost]' ELSE ' thanks' END AS body
          FROM generate_series(1, 200000) id""");
      admin.run(
          "COPY (SELECT body AS text, 'true' AS label FROM tickets WHERE id %% 50 = 0) TO %s (FORMAT csv, HEADER)"
              .formatted(Sql.literal(answers)));
    }
    cluster
        .gateway()
        .configure(Map.of("labels_csv", answers.toString(), "true_percent", 0, "tail_share", 0));
  }

  @BeforeEach
  void connect() throws Exception {
    sql = rig.connectCold();
    sql.run("SET model_hedging = 'off'");
    cluster.gateway().configure(Map.of("median", "5ms"));
    cluster.gateway().reset();
  }

  private List<Long> ids(String query) throws SQLException {
    List<Long> ids = new ArrayList<>();
    try (Statement statement = sql.connection().createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        ids.add(rows.getLong(1));
      }
      noticed = false;
      for (var each = statement.getWarnings(); each != null; each = each.getNextWarning()) {
        noticed |= each.getMessage().contains("model_search_order");
      }
    }
    assertThat(ids).doesNotHaveDuplicates().allMatch(id -> id % 50 == 0);
    return ids;
  }

  private boolean explainsLearning(String query) throws SQLException {
    return sql.rows("EXPLAIN " + query).toString().contains("likeliest rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SEARCH + " LIMIT 100",
        SEARCH + " AND id > 194000 LIMIT 100 OFFSET 10",
        "SELECT id, ai_summarize(body) FROM tickets WHERE " + LOST + " LIMIT 100",
        "SELECT id FROM tickets JOIN generate_series(1, 20000) id USING (id) WHERE "
            + LOST
            + " LIMIT 100",
        "SELECT * FROM (" + SEARCH + " LIMIT 100) found ORDER BY id"
      })
  void aSearchLearnsItsOrderAndSaysSo(String query) throws Exception {
    assertThat(ids(query)).hasSize(100);
    assertThat(noticed).isTrue();
    assertThat(rig.calls()).isLessThan(1000);
    assertThat(explainsLearning(query)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SEARCH + " ORDER BY id LIMIT 10",
        "SELECT id FROM (SELECT * FROM tickets ORDER BY id) sorted WHERE " + LOST + " LIMIT 10"
      })
  void aSortedSearchGivesTheFirstRows(String query) throws Exception {
    assertThat(ids(query)).isEqualTo(LongStream.rangeClosed(1, 10).mapToObj(i -> 50 * i).toList());
    assertThat(noticed || explainsLearning(query)).isFalse();
  }

  @Test
  void theSettingKeepsThePlainOrder() throws Exception {
    sql.run("SET model_search_order = 'plain'");
    assertThat(ids(SEARCH + " LIMIT 10")).hasSize(10);
    assertThat(rig.calls()).isGreaterThan(400);
    assertThat(noticed || explainsLearning(SEARCH + " LIMIT 10")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE kept AS %s",
        "CREATE MATERIALIZED VIEW viewed AS %s",
        "SUBMIT JOB keep AS CREATE TABLE kept_by_job AS %s; WAIT FOR JOB keep",
        "COPY (%s) TO %s"
      })
  void aWriteKeepsThePlainOrder(String write) throws Exception {
    for (String statement : write.split("; ", -1)) {
      sql.run(
          statement.formatted(SEARCH + " LIMIT 10", Sql.literal(cluster.dir().resolve("out.csv"))));
    }
    assertThat(rig.calls()).isGreaterThan(400);
  }

  @Test
  void aBudgetStopsASearch() throws Exception {
    sql.run("SET max_model_calls = 150");
    assertThatThrownBy(() -> ids(SEARCH + " LIMIT 100")).hasMessageContaining("max_model_calls");
    assertThat(rig.calls()).isLessThanOrEqualTo(150 + SLACK);
  }

  /** The sort holds the rows back, so the query can be replayed. It leaves one worker. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aSearchOutlivesAKilledWorker() throws Exception {
    cluster.gateway().configure(Map.of("median", "200ms"));
    Future<List<Long>> found =
        Rig.inBackground(() -> ids("SELECT * FROM (" + SEARCH + " LIMIT 300) found ORDER BY id"));
    Rig.eventually().until(() -> rig.calls() > 350);
    rig.workers().getFirst().kill();
    assertThat(found.get()).hasSize(300);
    assertThat(cluster.gateway().stats().distinctInputs).isLessThan(1500);
  }
}
