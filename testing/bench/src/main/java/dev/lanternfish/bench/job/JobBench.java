package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.DoubleSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The overnight job, judged at the gateway. */
@Command(name = "job", description = "Run the overnight job on a cold answer store.")
public final class JobBench implements Callable<Integer> {
  @Mixin RigOptions options;
  @Mixin DeadlineRun deadline;
  @Mixin QuestionsRun questions;

  @Option(names = "--submit", description = "Run it with SUBMIT JOB.")
  boolean submit;

  @Option(
      names = "--bad-night",
      description = "Kill a worker every 30 s and a coordinator once, and fail 1%% of requests.")
  boolean badNight;

  @Option(
      names = "--takeover-at",
      description = "The second of that coordinator's death: a multiple of 30.")
  int takeoverSeconds = BadNight.USUAL_TAKEOVER_SECONDS;

  @Option(
      names = "--real-limit",
      description = "From 20 to 80 s, the gateway admits only this many requests a second.")
  long realLimit;

  @Option(
      names = "--again",
      description = "Then run it again, and once more after wiping every worker.")
  boolean again;

  @Option(
      names = "--warm",
      description = "Then clear the answers and run it again, on JVMs that have compiled it.")
  boolean warm;

  @Option(names = "--per-second", description = "Print the arrivals of each second.")
  boolean perSecond;

  @Option(
      names = "--pool",
      description = "Split the quota over four unequal gateways, one of them bound by tokens.")
  boolean pool;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    checkArgument(
        questions.count == 0 || (!pool && deadline.seconds == 0),
        "--questions excludes --pool and --deadline");
    if (deadline.seconds > 0) {
      checkArgument(
          !pool && !again && !warm && realLimit == 0,
          "--deadline excludes --pool, --again, --warm and --real-limit");
      options.coordinators = Math.max(badNight ? 2 : 1, options.coordinators);
      try (Rig rig = new Rig(options)) {
        deadline.run(rig, badNight);
      }
      return 0;
    }
    if (pool) {
      runOnPool();
      return 0;
    }
    if (badNight) {
      options.coordinators = Math.max(2, options.coordinators);
      options.behavior.put("share_500", "0.01");
    }
    try (Rig rig = new Rig(options)) {
      if (questions.count > 0) {
        questions.run(rig, options, badNight);
        return 0;
      }
      run(rig, "digest");
      if (warm) {
        clearAnswers(rig);
        run(rig, "warm_jvms");
      }
      if (again) {
        run(rig, "second_run");
        for (LocalNode worker : rig.cluster().nodes(Role.WORKER)) {
          worker.kill();
          MoreFiles.deleteRecursively(worker.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        rig.cluster().up();
        run(rig, "after_wipe");
      }
    }
    return 0;
  }

  private void runOnPool() throws IOException, InterruptedException, SQLException {
    checkArgument(
        !badNight && !again && realLimit == 0,
        "--pool excludes --bad-night, --again and --real-limit");
    try (GatewayPool gateways = new GatewayPool();
        Rig rig = new Rig(options)) {
      gateways.define(rig, options);
      gateways.runJob(rig, "digest", perSecond);
      if (warm) {
        clearAnswers(rig);
        gateways.runJob(rig, "warm_jvms", perSecond);
      }
    }
  }

  private static void clearAnswers(Rig rig) throws SQLException {
    try (Sql sql = rig.connect()) {
      sql.run("CLEAR MODEL CACHE");
    }
  }

  private void run(Rig rig, String table) throws IOException, InterruptedException, SQLException {
    rig.gateway.reset();
    Duration cpuBefore = rig.cpu();
    double started = rig.gateway.stats().now;
    Duration elapsed;
    try (BadNight _ = badNight ? new BadNight(rig.cluster(), takeoverSeconds) : null;
        Squeeze _ = realLimit > 0 ? new Squeeze(rig.gateway, realLimit, options.quota) : null) {
      elapsed = submit || badNight ? rig.runJob(table) : rig.runStatement(table);
    }
    Duration cpu = rig.cpu().minus(cpuBefore);
    Stats stats = rig.gateway.stats();
    JobReport report = rig.check(table, stats, elapsed);
    long needed = report.digest().distinctRequests();

    System.out.printf("%n%s%n", table);
    if (perSecond) {
      System.out.println("each second     " + stats.arrivalsPerSecond);
    }
    System.out.print(report.format(stats.bill));
    if (stats.arrivals > 0) {
      System.out.printf(
          "first call      after %.2f s; the last %.2f s before the commit%n",
          stats.firstArrival - started, started + report.seconds() - stats.lastArrival);
      System.out.printf(
          "paid again      %.2f%% (%,d answered, %,d abandoned, %,d failed)%n",
          100.0
              * Math.max(0, stats.rowsAnswered + stats.abandoned * options.packRows - needed)
              / needed,
          stats.answered,
          stats.abandoned,
          stats.failed);
    }
    printUse(
        "tokens a minute",
        options.tokensPerMinute,
        stats.maxMinuteTokens,
        () -> 60 * report.steadyMean(stats.tokensPerSecond));
    printUse(
        "each minute",
        options.requestsPerMinute,
        stats.maxMinute,
        () -> 60 * report.steadyMean(stats.arrivalsPerSecond));
    printUse(
        "in flight",
        options.maxInFlight,
        stats.peakInFlight,
        () -> report.steadyMean(stats.openMicrosPerSecond) / 1e6);
    if (realLimit > 0) {
      System.out.print(Squeeze.report(stats, realLimit, options.quota));
    }
    if (!badNight && options.connect == null) {
      System.out.printf("cluster CPU     %.1f s%n", cpu.toMillis() / 1e3);
    }
    System.out.printf(
        "physical limit  %.1f s; took %.2f s%n",
        (double) needed / options.packRows / options.quota, report.seconds());
  }

  private static void printUse(String name, long limit, long most, DoubleSupplier steady) {
    if (limit > 0) {
      System.out.printf(
          "%-15s %.1f%% used in steady state; at most %,d of %,d%n",
          name, 100 * steady.getAsDouble() / limit, most, limit);
    }
  }
}
