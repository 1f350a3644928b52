package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.bench.storage.Timings;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.server.NodeMemory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What the workers' caches gain or cost, by their size. Its queries do next to nothing with the
 * texts that they read, so reading is most of their work.
 */
@Command(
    name = "data-cache",
    description = "Time and count reads of one table on S3, with caches of several sizes.")
public final class DataCacheBench implements Callable<Integer> {
  private static final int CLIENTS = 4;
  private static final String HAS_TEXT = "id >= 0 AND body <> ''";

  private interface Query {
    void run(Sql sql) throws SQLException;
  }

  @Mixin RigOptions options = defaults();

  @Option(
      names = "--data-disks",
      split = ",",
      description = "Each worker's cache in each round, such as 0m,40m,8g,0m,40m,8g.")
  List<String> dataDisks = List.of("0m", "8g");

  @Option(names = "--scans", description = "For each of four clients.")
  int scans = 5;

  @Option(names = "--look-ups", description = "For each of four clients.")
  int lookUps = 250;

  private static RigOptions defaults() {
    var options = new RigOptions();
    options.rows = 8_000_000;
    options.months = 32;
    options.workerMemory = NodeMemory.parse("1g");
    return options;
  }

  @Override
  public Integer call() throws Exception {
    checkArgument(options.minio != null && options.connect == null, "give --minio");
    try (Rig rig = new Rig(options)) {
      try (Sql sql = rig.connect()) {
        sql.run("ALTER TABLE tickets SET (auto_optimize = 'off')");
        sql.run("CREATE TABLE without_text (id bigint)");
      }
      System.out.println("cache step            s  CPU s   GETs     MB peers' MB");
      for (String dataDisk : dataDisks) {
        rig.restartWithDataDisk(dataDisk);
        measure(rig, dataDisk, "look-ups", () -> repeat(rig, lookUps, sql -> lookUp(rig, sql, 1)));
        measure(rig, dataDisk, "first scans", () -> repeat(rig, 1, this::scan));
        measure(rig, dataDisk, "scans", () -> repeat(rig, scans, this::scan));
        measure(rig, dataDisk, "writes", () -> repeat(rig, scans, DataCacheBench::write));
        measure(rig, dataDisk, "skewed", () -> repeat(rig, lookUps, sql -> lookUp(rig, sql, 8)));
      }
    }
    return 0;
  }

  private void scan(Sql sql) throws SQLException {
    double rows = sql.number("SELECT count(*) FROM tickets WHERE " + HAS_TEXT);
    checkState(rows == options.rows, "a scan counted %s rows", rows);
  }

  /** A write takes its files in order, whichever workers are their homes. */
  private static void write(Sql sql) throws SQLException {
    sql.run("INSERT INTO without_text SELECT id FROM tickets WHERE NOT (" + HAS_TEXT + ")");
    checkState(sql.number("SELECT count(*) FROM without_text") == 0, "a ticket has no text");
  }

  /** The higher the skew, the more often the ticket is one of the first. */
  private void lookUp(Rig rig, Sql sql, int skew) throws SQLException {
    long id = (long) (options.rows * Math.pow(ThreadLocalRandom.current().nextDouble(), skew));
    checkState(
        sql.rows("SELECT body FROM tickets WHERE id = " + id)
            .equals(List.of(List.of(rig.job.tickets().get(id).body()))),
        "ticket %s has another text",
        id);
  }

  private static void repeat(Rig rig, int times, Query query) throws Exception {
    Callable<Boolean> client =
        () -> {
          try (Sql sql = rig.connect()) {
            for (int i = 0; i < times; i++) {
              query.run(sql);
            }
            return true;
          }
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> done : threads.invokeAll(Collections.nCopies(CLIENTS, client))) {
        done.get();
      }
    }
  }

  private static void measure(Rig rig, String dataDisk, String step, Timings.Work work)
      throws Exception {
    try (var watch = NodeWatch.of(rig)) {
      Duration cpu = rig.cpu();
      long start = System.nanoTime();
      work.run();
      double seconds = (System.nanoTime() - start) / 1e9;
      double cpuSeconds = rig.cpu().minus(cpu).toMillis() / 1e3;
      NodeCounts counts = watch.sinceStart();
      System.out.printf(
          "%-5s %-11s %5.1f %6.1f %6d %6d %6d%n",
          dataDisk,
          step,
          seconds,
          cpuSeconds,
          counts.requests("GET data"),
          counts.bytes("GET data") / 1_000_000,
          counts.borrowedBytes() / 1_000_000);
    }
  }
}
