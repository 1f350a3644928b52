package dev.lanternfish.bench.job;

import com.google.common.base.Stopwatch;
import dev.lanternfish.bench.job.AnalystQuestion.Kind;
import dev.lanternfish.bench.storage.Feeder;
import dev.lanternfish.bench.storage.Timings;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.server.NodeMemory;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a coordinator meets when another dies: all its sessions and large scans, at once. */
@Command(
    name = "storms",
    description = "Time analysts while many log in, and while many scans of many files begin.")
public final class StormsBench implements Callable<Integer> {
  private static final int FILES_PER_INSERT = 1000;

  @Mixin RigOptions options = defaults();

  @Option(names = "--table-files", description = "The files that the first month is cut into.")
  int files = 75_000;

  @Option(names = "--analysts", description = "Connected users, who each ask every 20 s.")
  int analysts = 333;

  @Option(names = "--logins", description = "Further sessions that begin at once.")
  int logins = 1000;

  @Option(names = "--scans", description = "Large scans that begin at once.")
  int scans = 100;

  @Option(names = "--seconds", description = "How long each phase lasts at least.")
  int seconds = 20;

  private static RigOptions defaults() {
    var storms = new RigOptions();
    storms.rows = 3_000_000;
    storms.months = 2;
    storms.shortHistory = true;
    storms.workers = 4;
    storms.coordinatorMemory = NodeMemory.parse("5g");
    return storms;
  }

  @Override
  public Integer call() throws Exception {
    options.behavior.putIfAbsent("tail_share", "0");
    var done = new AtomicBoolean();
    try (Rig rig = new Rig(options);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      if (!options.prepared) {
        cutIntoFiles(rig);
      }
      Stopwatch clock = Stopwatch.createStarted();
      Analysts.createUsers(rig, analysts);
      System.out.printf("Creating the users took %s%n", clock);
      var users =
          new Analysts(
              rig,
              analysts,
              Duration.ofSeconds(20),
              Map.of(Kind.SEARCH, 0.15, Kind.ESTIMATE, 0.05));
      var feeder = new Feeder(Feeder.TICKETS, Duration.ofSeconds(1));
      Future<Double> feed = threads.submit(() -> feeder.run(rig::connectToAny, 3, done::get));
      try {
        during("warming up", users, () -> {});
        during("calm", users, () -> {});
        during("logins", users, () -> logIn(rig));
        var scan = Repeaters.largeScan(rig.job.tickets());
        try (var _ = new Repeaters(rig, "analyst0", scans, scan, Duration.ZERO)) {
          during("scans begin", users, () -> {});
          during("scans go on", users, () -> {});
          if (options.coordinators > 1) {
            during("the leader dies", users, () -> killLeader(rig));
            during("afterwards", users, () -> {});
          }
        }
      } finally {
        done.set(true);
        users.finish();
      }
      feed.get();
    }
    return 0;
  }

  /** Each file is a partition, so that none is merged. */
  private void cutIntoFiles(Rig rig) throws SQLException {
    long old = rig.job.tickets().firstOfLastMonth();
    long rowsPerFile = Math.ceilDiv(old, files);
    long step = rowsPerFile * FILES_PER_INSERT;
    try (Sql sql = rig.connect()) {
      sql.run("ALTER TABLE tickets RENAME TO whole");
      sql.run(
          "CREATE TABLE tickets WITH (partitioning = 'part') AS SELECT *, -1::bigint AS part FROM whole WHERE id >= "
              + old);
      for (long first = 0; first < old; first += step) {
        sql.run(
            "INSERT INTO tickets SELECT *, id / %d FROM whole WHERE id >= %d AND id < %d"
                .formatted(rowsPerFile, first, Math.min(old, first + step)));
      }
      sql.run("DROP TABLE whole");
    }
  }

  private void logIn(Rig rig) throws SQLException {
    var times = new Timings("a login and its first statement");
    List<Sql> sessions = Collections.synchronizedList(new ArrayList<>());
    long start = System.nanoTime();
    Analysts.sideBySide(
        IntStream.range(0, logins).mapToObj(i -> "analyst" + i % analysts).toList(),
        user -> {
          sessions.add(TimeNotice.askFor(rig.connect(user, Analysts.PASSWORD)));
          times.add((System.nanoTime() - start) / 1e9);
        });
    Analysts.sideBySide(sessions, Sql::close);
    times.print();
  }

  private static void killLeader(Rig rig) throws Exception {
    if (rig.isLocal()) {
      rig.firstNode("WHERE keeper").process().orElseThrow().destroyForcibly();
    } else {
      System.out.println("  Kill it now.");
    }
  }

  /** Prints the waits of the queries that ended in a phase. */
  private void during(String phase, Analysts users, Timings.Work start) throws Exception {
    int earlier = users.waitsAfter(0).queries().size();
    Instant end = Instant.now().plusSeconds(seconds);
    System.out.printf("%s:%n", phase);
    start.run();
    Thread.sleep(Duration.between(Instant.now(), end));
    Analysts.Waits waits = users.waitsAfter(earlier);
    System.out.printf("  %s%n  the slowest tenth: %s%n", waits, waits.steps(90, 100));
  }
}
