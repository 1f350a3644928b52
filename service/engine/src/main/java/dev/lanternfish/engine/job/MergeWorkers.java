package dev.lanternfish.engine.job;

import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.engine.coordination.WorkerCalls;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.tables.iceberg.MergeTask;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Has the workers copy the rows of a merge, so that the leader only chooses files and commits. A
 * file that a lost worker leaves is in no commit, and is collected.
 */
public final class MergeWorkers {
  private record Merged(long rows, byte[] description) {}

  private static final Method<MergeTask, Merged> MERGE =
      new Method<>("tables.merge", MergeTask.class, Merged.class, Duration.ofMinutes(5));

  private final WorkerCalls workers;

  public MergeWorkers(WorkerCalls workers) {
    this.workers = workers;
  }

  /**
   * A worker does one at a time, which bounds the memory and the cores that merges take from it.
   */
  public static void serve(Rpc rpc, Function<MergeTask, WrittenFile> merger) {
    var turn = new Semaphore(1, true);
    rpc.handleBlocking(
        MERGE,
        (_, task) -> {
          turn.acquireUninterruptibly();
          try {
            WrittenFile file = Requester.upkeep(() -> merger.apply(task));
            return new Merged(file.rows(), file.description().getBytes());
          } finally {
            turn.release();
          }
        });
  }

  boolean anyIsUp() {
    return workers.anyIsUp();
  }

  /** Blocks for one file for each task, in order. */
  List<WrittenFile> merge(List<MergeTask> tasks) {
    return workers.map(MERGE, tasks, () -> {}).stream()
        .map(file -> new WrittenFile(file.rows(), Slices.wrappedBuffer(file.description())))
        .toList();
  }
}
