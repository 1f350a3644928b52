package dev.lanternfish.scheduler.statement;

import dev.lanternfish.exec.call.QuotaRate;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.scheduler.protocol.Report;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * How many workers a fragment that calls models may use: as many as its quota keeps busy. It starts
 * with a few, and doubles them while no task has had to wait for the quota. More would only take
 * memory and links from other statements, and each would have to compile the same code.
 */
final class WorkerCount {
  private static final int FIRST_TASKS = 4;

  /** What one task can ask about in a second, with room to spare. */
  private static final double TASK_ROWS_PER_SECOND = 4000;

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final double rowsPerSecond;
  private final int first;
  private int tasks;
  private long observedNanos;

  /** For how long its tasks have worked since one last waited for the quota. */
  private long unboundNanos;

  WorkerCount(Fragment fragment) {
    this(asksOf(fragment));
  }

  private WorkerCount(List<Ask> asks) {
    this(QuotaRate.rowsPerSecond(asks), !asks.isEmpty(), System.nanoTime());
  }

  WorkerCount(double rowsPerSecond, boolean calls, long now) {
    this.rowsPerSecond = rowsPerSecond;
    first =
        calls
            ? Math.clamp(
                (long) Math.ceil(rowsPerSecond / TASK_ROWS_PER_SECOND),
                FIRST_TASKS,
                Short.MAX_VALUE)
            : Short.MAX_VALUE;
    tasks = first;
    observedNanos = now;
  }

  private static List<Ask> asksOf(Fragment fragment) {
    return fragment
        .root()
        .descendants()
        .flatMap(node -> node instanceof ModelCall call ? call.asks().stream() : Stream.empty())
        .toList();
  }

  /** A streamed fragment starts twice as wide, since it may be unable to grow. */
  static WorkerCount ofStreamed(Fragment fragment) {
    WorkerCount breadth = new WorkerCount(fragment);
    breadth.tasks *= 2;
    return breadth;
  }

  /** The most that the quota allows. */
  double rowsPerSecond() {
    return rowsPerSecond;
  }

  /** How many tasks the quota is expected to need. */
  int first() {
    return first;
  }

  int tasks() {
    return tasks;
  }

  /** Takes the latest reports of the fragment's running tasks. */
  void observe(List<Report.Task> reports) {
    boolean bound = reports.size() < tasks || reports.stream().anyMatch(Report.Task::waitsForQuota);
    observe(true, bound, System.nanoTime());
  }

  /**
   * @param working whether its tasks are at work. A time in which they are not shows nothing.
   * @param bound whether more tasks would be of no use
   */
  void observe(boolean working, boolean bound, long now) {
    unboundNanos = bound ? 0 : unboundNanos + (working ? now - observedNanos : 0);
    observedNanos = now;
    if (unboundNanos > PATIENCE.toNanos()) {
      unboundNanos = 0;
      tasks *= 2;
    }
  }
}
