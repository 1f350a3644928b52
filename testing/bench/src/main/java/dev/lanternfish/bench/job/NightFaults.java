package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Futures;
import dev.lanternfish.cli.local.LocalNode;
import java.io.IOException;
import java.sql.SQLException;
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
    GATEWAY(0.65);

    /** The share of the job's calls after which it strikes. */
    final double due;

    Fault(double due) {
      this.due = due;
    }
  }

  private final Rig rig;
  private final GatewayPool pool;
  private final Stopwatch clock = Stopwatch.createStarted();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<String> inflicted = new CopyOnWriteArrayList<>();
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
    }
    return true;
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
    inflicted.add(line);
    System.out.println(line);
  }

  List<String> inflicted() {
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
