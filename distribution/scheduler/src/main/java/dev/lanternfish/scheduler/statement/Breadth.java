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
final class Breadth {
  private static final int FIRST_TASKS = 4;

  /** What one task can ask about in a second, with room to spare. */
  private static final double TASK_ROWS_PER_SECOND = 4000;

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final double rowsPerSecond;
  private int tasks;
  private long boundNanos = System.nanoTime();

  Breadth(Fragment fragment) {
    List<Ask> asks =
        fragment
            .root()
            .descendants()
            .flatMap(node -> node instanceof ModelCall call ? call.asks().stream() : Stream.empty())
            .toList();
    rowsPerSecond = QuotaRate.rowsPerSecond(asks);
    tasks =
        asks.isEmpty()
            ? Short.MAX_VALUE
            : Math.clamp(
                (long) Math.ceil(rowsPerSecond / TASK_ROWS_PER_SECOND),
                FIRST_TASKS,
                Short.MAX_VALUE);
  }

  /** A streamed fragment starts twice as wide, since it may be unable to grow. */
  static Breadth ofStreamed(Fragment fragment) {
    Breadth breadth = new Breadth(fragment);
    breadth.tasks *= 2;
    return breadth;
  }

  /** The most that the quota allows. */
  double rowsPerSecond() {
    return rowsPerSecond;
  }

  int tasks() {
    return tasks;
  }

  /** Takes the latest reports of the fragment's running tasks. */
  void observe(List<Report.Task> reports) {
    long now = System.nanoTime();
    if (reports.size() < tasks || reports.stream().anyMatch(Report.Task::waitsForQuota)) {
      boundNanos = now;
    } else if (now - boundNanos > PATIENCE.toNanos()) {
      boundNanos = now;
      tasks *= 2;
    }
  }
}
