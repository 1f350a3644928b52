package dev.lanternfish.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
  private static final int SLOW_QUOTA = 50;
  private static final int FAST_QUOTA = 2000;

  @Test
  void aJobLosesNothingWhileEveryNodeIsRestarted() throws Exception {
    OvernightJob job = new OvernightJob(Tickets.of(30_000, 3, 1, Tickets.Placement.NATURAL));
    // The quota is low until the restarts are over, so that the job outlasts them on any machine.
    try (TestCluster cluster = TestCluster.start(2, 2).withModels(SLOW_QUOTA)) {
      try (Sql sql = cluster.connect()) {
        OvernightJob.load(
            sql, OvernightJob.writeFiles(job.tickets(), cluster.dir().resolve("tickets")));
        sql.run("SUBMIT JOB nightly AS " + job.statement("digest"));
      }

      for (LocalNode node : cluster.nodes().nodes()) {
        long answered = cluster.gateway().stats().answered;
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> cluster.gateway().stats().answered > answered + 2 * SLOW_QUOTA);
        node.process().orElseThrow().destroy();
        await().atMost(Duration.ofMinutes(2)).until(() -> !node.status().up());
        cluster.nodes().up();
      }

      assertThat(cluster.gateway().stats().maxWindow).isLessThanOrEqualTo(SLOW_QUOTA);
      try (Sql sql = cluster.connect()) {
        assertThat(sql.rows("SELECT state FROM system.jobs")).containsExactly(List.of("running"));
        sql.run("ALTER GATEWAY main SET (requests_per_second = " + FAST_QUOTA + ")");
        sql.run("WAIT FOR JOB nightly");
        DigestCheck digest = DigestCheck.of(job, sql, "digest");
        Stats gateway = cluster.gateway().stats();
        assertThat(digest.rows()).isEqualTo(30_000);
        assertThat(gateway.answered)
            .as("answers paid for")
            .isLessThanOrEqualTo(digest.distinctRequests() + SLOW_QUOTA);
      }
    }
  }
}
