package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was paid for a proxy's sample should serve the next run of its view or job. */
class ProxySamplesTest {
  private static final String LABEL = "ai_classify(body, ARRAY['a', 'b', 'c'], agreement => 0.9)";
  private static final Tickets TICKETS =
      new Tickets(
          12_000, 3, Tickets.previousMonth(), 1, 0.1, Tickets.Placement.NATURAL, false, 150);

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1).withModels(20_000);
  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    cluster.gateway().configure(Map.of("difficulty", 0.01, "share_drift", 0));
    try (Sql admin = cluster.connect()) {
      OvernightJob.load(admin, OvernightJob.writeFiles(TICKETS, cluster.dir().resolve("tickets")));
    }
  }

  @BeforeEach
  void startCold() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'; CLEAR MODEL CACHE");
    cluster.gateway().reset();
  }

  @Test
  void aViewWhoseTextsAreUnchangedIsRefreshedWithoutACall() throws Exception {
    sql.run("CREATE TABLE notes AS SELECT id, body FROM tickets WHERE id % 2 = 0");
    sql.run("INSERT INTO notes SELECT id, body FROM tickets WHERE id % 2 = 1");
    sql.run("CREATE TABLE teams AS SELECT k::bigint, 'old' AS name FROM generate_series(0, 9) k");
    sql.run(
        "CREATE MATERIALIZED VIEW labelled AS SELECT id, name, "
            + LABEL
            + " AS label FROM notes JOIN teams ON k = id % 10");

    sql.run("CREATE TEMP TABLE before AS TABLE labelled");
    Map<String, Long> callsAfter = new LinkedHashMap<>();
    for (String step :
        List.of(
            "SELECT 1",
            "OPTIMIZE notes",
            "UPDATE teams SET name = 'new' WHERE k = 1",
            "VACUUM notes",
            "OPTIMIZE labelled",
            "CLEAR MODEL CACHE")) {
      sql.run(step);
      cluster.gateway().reset();
      sql.run("REFRESH MATERIALIZED VIEW labelled");
      callsAfter.put(step, cluster.gateway().stats().arrivals);
    }

    assertThat(callsAfter.values()).as("calls after %s", callsAfter).containsOnly(0L);
    assertThat(relabelled("labelled")).isZero();
  }

  private double relabelled(String view) throws Exception {
    return sql.number(
        "SELECT count(*) FROM before b JOIN %s v USING (id) WHERE b.label <> v.label"
            .formatted(view));
  }

  /** Its label says where it is from, so that a change of either shows. */
  private void createView(String name, String where) throws Exception {
    sql.run("CREATE TABLE %s_rows AS SELECT id, body FROM tickets WHERE %s".formatted(name, where));
    sql.run(
        "CREATE MATERIALIZED VIEW %1$s AS SELECT id, body, %2$s || ' ' || ai_source(%2$s) AS label FROM %1$s_rows"
            .formatted(name, LABEL));
    sql.run("CREATE TEMP TABLE before AS TABLE " + name);
  }

  private long callsToRefresh(String view, String change) throws Exception {
    sql.run(change);
    cluster.gateway().reset();
    sql.run("REFRESH MATERIALIZED VIEW " + view);
    assertThat(relabelled(view)).as("rows relabelled after %s", change).isZero();
    return cluster.gateway().stats().arrivals;
  }

  @Test
  void aViewsUntouchedRowsKeepTheirLabelsAsOthersComeAndGo() throws Exception {
    createView("fed", "true");

    // A change may draw another row or two into the calibration sample.
    assertThat(callsToRefresh("fed", "INSERT INTO fed_rows VALUES (-1, 'a new text')"))
        .isLessThan(5);
    assertThat(callsToRefresh("fed", "DELETE FROM fed_rows WHERE id = 7"))
        .as("at most one calibration sample")
        .isLessThan(1050);
    assertThat(callsToRefresh("fed", "OPTIMIZE fed_rows")).isZero();
    assertThat(callsToRefresh("fed", "ALTER TABLE fed_rows RENAME TO renamed")).isZero();
    assertThat(callsToRefresh("fed", "REFRESH MATERIALIZED VIEW fed WITH NO DATA")).isZero();
    assertThat(sql.number("SELECT count(*) FROM fed WHERE label LIKE '%proxy'"))
        .isGreaterThan(4000);
  }

  @Test
  void aViewsRowsKeepTheirDrawsWhenTheirFileIsRewritten() throws Exception {
    createView("moved", "true");

    assertThat(callsToRefresh("moved", "DELETE FROM moved_rows WHERE id = 7")).isLessThan(5);
  }

  @Test
  void aViewKeepsItsPromiseAndItsLabelsWhenNewRowsMisleadItsProxy() throws Exception {
    createView("drifting", "true");

    sql.run("INSERT INTO drifting_rows SELECT -1 - id, md5(id::text) FROM tickets");
    sql.run("SUBMIT JOB drift AS REFRESH MATERIALIZED VIEW drifting");
    sql.run("WAIT FOR JOB drift");

    assertThat(sql.rows("TABLE system.provenance")).asString().contains("more of the new texts");
    assertThat(callsToRefresh("drifting", "OPTIMIZE drifting_rows")).isZero();
    assertThat(
            sql.number(
                "SELECT avg((left(label, 1) = ai_classify(body, ARRAY['a', 'b', 'c']))::int) FROM drifting"))
        .isGreaterThanOrEqualTo(0.9);
  }

  @Test
  void aViewIsTestedOnAnotherSampleOnceRowsAreDeletedByItsOwnLabels() throws Exception {
    // Three quarters are plain spam. Of the rest, the model calls one in 15 spam too, which no word
    // shows.
    Path labels = cluster.dir().resolve("labels.csv");
    sql.run(
        "CREATE TABLE mail AS SELECT n AS id, CASE WHEN n % 4 > 0 THEN 'cheap pills now ' ELSE 'meeting at noon ' END || md5(n::text) AS body FROM generate_series(1, 44000) n");
    sql.run(
        "COPY (SELECT body AS text, CASE WHEN id %% 4 > 0 OR id %% 15 = 0 THEN 'spam' ELSE 'ham' END AS label FROM mail) TO '%s' (FORMAT csv, HEADER)"
            .formatted(labels));
    cluster.gateway().configure(Map.of("labels_csv", labels.toString()));
    sql.run(
        "CREATE MATERIALIZED VIEW sorted AS SELECT id, ai_classify(body, ARRAY['spam', 'ham'], agreement => 0.95) AS label FROM mail");

    sql.run("CREATE TEMP TABLE before AS TABLE sorted WITH NO DATA");

    // The view knows of hidden spam only where it has asked the model, as in its sample.
    String byLabel =
        "DELETE FROM mail WHERE id % 4 = 0 AND id IN (SELECT id FROM sorted WHERE label = 'spam')";
    assertThat(callsToRefresh("sorted", byLabel)).as("a new sample").isGreaterThan(500);
    assertThat(callsToRefresh("sorted", "OPTIMIZE mail")).isZero();
  }

  @Test
  void aViewOfTextFilesKeepsItsSample() throws Exception {
    Path folder = Files.createDirectory(cluster.dir().resolve("drop"));
    String export = "COPY (%s) TO '%s' (FORMAT csv, HEADER)";
    sql.run(export.formatted("SELECT body FROM tickets", folder.resolve("b.csv")));
    sql.run(
        "CREATE MATERIALIZED VIEW dropped AS SELECT %s FROM read_csv('%s/*.csv')"
            .formatted(LABEL, folder));
    sql.run(export.formatted("SELECT 'a new text' AS body", folder.resolve("a.csv")));
    cluster.gateway().reset();
    sql.run("REFRESH MATERIALIZED VIEW dropped");
    assertThat(cluster.gateway().stats().arrivals).isLessThan(5);
  }

  @Test
  void aViewThatGrowsLargeEnoughForAProxyUsesItOnlyForNewTexts() throws Exception {
    createView("grown", "id % 10 = 0");

    callsToRefresh(
        "grown", "INSERT INTO grown_rows SELECT id, body FROM tickets WHERE id % 10 > 0");

    assertThat(sql.number("SELECT count(*) FROM grown WHERE label LIKE '%proxy'")).isPositive();
    assertThat(callsToRefresh("grown", "TRUNCATE grown_rows")).isZero();
  }

  /** The budget is less than the sample, so the job always stops while it learns. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "tickets",
        "read_parquet('@/*.parquet') t JOIN (SELECT DISTINCT status FROM tickets) s USING (status)",
        // A recursion's rows have no origin.
        "tickets, (WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r) TABLE r) r"
      })
  void aJobThatStoppedWhileItLearnedUsesTheSampleThatItPaidFor(String rows) throws Exception {
    sql.run("DROP JOB IF EXISTS resumed");
    sql.run("DROP TABLE IF EXISTS resumed");
    sql.run("SET max_model_calls = 1000");
    sql.run(
        "SUBMIT JOB resumed AS CREATE TABLE resumed AS SELECT body, ai_source(%s) AS source FROM %s"
            .formatted(LABEL, rows.replace("@", cluster.dir().resolve("tickets").toString())));
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB resumed"))
        .hasMessageContaining("max_model_calls");
    assertThat(cluster.gateway().stats().distinctAnswered).isPositive();

    sql.run("RESET max_model_calls");
    sql.run("RESUME JOB resumed");
    sql.run("WAIT FOR JOB resumed");

    assertThat(sql.number("SELECT count(*) FROM resumed WHERE source = 'proxy'")).isPositive();
    assertThat((double) cluster.gateway().stats().distinctAnswered)
        .as("texts paid for, against those whose answers were used")
        .isEqualTo(sql.number("SELECT count(DISTINCT body) FROM resumed WHERE source = 'model'"));
  }
}
