package dev.lanternfish.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.ProgressBar;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cli.tickets.Tickets;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Run the overnight job on a local cluster, and check every answer. The defaults fit this machine's cores.")
final class DemoCommand implements Callable<Integer> {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int MONTHS = 3;
  private static final String JOB = "nightly";

  @Option(names = "--workers", description = "How many workers.")
  int workers = Math.clamp(CORES / 4, 2, 8);

  @Option(names = "--quota", description = "The gateway's requests a second.")
  long quota = Math.clamp(500L * CORES, 1000, 15_000);

  @Option(
      names = "--rows",
      description = "How many tickets, over three months. By default, half a minute's work.")
  @Nullable Long rows;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    checkArgument(quota >= 1, "--quota must be at least 1");
    Tickets tickets =
        Tickets.of(rows != null ? rows : quota * 40 * MONTHS, 1, MONTHS, Tickets.Placement.NATURAL);
    System.out.printf(
        "Starting a coordinator, %d workers and a fake model service (%,d requests/s, 1%% of them taking 20 to 40 s)%n",
        workers, quota);
    try (ScratchCluster scratch = new ScratchCluster();
        FakeModelProcess model = FakeModelProcess.start()) {
      model.client().configure(Map.of("quota", quota));
      LocalCluster cluster = scratch.start(workers, 1);
      try (Sql sql = new Sql(cluster.connect(0))) {
        System.out.printf("Loading %,d tickets%n", tickets.rows());
        OvernightJob.defineModel(
            sql, model.client().url(), "requests_per_second = %d, http = '2'".formatted(quota), 1);
        OvernightJob.load(sql, OvernightJob.writeFiles(tickets, scratch.dir().resolve("tickets")));
        run(new OvernightJob(tickets), sql, model.client());
      }
    }
    return 0;
  }

  private void run(OvernightJob job, Sql sql, FakeModelClient gateway)
      throws SQLException, InterruptedException {
    String submit = "SUBMIT JOB " + JOB + " AS\n" + job.statement("digest");
    System.out.println("\n" + submit + ";\n");
    ProgressBar bar = new ProgressBar(job.tickets().rows() - job.tickets().firstOfLastMonth());
    long start = System.nanoTime();
    sql.run(submit);
    while (true) {
      var running = sql.rows("SELECT rows_done, calls FROM system.jobs WHERE state = 'running'");
      if (running.isEmpty()) {
        break;
      }
      bar.show(
          Long.parseLong(running.getFirst().get(0)), Long.parseLong(running.getFirst().get(1)));
      Thread.sleep(250);
    }
    sql.run("WAIT FOR JOB " + JOB);
    Duration elapsed = Duration.ofNanos(System.nanoTime() - start);
    var stats = gateway.stats();
    bar.finish(stats.arrivals);
    System.out.print(
        new JobReport(DigestCheck.of(job, sql, "digest"), stats, quota, elapsed)
            .format(stats.bill));
  }
}
