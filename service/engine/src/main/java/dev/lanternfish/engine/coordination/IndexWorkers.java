package dev.lanternfish.engine.coordination;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.postings.IndexTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Has the workers write the files of text indexes. */
public record IndexWorkers(WorkerCalls workers) {
  private static final Method<IndexTask, Boolean> INDEX =
      new Method<>("tables.index", IndexTask.class, Boolean.class, Duration.ofMinutes(30));

  /** A task holds up to a fourth of this, so a worker's tasks hold about a fourth of its heap. */
  private static final long HEAP_PER_TASK = 400 << 20;

  /** Such files have a turn of their own, so that they do not wait for a large table's build. */
  private static final long SMALL_FILE_BYTES = 1 << 20;

  public static void serve(Rpc rpc, Storage storage) {
    Runtime node = Runtime.getRuntime();
    var smallTurn = new Semaphore(1, true);
    var largeTurns =
        new Semaphore(
            Math.clamp(node.maxMemory() / HEAP_PER_TASK, 1, node.availableProcessors()), true);
    // Busy virtual threads would hold up the other requests.
    Executor ownThread = Thread.ofPlatform().name("build-index").daemon()::start;
    rpc.handleBlocking(
        INDEX,
        (_, task) -> {
          Semaphore turns = task.file().length() < SMALL_FILE_BYTES ? smallTurn : largeTurns;
          turns.acquireUninterruptibly();
          try {
            return CompletableFuture.supplyAsync(
                    () ->
                        Requester.upkeep(
                            () -> {
                              storage.indexForOther(task);
                              return true;
                            }),
                    ownThread)
                .join();
          } catch (CompletionException e) {
            throw SqlException.from(e);
          } finally {
            turns.release();
          }
        });
  }

  /**
   * @param checkNotCancelled throws to stop the work, apart from the files that are under way
   */
  public void run(List<IndexTask> tasks, Runnable checkNotCancelled) {
    var _ = workers.map(INDEX, tasks, checkNotCancelled);
  }
}
