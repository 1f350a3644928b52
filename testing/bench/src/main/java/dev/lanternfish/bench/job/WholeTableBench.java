package dev.lanternfish.bench.job;

import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One job that classifies every ticket, beside analysts whose own calls are not packed. */
@Command(name = "table", description = "Classify the whole table, beside analysts.")
public final class WholeTableBench implements Callable<Integer> {
  private static final Duration ANALYSTS_PAUSE = Duration.ofSeconds(20);

  @Mixin RigOptions options;

  @Option(names = "--analysts", description = "Connected users.")
  int analysts = 300;

  @Option(names = "--idle", description = "Seconds that the analysts have alone, first.")
  int idleSeconds = 30;

  @Option(names = "--report", description = "Seconds between lines of progress.")
  int reportSeconds = 30;

  @Option(names = "--table", description = "The name of the job and of its table.")
  String table = "topics";

  @Option(
      names = "--parts",
      description = "How many machines share the check. Each is then run with --part.")
  int parts = 1;

  @Option(names = "--part", description = "Only check this part of a finished job, from 0.")
  @Nullable Integer part;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    int packRows = options.packRows;
    options.packRows = 1;
    options.extent = OvernightJob.Extent.WHOLE_TABLE;
    options.prepared |= part != null;
    try (Rig rig = new Rig(options)) {
      if (part == null) {
        try (Sql sql = rig.connect()) {
          sql.run("ALTER GATEWAY main SET (requests_per_second = %d)".formatted(options.quota));
          sql.run("DROP MODEL IF EXISTS bulk");
          OvernightJob.addModel(sql, "bulk", packRows);
        }
        run(rig);
      }
      if (part != null || parts == 1) {
        check(rig, part == null ? 0 : part);
      }
    }
    return 0;
  }

  private void run(Rig rig)
      throws InterruptedException, SQLException, ExecutionException, IOException {
    Analysts.createUsers(rig, analysts);
    Analysts alone = new Analysts(rig, analysts, ANALYSTS_PAUSE, Map.of());
    Thread.sleep(Duration.ofSeconds(idleSeconds));
    System.out.println("analysts alone  " + alone.finish());

    Analysts beside = new Analysts(rig, analysts, ANALYSTS_PAUSE, Map.of());
    rig.gateway.reset();
    Duration cpuBefore = rig.cpu();
    FutureTask<Duration> job = new FutureTask<>(() -> rig.runJob(table));
    Thread.ofVirtual().start(job);
    double seconds = follow(job, rig, beside).toMillis() / 1e3;
    Stats stats = rig.gateway.stats();
    long requests =
        stats.arrivals - (long) AnalystQuestion.total(stats, traffic -> traffic.arrivals);
    long asked = stats.rows - (long) AnalystQuestion.total(stats, traffic -> traffic.rows);
    System.out.println("each second     " + stats.arrivalsPerSecond);
    System.out.printf(
        "time            %.1f s, or %,.0f rows an hour%n", seconds, options.rows / seconds * 3600);
    System.out.printf(
        "the job         %,d requests with %,d rows; %.4f requests a row%n",
        requests, asked, (double) requests / options.rows);
    System.out.printf(
        "paid again      %,d rows, the trials and audits of packs included%n",
        stats.rowsAnswered - stats.distinctAnswered);
    System.out.printf(
        "quota           %.1f%% used; at most %,d in a second; %,d refused; $%.0f%n",
        100 * stats.arrivals / seconds / options.quota,
        stats.maxWindow,
        stats.refused429,
        stats.bill);
    if (options.connect == null) {
      System.out.printf("cluster CPU     %.1f s%n", rig.cpu().minus(cpuBefore).toMillis() / 1e3);
    }
    System.out.println("analysts beside " + beside.finish());
  }

  private Duration follow(FutureTask<Duration> job, Rig rig, Analysts beside)
      throws InterruptedException, ExecutionException {
    long start = System.nanoTime();
    int reported = 0;
    while (true) {
      try {
        return job.get(reportSeconds, TimeUnit.SECONDS);
      } catch (TimeoutException _) {
        Analysts.Waits waits = beside.waitsAfter(reported);
        reported += waits.queries().size();
        System.out.printf(
            "%5d s  %s; analysts' %s%n",
            Duration.ofNanos(System.nanoTime() - start).toSeconds(), progress(rig), waits);
      }
    }
  }

  private String progress(Rig rig) {
    try (Sql sql = rig.connect()) {
      return "rows and calls "
          + sql.rows("SELECT rows_done, calls FROM system.jobs WHERE name = " + Sql.literal(table));
    } catch (SQLException e) {
      return e.toString();
    }
  }

  private void check(Rig rig, int part) throws SQLException {
    try (Sql sql = rig.connectToAny()) {
      DigestCheck check = DigestCheck.ofPart(rig.job, sql, table, part, parts);
      System.out.printf(
          "checked         %d rows, of which %d differ from the model: %.3f%% agree%n",
          check.rows(), check.differing(), 100 - 100.0 * check.differing() / check.rows());
    }
  }
}
