package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.OvernightJob.Variant;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.BatchStats;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Option;

/**
 * The overnight job in batches. The provider's times are scaled as the deadline is to eight hours.
 */
final class DeadlineRun {
  private static final Duration NIGHT = Duration.ofHours(8);

  @Option(
      names = "--deadline",
      description =
          "Run it in batches, with a deadline of so many seconds. With --bad-night one batch in 20 stalls, one creation in 10 gets no reply, and the leader and the job's coordinator die.")
  long seconds;

  @Option(names = "--batch-requests", description = "The most requests in a batch.")
  int batchRequests = 50_000;

  @Option(names = "--batch-queue-tokens", description = "The provider's limit on open batches.")
  long queueTokens = 15_000_000_000L;

  @Option(
      names = "--compare-live",
      description = "After the batches, run the exact job live for its bill.")
  boolean compareLive;

  void run(Rig rig, boolean badNight) throws IOException, InterruptedException, SQLException {
    enableBatches(rig, badNight);
    rig.gateway.reset();
    Duration elapsed;
    try (var faults = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> crash = faults.submit(() -> badNight ? killLeader(rig) : null);
      Future<?> timeline = faults.submit(() -> printTimeline(rig));
      try {
        elapsed =
            rig.runJob(
                "digest", " DEADLINE '%d seconds'".formatted(seconds), rig.job.statement("digest"));
      } finally {
        crash.cancel(true);
        timeline.cancel(true);
      }
      printNotices(rig, "digest");
      checkState(rig.gateway.stats().batches.created > 0, "the job sent no batch");
      checkState(
          crash.state() == Future.State.SUCCESS, "the coordinator was not killed and restarted");
    }
    Stats stats = rig.gateway.stats();
    print(rig, rig.check("digest", stats, elapsed));
    if (compareLive) {
      double live = liveBill(rig);
      System.out.printf(
          "live and exact  $%.4f, of which the bill is %.1f%%%n", live, 100 * stats.bill / live);
    }
  }

  /** Says what the job is doing after each tenth of its deadline, until it is interrupted. */
  private Void printTimeline(Rig rig) throws InterruptedException {
    for (int tenths = 1; ; tenths++) {
      Thread.sleep(Duration.ofSeconds(seconds).dividedBy(10));
      try (Sql sql = rig.connect()) {
        String state =
            sql.rows(
                    "SELECT concat(calls, ' calls, ', batched_calls, ' in batches; ', left(waiting_for, 40)) FROM system.jobs WHERE name = 'digest'")
                .getFirst()
                .getFirst();
        System.out.printf("%d s: %s%n", seconds * tenths / 10, state);
      } catch (SQLException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  /** Sets up the batch API of the rig's gateway, on both sides. */
  void enableBatches(Rig rig, boolean badNight) throws SQLException {
    rig.gateway.configure(
        Map.of(
            "batch_median",
            scaled(Duration.ofMinutes(30)),
            "batch_cancel_delay",
            scaled(Duration.ofMinutes(10)),
            "batch_list_lag",
            scaled(Duration.ofMinutes(1)),
            "batch_queue_tokens",
            queueTokens,
            "batch_stall_every",
            badNight ? 20 : 0,
            "share_creations_lost",
            badNight ? 0.1 : 0));
    try (Sql sql = rig.connect()) {
      sql.run(
          "ALTER GATEWAY main SET (batch = 'on', batch_poll = '%s', batch_max_requests = %d, batch_queue_tokens = %d)"
              .formatted(scaled(Duration.ofSeconds(30)), batchRequests, queueTokens));
    }
  }

  private void print(Rig rig, JobReport report) throws SQLException {
    Stats stats = report.gateway();
    BatchStats batches = stats.batches;
    System.out.printf(
        "rows            %,d, each checked; %,d labels differ from the model's%n",
        report.digest().rows(), report.digest().differing());
    System.out.printf("time            %.1f s of %d s%n", report.seconds(), seconds);
    System.out.printf(
        "calls           %,d in batches and %,d live, for %,d distinct inputs%n",
        batches.billedLines, stats.arrivals, report.digest().distinctRequests());
    System.out.printf(
        "batches         %,d; %d created twice, %d stalled, %d cancelled; %d replies lost; %d files left%n",
        batches.created,
        batches.createdTwice,
        batches.stalled,
        batches.cancelled,
        batches.lostReplies,
        batches.filesLeft);
    System.out.printf(
        "queue           at most %,d of %,d tokens; %d batches refused%n",
        batches.maxQueuedTokens, queueTokens, batches.refused);
    System.out.printf(
        "busiest second  %,d of %,d requests; %,d refused%n",
        stats.maxWindow, report.quota(), stats.refused429);
    try (Sql sql = rig.connect()) {
      double undiscounted = stats.bill + stats.billByTier.getOrDefault("batch", 0.0);
      System.out.printf(
          "bill            $%.4f, or %.1f%% of the same calls live; the job counts $%.4f%n",
          stats.bill,
          100 * stats.bill / undiscounted,
          sql.number("SELECT cost FROM system.jobs WHERE name = 'digest'"));
    }
  }

  static void printNotices(Rig rig, String job) throws SQLException {
    try (Sql sql = rig.connect();
        var wait = sql.connection().createStatement()) {
      wait.execute("WAIT FOR JOB " + job);
      for (SQLWarning notice = wait.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        System.out.println(notice.getMessage());
      }
    }
  }

  /** Kills the job's coordinator too, while the first batches are being created. */
  private static String killLeader(Rig rig) throws IOException, InterruptedException, SQLException {
    String leader;
    try (Sql sql = rig.connect()) {
      leader =
          requireNonNull(
              sql.rows("SELECT name FROM system.nodes WHERE keeper").getFirst().getFirst());
    }
    while (rig.gateway.stats().batches.created == 0) {
      Thread.sleep(50);
    }
    List<LocalNode> coordinators = rig.cluster().nodes(Role.COORDINATOR);
    for (LocalNode node : coordinators) {
      if (node.name().equals(leader) || node.equals(coordinators.getFirst())) {
        System.out.println("Killing " + node.name());
        node.kill();
      }
    }
    rig.cluster().up();
    return leader;
  }

  private static double liveBill(Rig rig) throws SQLException {
    OvernightJob job = rig.job;
    Variant variant = job.variant();
    var exact =
        new OvernightJob(
            job.tickets(),
            job.source(),
            job.extent(),
            new Variant(variant.joined(), 1, variant.difficulty(), variant.answerTokens()));
    try (Sql sql = rig.connect()) {
      sql.run("CLEAR MODEL CACHE");
      rig.gateway.reset();
      sql.run(exact.statement("live"));
    }
    return rig.gateway.stats().bill;
  }

  private String scaled(Duration real) {
    return Math.max(1, real.toMillis() * seconds / NIGHT.toSeconds()) + "ms";
  }
}
