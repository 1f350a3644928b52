package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.knownbugs.KnownBug;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  @KnownBug("Z521")
  void aViewWhoseTextsAreUnchangedIsRefreshedWithoutACall() throws Exception {
    sql.run("CREATE TABLE notes AS SELECT id, body FROM tickets WHERE id % 2 = 0");
    sql.run("INSERT INTO notes SELECT id, body FROM tickets WHERE id % 2 = 1");
    sql.run("CREATE TABLE teams AS SELECT k::bigint, 'old' AS name FROM generate_series(0, 9) k");
    sql.run(
        "CREATE MATERIALIZED VIEW labelled AS SELECT id, name, "
            + LABEL
            + " AS label FROM notes JOIN teams ON k = id % 10");

    Map<String, Long> callsAfter = new LinkedHashMap<>();
    for (String step :
        List.of(
            "SELECT 1",
            "OPTIMIZE notes",
            "UPDATE teams SET name = 'new' WHERE k = 1",
            "CLEAR MODEL CACHE")) {
      sql.run(step);
      cluster.gateway().reset();
      sql.run("REFRESH MATERIALIZED VIEW labelled");
      callsAfter.put(step, cluster.gateway().stats().arrivals);
    }

    assertThat(callsAfter.values()).as("calls after %s", callsAfter).containsOnly(0L);
  }

  /** The budget is less than the sample, so the job always stops while it learns. */
  @Test
  @KnownBug("Z522")
  void aJobThatStoppedWhileItLearnedUsesTheSampleThatItPaidFor() throws Exception {
    sql.run("SET max_model_calls = 1000");
    sql.run(
        "SUBMIT JOB resumed AS CREATE TABLE resumed AS SELECT body, ai_source(%s) AS source FROM tickets"
            .formatted(LABEL));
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
