package dev.lanternfish.bench.job;

import dev.lanternfish.bench.job.Repeaters.Question;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.core.statement.HeadStart;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What users and resource groups get of the quota and the cores, judged from outside. */
@Command(
    name = "shares",
    description = "Time analysts and a job beside one user's scans, and measure groups' shares.")
public final class SharesBench implements Callable<Integer> {
  private static final long AGGREGATED_ROWS = 3_000_000;
  private static final int[] WEIGHTS = {1, 3, 6};
  private static final int WINDOW_SECONDS = 10;
  private static final String JOB = "job";

  @Mixin RigOptions options;

  @Option(names = "--analysts", description = "Users who each ask LIMIT 100 every 20 s.")
  int analysts = 1000;

  @Option(names = "--scans", description = "One more user's large statements.")
  int scans = 300;

  @Option(names = "--seconds", description = "How long each measurement lasts.")
  int seconds = 60;

  @Option(names = "--parts", split = ",", description = "${COMPLETION-CANDIDATES}.")
  List<Part> parts = List.of(Part.values());

  enum Part {
    CALM,
    SCANS,
    CALLING_SCANS,
    GROUP_QUOTA,
    GROUP_CORES
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    try (Rig rig = new Rig(options);
        Sql admin = rig.connect()) {
      Analysts.createUsers(rig, analysts + WEIGHTS.length);
      for (Part part : parts) {
        System.out.printf("%n%s%n", part);
        switch (part) {
          case CALM -> besideJob(rig, admin, 0, Repeaters.largeScan(options.tickets()));
          case SCANS -> besideJob(rig, admin, scans, Repeaters.largeScan(options.tickets()));
          case CALLING_SCANS -> besideJob(rig, admin, scans, calls(LargeQueries.TAG));
          case GROUP_QUOTA, GROUP_CORES -> inGroups(rig, admin, part == Part.GROUP_QUOTA);
        }
      }
    }
    return 0;
  }

  /** One of the users beyond the analysts. */
  private String user(int index) {
    return "analyst" + (analysts + index);
  }

  /** It makes more calls than any measurement has time for. */
  private Question calls(String tag) {
    return new Question(
        "SELECT count(ai_complete('[tag:%s] %d ' || pg_backend_pid() || ' ' || id)) FROM tickets"
            .formatted(tag, System.nanoTime()),
        options.rows);
  }

  private Repeaters aggregates(Rig rig) throws SQLException {
    long rows = Math.min(AGGREGATED_ROWS, options.rows);
    var sum =
        new Question("SELECT sum(id) FROM tickets WHERE id < " + rows, rows * (rows - 1) / 2.0);
    return new Repeaters(rig, user(1), 1, sum, Duration.ofSeconds(1));
  }

  private void besideJob(Rig rig, Sql admin, int count, Question large)
      throws SQLException, InterruptedException, ExecutionException {
    try (Repeaters idle = aggregates(rig)) {
      Thread.sleep(Duration.ofSeconds(5));
      System.out.println("idle aggregate  " + idle.waits());
    }
    String job = "job_" + System.currentTimeMillis();
    admin.run(
        "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS SELECT id, ai_complete('[tag:%2$s] %1$s ' || id || body) FROM tickets"
            .formatted(job, JOB));
    Analysts small = new Analysts(rig, analysts, Duration.ofSeconds(20), Map.of());
    Thread.sleep(Duration.ofSeconds(WINDOW_SECONDS));
    try (Repeaters heavy = new Repeaters(rig, user(0), count, large, Duration.ZERO);
        Repeaters sums = aggregates(rig)) {
      int earlier = small.waitsAfter(0).queries().size();
      Stats before = rig.gateway.stats();
      Thread.sleep(Duration.ofSeconds(seconds));
      Stats after = rig.gateway.stats();
      double allowed = options.quota * (after.now - before.now) / 100;
      System.out.println("aggregate       " + sums.waits());
      System.out.printf(
          "quota           %.1f%% used, %.1f%% by the job; at most %,d in a second%nlarge           %,d ended%n",
          (after.arrivals - before.arrivals) / allowed,
          (after.tag(JOB).arrivals - before.tag(JOB).arrivals) / allowed,
          after.maxWindow,
          heavy.answers());
      small.finish();
      System.out.println("analysts        " + small.waitsAfter(earlier));
    }
    admin.run("CANCEL JOB " + job);
  }

  private void inGroups(Rig rig, Sql admin, boolean calling)
      throws SQLException, InterruptedException {
    List<Repeaters> groups = new ArrayList<>();
    for (int i = 0; i < WEIGHTS.length; i++) {
      admin.run(
          "CREATE RESOURCE GROUP %1$s WITH (weight = %2$d); ALTER USER %1$s SET resource_group = %1$s"
              .formatted(user(i), WEIGHTS[i]));
      groups.add(
          calling
              ? new Repeaters(rig, user(i), 1, calls(user(i)), Duration.ZERO)
              : new Repeaters(rig, user(i), 4, shortScan(), Duration.ZERO));
    }
    IntToDoubleFunction done =
        i -> calling ? rig.gateway.stats().tag(user(i)).arrivals : groups.get(i).answers();
    // The head starts come before the weights.
    Thread.sleep(Duration.ofSeconds(15 + WEIGHTS.length * HeadStart.CALLS / options.quota));
    printShares(groups.size(), done, calling ? "requests" : "scans");
    groups.removeLast().close();
    printShares(groups.size(), done, calling ? "requests" : "scans");
    for (Repeaters group : groups) {
      group.close();
    }
    for (int i = 0; i < WEIGHTS.length; i++) {
      admin.run(
          "ALTER USER %1$s RESET resource_group; DROP RESOURCE GROUP %1$s".formatted(user(i)));
    }
  }

  /** It takes every worker, and ends often enough to be counted. */
  private Question shortScan() {
    return new Question("SELECT count(*) FROM tickets WHERE id::text <> ''", options.rows);
  }

  private void printShares(int groups, IntToDoubleFunction done, String unit)
      throws InterruptedException {
    Instant start = Instant.now();
    List<double[]> totals = new ArrayList<>();
    for (int second = 0; second <= seconds; second++) {
      totals.add(IntStream.range(0, groups).mapToDouble(done).toArray());
      Thread.sleep(Duration.between(Instant.now(), start.plusSeconds(second + 1)));
    }
    int[] weights = Arrays.copyOf(WEIGHTS, groups);
    double worst = 0;
    for (int end = WINDOW_SECONDS; end <= seconds; end++) {
      double[] shares = percentages(totals.get(end - WINDOW_SECONDS), totals.get(end));
      for (int i = 0; i < groups; i++) {
        worst =
            Math.max(
                worst, Math.abs(shares[i] - 100.0 * weights[i] / Arrays.stream(weights).sum()));
      }
    }
    System.out.printf(
        "weights %s: %s%% of %,.1f %s a second; at worst %.1f points off in %d s%n",
        Arrays.toString(weights),
        Arrays.stream(percentages(totals.getFirst(), totals.getLast()))
            .mapToObj(Math::round)
            .toList(),
        growth(totals.getFirst(), totals.getLast()) / seconds,
        unit,
        worst,
        WINDOW_SECONDS);
  }

  private static double[] percentages(double[] before, double[] after) {
    return IntStream.range(0, before.length)
        .mapToDouble(i -> 100 * (after[i] - before[i]) / growth(before, after))
        .toArray();
  }

  private static double growth(double[] before, double[] after) {
    return Arrays.stream(after).sum() - Arrays.stream(before).sum();
  }
}
