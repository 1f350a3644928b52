package dev.lanternfish.bench.job;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import dev.lanternfish.bench.job.AnalystQuestion.Kind;
import dev.lanternfish.bench.storage.Feeder;
import dev.lanternfish.bench.storage.Timings;
import dev.lanternfish.cli.demo.DigestCheck;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.tickets.Tickets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * One run of {@link NightBench} on a prepared cluster. The analysts, the scans, the feed and the
 * faults last from the main job's submission to its commit.
 */
final class Night {
  private static final Map<Kind, Double> OTHER_QUESTIONS =
      Map.of(Kind.SEARCH, 0.15, Kind.NEAREST, 0.1, Kind.ESTIMATE, 0.05);
  private static final Duration ANALYSTS_PAUSE = Duration.ofSeconds(20);
  private static final Duration FEED_PERIOD = Duration.ofSeconds(1);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);

  private final NightBench settings;
  private final Rig rig;
  private final GatewayPool pool;
  private final String name = "night_" + System.currentTimeMillis() / 1000;
  private final DeadlineJob deadlineJob;
  private final Feeder feeder = new Feeder(Feeder.TICKETS, FEED_PERIOD);
  private final List<GatewayWatch> watches = new ArrayList<>();
  private final NightReport report = new NightReport();

  Night(NightBench settings, Rig rig, GatewayPool pool) {
    this.settings = settings;
    this.rig = rig;
    this.pool = pool;
    deadlineJob = new DeadlineJob(rig.job, name + "_replies", settings.deadlineRows);
  }

  /** Prints the figures, and returns whether every check passed. */
  boolean run() throws Exception {
    var batches = new DeadlineRun();
    batches.seconds = settings.deadlineSeconds;
    batches.enableBatches(rig, true);
    removeFedRows();
    settings.announce("Running the night before");
    long stored = EarlierNights.askAboutOldestTickets(rig, name + "_before");
    settings.announce("Indexing vectors");
    try (Sql sql = rig.connect()) {
      TicketVectors.create(sql);
    }
    settings.announce("Connecting the analysts");
    try {
      pool.members().forEach(member -> watches.add(new GatewayWatch(member)));
      work(stored);
    } finally {
      watches.forEach(GatewayWatch::close);
    }
    settings.announce("Done");
    System.out.print(report);
    return report.passed();
  }

  private void work(long stored) throws Exception {
    var scans = new Repeaters(rig, "analyst0", settings.scans);
    var analysts = new Analysts(rig, settings.analysts, ANALYSTS_PAUSE, OTHER_QUESTIONS);
    settings.announce("Submitting the jobs");
    var nodes = NodeWatch.of(rig);
    Repeaters.Question largeScan = Repeaters.largeScan(rig.job.tickets());
    var scanned = new ScanWatch(rig, largeScan);
    var timeline = new QuotaTimeline(this::counts);
    PoolCounts atSubmit = counts();
    int earlierQueries = analysts.waitsAfter(0).queries().size();
    Consumer<SQLException> refused = e -> report.addFailure("submitting again: " + e.getMessage());
    Future<Duration> job = start(() -> rig.runJob(name, "", rig.job.statement(name), refused));
    String deadline = " DEADLINE '%d seconds'".formatted(settings.deadlineSeconds);
    Future<Duration> second =
        start(() -> rig.runJob(deadlineJob.table(), deadline, deadlineJob.statement(), refused));
    Future<Double> feed = start(() -> feeder.run(rig::connectToAny, settings.writers, job::isDone));
    Future<?> progress = start(() -> printProgress(analysts, scanned, List.of(job, second)));
    var faults = new NightFaults(rig, pool, settings.faults, this::shareOfCallsMade);
    scans.start(largeScan, Duration.ZERO);

    Duration elapsed;
    PoolCounts atCommit;
    NodeCounts ofNodes;
    double scanRate;
    try (nodes) {
      try (timeline) {
        elapsed = job.get();
        atCommit = counts();
      }
      scanRate = scanned.rows() * 1e3 / elapsed.toMillis();
      ofNodes = nodes.sinceStart();
      System.out.print(ofNodes.table());
    } finally {
      check("the faults", faults::close);
    }
    check("the analysts", analysts::finish);
    int scansEnded = scans.answers();
    double scanRateAlone =
        settings.scans == 0 ? 0 : scanned.rateOver(Duration.ofSeconds(settings.scansAloneSeconds));
    check("the scans", scans::close);
    check("the feed", feed::get);
    check("the second job", second::get);
    progress.cancel(true);
    watches.forEach(GatewayWatch::close);

    settings.announce("Checking every row");
    PoolCounts atEnd = counts();
    try (Sql sql = rig.connect()) {
      check(
          "the job",
          () ->
              report.addJob(
                  DigestCheck.of(rig.job, sql, name), stored, elapsed, atSubmit, atCommit));
      report.addTimeline(timeline);
      report.addJobTime(
          sql.rows(
              "SELECT cause || ' ' || round(seconds) FROM system.job_time WHERE name = '%s' AND seconds >= 0.5 ORDER BY seconds DESC"
                  .formatted(name)));
      if (second.state() == Future.State.SUCCESS) {
        DeadlineRun.printNotices(rig, deadlineJob.table());
        check("the second job", () -> deadlineJob.check(sql));
        report.addDeadlineJob(deadlineJob.rows(), second.get(), settings.deadlineSeconds, atEnd);
      }
      check("the fed rows", () -> feeder.check(sql));
    }
    report.addGateways(atEnd);
    Analysts.Waits waits = analysts.waitsAfter(earlierQueries);
    report.addAnalysts(waits, atSubmit, atEnd);
    List<NightFaults.Inflicted> inflicted = new ArrayList<>(faults.inflicted());
    if (settings.faultLog instanceof Path log) {
      check("the log of faults", () -> inflicted.addAll(NightFaults.read(log)));
    }
    System.out.print(NightReport.stepsOf(waits, inflicted));
    if (settings.scans > 0) {
      report.addScans(settings.scans, scansEnded, scanRate, scanRateAlone);
    }
    check("the feed", () -> report.addFeed(feeder, elapsed));
    report.addStore(ofNodes, elapsed);
    report.addFaults(inflicted, timeline, waits);
    check("the limits", atEnd::checkLimits);
    if (report.passed()) {
      check("removing the fed rows", this::removeFedRows);
    }
  }

  /** Leaves the table as other benchmarks expect it. */
  private void removeFedRows() throws SQLException {
    try (Sql sql = rig.connect()) {
      sql.run("DELETE FROM tickets WHERE id < 0");
    }
  }

  private static <T> Future<T> start(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.ofVirtual().start(task);
    return task;
  }

  /** One failure must not cost the rest of a long run's findings. */
  private void check(String subject, Timings.Work check) {
    try {
      check.run();
    } catch (Exception e) {
      System.out.print(Throwables.getStackTraceAsString(e));
      report.addFailure(subject + ": " + Throwables.getRootCause(e).getMessage());
    }
  }

  private PoolCounts counts() {
    return new PoolCounts(watches.stream().map(GatewayWatch::reading).toList());
  }

  /** Hedges and retries count too, so it reaches 1 a little early. */
  private double shareOfCallsMade() {
    Tickets tickets = rig.job.tickets();
    double distinct = (tickets.rows() - rig.job.firstId()) * (1 - tickets.repeats());
    double needed = distinct - distinct / EarlierNights.PARTS;
    return Math.min(1, counts().ofMainJob(traffic -> traffic.arrivals) / needed);
  }

  private boolean printProgress(Analysts analysts, ScanWatch scanned, List<Future<?>> jobs)
      throws InterruptedException, SQLException {
    Stopwatch clock = Stopwatch.createStarted();
    PoolCounts before = counts();
    int reported = analysts.waitsAfter(0).queries().size();
    while (!jobs.stream().allMatch(Future::isDone)) {
      Thread.sleep(PROGRESS_PERIOD);
      PoolCounts now = counts();
      Analysts.Waits waits = analysts.waitsAfter(reported);
      System.out.printf(
          "%4d s  %.0f%% of the job's calls sent; quota %.0f%% used; %d queries, p50 %.1f s, p99 %.1f s; %.0f batches; %,.0f rows scanned; %s%n",
          clock.elapsed().toSeconds(),
          100 * shareOfCallsMade(),
          100
              * (now.sum(stats -> stats.arrivals) - before.sum(stats -> stats.arrivals))
              / now.allowedSince(before),
          waits.queries().size(),
          waits.percentile(50),
          waits.percentile(99),
          now.sum(stats -> stats.batches.created),
          scanned.rows(),
          nodes());
      before = now;
      reported += waits.queries().size();
    }
    return true;
  }

  private String nodes() {
    try (Sql sql = rig.connect()) {
      sql.connection().setNetworkTimeout(Runnable::run, (int) PROGRESS_PERIOD.toMillis());
      return "nodes " + sql.rows("SELECT state, count(*) FROM system.nodes GROUP BY 1 ORDER BY 1");
    } catch (SQLException e) {
      return e.toString();
    }
  }
}
