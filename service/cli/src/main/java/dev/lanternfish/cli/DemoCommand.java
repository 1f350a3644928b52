package dev.lanternfish.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.OvernightJob.Variant;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Run the overnight job on a local cluster, and check every answer. The defaults fit this machine's cores.")
final class DemoCommand implements Callable<Integer> {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final String DEADLINE = " DEADLINE '8 hours'";
  private static final int MONTHS = 3;
  private static final double AGREEMENT = 0.98;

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
      model.client().configure(Map.of("quota", quota, "difficulty", Variant.HARD));
      LocalCluster cluster = scratch.start(workers, 1);
      try (Sql sql = new Sql(cluster.connect(0))) {
        System.out.printf("Loading %,d tickets%n", tickets.rows());
        OvernightJob.defineModel(
            sql, model.client().url(), "requests_per_second = %d, http = '2'".formatted(quota), 1);
        OvernightJob.load(sql, OvernightJob.writeFiles(tickets, scratch.dir().resolve("tickets")));
        JobReport exact = run("digest", "", tickets, 1, sql, model.client());
        sql.run("CLEAR MODEL CACHE");
        model.client().reset();
        System.out.println("\nThe same job from scratch, where a learned proxy may choose labels:");
        JobReport proxied = run("quick_digest", "", tickets, AGREEMENT, sql, model.client());
        sql.run("CLEAR MODEL CACHE");
        sql.run("ALTER GATEWAY main SET (batch = 'on', batch_poll = '200ms')");
        model.client().reset();
        model.client().configure(Map.of("batch_median", "500ms"));
        System.out.println(
            "\nThe exact job again, with a deadline. Real batches would take hours:");
        JobReport batched = run("cheap_digest", DEADLINE, tickets, 1, sql, model.client());
        compare(List.of(exact, proxied, batched));
      }
    }
    return 0;
  }

  private static void compare(List<JobReport> runs) {
    System.out.printf("%n%-8s %16s %16s %16s%n", "", "exact", "with a proxy", "with a deadline");
    printRow("calls", "%,16d", runs, run -> run.gateway().calls());
    printRow("seconds", "%16.1f", runs, JobReport::seconds);
    printRow("cost", "%16.2f", runs, run -> run.gateway().bill);
  }

  private static void printRow(
      String name, String format, List<JobReport> runs, Function<JobReport, Number> figure) {
    System.out.printf("%-8s", name);
    runs.forEach(run -> System.out.printf(" " + format, figure.apply(run)));
    System.out.println();
  }

  private JobReport run(
      String table,
      String clauses,
      Tickets tickets,
      double agreement,
      Sql sql,
      FakeModelClient gateway)
      throws SQLException, InterruptedException {
    OvernightJob job =
        new OvernightJob(
            tickets,
            "tickets",
            OvernightJob.Extent.LAST_MONTH,
            new Variant(false, agreement, Variant.HARD, 0));
    String submit = "SUBMIT JOB " + table + clauses + " AS\n" + job.statement(table);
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
    sql.run("WAIT FOR JOB " + table);
    Duration elapsed = Duration.ofNanos(System.nanoTime() - start);
    var stats = gateway.stats();
    bar.finish(stats.calls());
    JobReport report = new JobReport(DigestCheck.of(job, sql, table), stats, quota, elapsed);
    System.out.print(report.format(stats.bill));
    return report;
  }
}
