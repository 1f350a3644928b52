package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.bench.job.AnalystQuestion.Kind;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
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

  @Option(names = "--predicates", description = "The share of queries with a model predicate.")
  double predicates;

  @Option(
      names = "--large",
      description =
          "So many of the analysts also ask about every ticket, 20 s into the job, and cancel.")
  int large;

  @Option(names = "--large-for", description = "The seconds until they cancel.")
  int largeSeconds = 60;

  @Option(
      names = "--slow-owner",
      description =
          "For so many seconds, from 40 s into the job, one owner runs 50 ms in every 500.")
  int slowOwnerSeconds;

  @Option(names = "--waits", description = "A CSV file for each query's start and time.")
  @Nullable Path waitsFile;

  @Option(names = "--per-second", description = "Print the arrivals of each second.")
  boolean perSecond;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
    checkArgument(
        slowOwnerSeconds == 0
            || (slowOwnerSeconds > SlowOwner.SETTLING_SECONDS && options.connect == null),
        "--slow-owner needs a local cluster, and more than %s seconds",
        SlowOwner.SETTLING_SECONDS);
    try (Rig rig = new Rig(options)) {
      Analysts.createUsers(rig, analysts);
      Analysts alone =
          new Analysts(
              rig, analysts, Duration.ofSeconds(pauseSeconds), Map.of(Kind.SEARCH, predicates));
      Thread.sleep(Duration.ofSeconds(idleSeconds));
      Analysts.Waits idle = alone.finish();
      System.out.println("idle            " + idle);

      Analysts besideJob =
          new Analysts(
              rig, analysts, Duration.ofSeconds(pauseSeconds), Map.of(Kind.SEARCH, predicates));
      rig.gateway.reset();
      FutureTask<Boolean> greed = new FutureTask<>(() -> greedy && askAboutEverything(rig));
      Thread.ofVirtual().start(greed);
      FutureTask<LargeQueries.Span> crowd =
          new FutureTask<>(
              () ->
                  LargeQueries.run(
                      rig, large, Duration.ofSeconds(20), Duration.ofSeconds(largeSeconds)));
      if (large > 0) {
        Thread.ofVirtual().start(crowd);
      }
      FutureTask<SlowOwner> slowOwner =
          new FutureTask<>(() -> SlowOwner.inflict(rig, slowOwnerSeconds));
      if (slowOwnerSeconds > 0) {
        Thread.ofPlatform().daemon().start(slowOwner);
      }
      String table = "digest_" + System.currentTimeMillis();
      Duration elapsed = rig.runJob(table);
      LargeQueries.Span crowded = large > 0 ? crowd.get() : null;
      Analysts.Waits busy = besideJob.finish();
      greed.get();
      Stats stats = rig.gateway.stats();

      if (perSecond) {
        System.out.printf(
            "each second from %.1f: %s%n", stats.firstArrival, stats.arrivalsPerSecond);
      }
      if (waitsFile != null) {
        Files.write(
            waitsFile,
            busy.queries().stream()
                .map(
                    query ->
                        query.start().toEpochMilli() + "," + query.seconds() + "," + query.kind())
                .toList());
      }
      if (crowded != null) {
        System.out.println("beside large    " + busy.of(query -> crowded.contains(query.start())));
      }
      System.out.println("beside the job  " + busy);
      System.out.printf(
          "added wait      %.2f s at p99%n", busy.percentile(99) - idle.percentile(99));
      System.out.printf(
          "extra calls     %.2f%% of what the analysts needed%n",
          100.0 * AnalystQuestion.total(stats, traffic -> traffic.rows) / busy.neededCalls() - 100);
      System.out.printf(
          "the job         %,d requests; analysts %,d; greedy or large queries %,d%n",
          stats.arrivals
              - (long) AnalystQuestion.total(stats, traffic -> traffic.arrivals)
              - stats.tag(LargeQueries.TAG).arrivals,
          (long) AnalystQuestion.total(stats, traffic -> traffic.arrivals),
          stats.tag(LargeQueries.TAG).arrivals);
      System.out.print(rig.check(table, stats, elapsed).format(stats.bill));
      if (slowOwnerSeconds > 0) {
        System.out.print(slowOwner.get().report(stats, options.quota, busy));
      }
    }
    return 0;
  }

  private static boolean askAboutEverything(Rig rig) throws SQLException {
    try (Sql sql = rig.connect()) {
      sql.run(LargeQueries.statement(""));
    }
    return true;
  }
}
