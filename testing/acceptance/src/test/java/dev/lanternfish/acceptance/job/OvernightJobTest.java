package dev.lanternfish.acceptance.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Stats;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class OvernightJobTest {
  private static final int QUOTA = 1000;
  private static final OvernightJob JOB =
      new OvernightJob(Tickets.of(24_000, 7, 3, Tickets.Placement.NATURAL));

  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1).withModels(QUOTA);
  private static Stats firstRun;

  @BeforeAll
  static void runTheJob() throws Exception {
    cluster
        .gateway()
        .configure(
            Map.of(
                "quota",
                QUOTA,
                "median",
                "100ms",
                "tail_share",
                0.01,
                "tail_min",
                "1s",
                "tail_max",
                "3s"));
    try (Sql sql = cluster.connect()) {
      OvernightJob.load(
          sql, OvernightJob.writeFiles(JOB.tickets(), cluster.dir().resolve("tickets")));
      sql.run("SET model_hedging = 'off'");
      sql.run(JOB.statement("digest"));
    }
    firstRun = cluster.gateway().stats();
  }

  @Test
  void everyRowHasItsOwnAnswerForTheFewestCallsWithinTheQuota() throws Exception {
    try (Sql sql = cluster.connect()) {
      DigestCheck digest = DigestCheck.of(JOB, sql, "digest");

      assertThat(digest.rows()).isEqualTo(8000);
      assertThat(firstRun.arrivals).isEqualTo(digest.distinctRequests());
      assertThat(firstRun.maxWindow).isLessThanOrEqualTo(QUOTA);
    }
  }

  @Test
  void aSecondRunMakesNoCall() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(JOB.statement("again"));

      assertThat(DigestCheck.of(JOB, sql, "again").rows()).isEqualTo(8000);
      assertThat(cluster.gateway().stats().arrivals).isEqualTo(firstRun.arrivals);
    }
  }

  @Test
  void theCheckNoticesAWrongMissingOrRepeatedRow() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run(
          "CREATE TABLE wrong AS SELECT id, CASE WHEN id = 20000 THEN 'x' ELSE result END AS result FROM digest");
      sql.run("CREATE TABLE missing AS SELECT * FROM digest WHERE id <> 20000");
      sql.run(
          "CREATE TABLE repeated AS SELECT * FROM digest UNION ALL SELECT * FROM digest WHERE id = 20000");

      for (String table : new String[] {"wrong", "missing", "repeated"}) {
        assertThatThrownBy(() -> DigestCheck.of(JOB, sql, table))
            .hasMessageContaining("ticket 20000");
      }
    }
  }
}
