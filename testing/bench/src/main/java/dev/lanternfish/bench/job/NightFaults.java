package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Futures;
import dev.lanternfish.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.DoubleSupplier;

/** What befalls a local cluster in the night. Whatever dies stays down. */
final class NightFaults implements AutoCloseable {
  enum Fault {
    SLOW_WORKER(0.001),
    WORKER(0.25),
    LEADER(0.45),
    GATEWAY(0.65),
    /** Stops and starts each node in turn, the workers first, until the job ends. */
    ROLLING_RESTART(0.15);

    /** The share of the job's calls after which it strikes. */
    final double due;

    Fault(double due) {
      this.due = due;
    }
  }

  /** A fault is judged by what happens for this long after it. */
  private static final Duration JUDGED = Duration.ofSeconds(30);

  /** A fault that has struck, and the time that is put down to it. */
  record Inflicted(String event, Instant from, Instant to) {}

  private final Rig rig;
  private final GatewayPool pool;
  private final Stopwatch clock = Stopwatch.createStarted();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Inflicted> inflicted = new CopyOnWriteArrayList<>();
  private final List<Future<Boolean>> faults;
  private volatile String slowWorker = "";
  private volatile boolean over;

  /**
   * @param progress the share of its calls that the job has made
   */
  NightFaults(Rig rig, GatewayPool pool, List<Fault> chosen, DoubleSupplier progress) {
    this.rig = rig;
    this.pool = pool;
    faults = chosen.stream().map(fault -> threads.submit(() -> inflict(fault, progress))).toList();
  }

  private boolean inflict(Fault fault, DoubleSupplier progress)
      throws IOException, InterruptedException, SQLException {
    while (progress.getAsDouble() < fault.due) {
      checkState(!over, "the job ended before the fault %s", fault);
      Thread.sleep(100);
    }
    switch (fault) {
      case SLOW_WORKER -> {
        LocalNode worker = busiestWorker();
        slowWorker = worker.name();
        record(slowWorker + " slow from");
        SlowOwner.throttle(worker, () -> over);
      }
      case WORKER -> kill("", busiestWorker());
      case LEADER -> kill("the leader, ", rig.firstNode("WHERE keeper"));
      case GATEWAY -> record("gateway " + pool.killOne() + " killed at");
      case ROLLING_RESTART -> restartEachNode();
    }
    return true;
  }

  private void restartEachNode() throws IOException, InterruptedException {
    Instant from = Instant.now();
    long began = clock.elapsed().toSeconds();
    List<LocalNode> nodes = rig.cluster().nodes().reversed();
    int restarted = 0;
    for (; restarted < nodes.size() && !over; restarted++) {
      LocalNode node = nodes.get(restarted);
      System.out.printf("%s stopping at %d s%n", node.name(), clock.elapsed().toSeconds());
      ProcessHandle process = node.process().orElseThrow();
      process.destroy();
      process.onExit().join();
      rig.cluster().up();
    }
    String event =
        "%d of %d nodes restarted from %d to %d s"
            .formatted(restarted, nodes.size(), began, clock.elapsed().toSeconds());
    inflicted.add(new Inflicted(event, from, Instant.now()));
  }

  private LocalNode busiestWorker() throws IOException, InterruptedException, SQLException {
    return rig.firstNode(
        "WHERE role = 'worker' AND name <> '%s' ORDER BY calls_in_flight DESC NULLS LAST"
            .formatted(slowWorker));
  }

  private void kill(String title, LocalNode node) throws IOException, InterruptedException {
    record(title + node.name() + " killed at");
    node.kill();
  }

  private void record(String event) {
    String line = "%s %d s".formatted(event, clock.elapsed().toSeconds());
    Instant now = Instant.now();
    inflicted.add(new Inflicted(line, now, now.plus(JUDGED)));
    System.out.println(line);
  }

  /** Reads faults that someone else inflicted. Each line has Unix seconds, a space and a text. */
  static List<Inflicted> read(Path log) throws IOException {
    List<Inflicted> faults = new ArrayList<>();
    for (String line : Files.readAllLines(log)) {
      if (!line.isBlank()) {
        String[] fields = line.strip().split(" +", 2);
        Instant at = Instant.ofEpochMilli(Math.round(1e3 * Double.parseDouble(fields[0])));
        faults.add(new Inflicted(fields[fields.length - 1], at, at.plus(JUDGED)));
      }
    }
    return faults;
  }

  List<Inflicted> inflicted() {
    return List.copyOf(inflicted);
  }

  /** Fails if a fault was not inflicted. */
  @Override
  public void close() {
    over = true;
    threads.close();
    faults.forEach(Futures::getUnchecked);
  }
}
