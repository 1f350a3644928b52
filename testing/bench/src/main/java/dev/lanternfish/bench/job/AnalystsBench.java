package dev.lanternfish.bench.job;

import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How long analysts wait, on an idle cluster and beside the overnight job. */
@Command(
    name = "analysts",
    description = "Time LIMIT 100 queries, alone and beside the overnight job.")
public final class AnalystsBench implements Callable<Integer> {
  @Mixin RigOptions options;

  @Option(names = "--analysts", description = "Connected users.")
  int analysts = 300;

  @Option(names = "--pause", description = "An analyst's mean seconds between queries.")
  int pauseSeconds = 20;

  @Option(names = "--idle", description = "Seconds to measure before the job starts.")
  int idleSeconds = 40;

  @Option(
      names = "--greedy",
      description = "One more user asks about every ticket while the job runs.")
  boolean greedy;

  @Option(names = "--per-second", description = "Print the arrivals of each second.")
  boolean perSecond;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    try (Rig rig = new Rig(options)) {
      Analysts.createUsers(rig, analysts);
      Analysts alone = new Analysts(rig, analysts, Duration.ofSeconds(pauseSeconds));
      Thread.sleep(Duration.ofSeconds(idleSeconds));
      Analysts.Waits idle = alone.finish();
      System.out.println("idle            " + idle);

      Analysts besideJob = new Analysts(rig, analysts, Duration.ofSeconds(pauseSeconds));
      rig.gateway.reset();
      FutureTask<Boolean> greed = new FutureTask<>(() -> greedy && askAboutEverything(rig));
      Thread.ofVirtual().start(greed);
      String table = "digest_" + System.currentTimeMillis();
      Duration elapsed = rig.runJob(table);
      Analysts.Waits busy = besideJob.finish();
      greed.get();
      Stats stats = rig.gateway.stats();

      if (perSecond) {
        System.out.println("each second     " + stats.arrivalsPerSecond);
      }
      System.out.println("beside the job  " + busy);
      System.out.printf(
          "added wait      %.2f s at p99%n", busy.percentile(99) - idle.percentile(99));
      System.out.printf(
          "extra calls     %.2f%% of what the analysts needed%n",
          100.0 * stats.tag(Analysts.TAG).rows / busy.sortedSeconds().length / Analysts.LIMIT
              - 100);
      System.out.printf(
          "the job         %,d requests; analysts %,d; the greedy one %,d%n",
          stats.arrivals - stats.tag(Analysts.TAG).arrivals - stats.tag("greedy").arrivals,
          stats.tag(Analysts.TAG).arrivals,
          stats.tag("greedy").arrivals);
      System.out.print(rig.check(table, stats, elapsed).format(stats.bill));
    }
    return 0;
  }

  private static boolean askAboutEverything(Rig rig) throws SQLException {
    try (Sql sql = rig.connect()) {
      sql.run("SELECT count(ai_complete('[tag:greedy] ' || body)) FROM tickets");
    }
    return true;
  }
}
