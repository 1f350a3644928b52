package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One of three owners runs for only 50 ms in every 500. */
class StarvedWorkerTest {
  private static final int QUOTA = 1500;
  private static final int FILES = 6;
  private static final int ROWS = 18_000;

  @AutoClose private final TestCluster cluster = TestCluster.start(3, 1).withModels(QUOTA);
  private final Rig rig = new Rig(cluster);
  private volatile boolean over;

  @Test
  void aJobNamesTheSlowOwnerAndEndsWithoutIt() throws Exception {
    rig.createTickets("tickets", FILES, ROWS / FILES);
    LocalNode victim = rig.workers().getFirst();
    Future<?> starving = Rig.inBackground(() -> starve(victim));
    try (Sql sql = cluster.connect()) {
      sql.run(
          "SUBMIT JOB night AS CREATE TABLE digest AS SELECT id, ai_summarize(body) FROM tickets");
      Rig.eventually()
          .until(
              () -> sql.rows("SELECT name, state, slowed_by FROM system.nodes"),
              nodes -> nodes.contains(List.of(victim.name(), "slow", "processor")));
      sql.run("WAIT FOR JOB night");

      var rows = sql.rows("SELECT * FROM digest");
      assertThat(rows.size()).isEqualTo(ROWS);
      Rig.assertOwnAnswers(rows);
      assertThat(sql.rows("SELECT cause FROM system.job_time")).contains(List.of("slow owner"));
      assertThat(cluster.gateway().stats().maxWindow).isLessThanOrEqualTo(QUOTA);
    } finally {
      over = true;
      starving.get();
    }
  }

  private boolean starve(LocalNode worker) throws Exception {
    while (!over) {
      Rig.signal("STOP", worker);
      Thread.sleep(450);
      Rig.signal("CONT", worker);
      Thread.sleep(50);
    }
    return true;
  }
}
