package dev.lanternfish.exec.driver;

import dev.lanternfish.exec.Futures;
import dev.lanternfish.exec.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The drivers of one task. They are all stopped once one fails or the last pipeline finishes. */
public final class DriverGroup {
  private final List<Driver> drivers = new ArrayList<>();
  private final List<Runnable> wakers = new ArrayList<>();
  private final AtomicLongArray rowsByNode;
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  /**
   * Creates every operator.
   *
   * @param pipelines the last is the one that puts out the task's rows
   * @param nodes how many plan nodes the pipelines count rows for
   */
  public DriverGroup(List<Pipeline> pipelines, int nodes, TaskContext task) {
    rowsByNode = new AtomicLongArray(nodes);
    for (Pipeline pipeline : pipelines) {
      for (int i = 0; i < pipeline.drivers(); i++) {
        Driver driver = new Driver(pipeline, i, task, rowsByNode);
        Futures.passFailure(driver.done(), done);
        drivers.add(driver);
      }
    }
    List<Driver> last =
        drivers.subList(drivers.size() - pipelines.getLast().drivers(), drivers.size());
    Futures.allOrFirstFailure(last.stream().map(Driver::done).toList(), done);
    done.whenComplete((_, _) -> stopDrivers());
  }

  public synchronized void start(DriverPool pool) {
    drivers.forEach(driver -> wakers.add(pool.start(driver)));
  }

  /** Completes when all rows are out, or with the first failure. Cancelling it stops the task. */
  public CompletableFuture<Void> done() {
    return done;
  }

  /** The rows that each plan node has put out. */
  public List<Long> rowsByNode() {
    return IntStream.range(0, rowsByNode.length()).mapToObj(rowsByNode::get).toList();
  }

  private synchronized void stopDrivers() {
    drivers.forEach(Driver::stop);
    wakers.forEach(Runnable::run);
  }
}
