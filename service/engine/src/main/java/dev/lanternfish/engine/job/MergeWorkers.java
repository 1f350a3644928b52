package dev.lanternfish.engine.job;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.engine.coordination.WorkerCalls;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.tables.iceberg.MergeTask;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/**
 * Has the workers copy the rows of a merge, so that the leader only chooses files and commits. A
 * file that a lost worker leaves is in no commit, and is collected. A worker that comes back after
 * the leader has stopped waiting leaves none, since a VACUUM may have ended by then.
 */
public final class MergeWorkers {
  private record Merged(long rows, byte[] description) {}

  /**
   * @param round names the wait of the merge that it is part of
   */
  private record Order(UUID round, MergeTask task) {}

  private static final Method<Order, Merged> MERGE =
      new Method<>("tables.merge", Order.class, Merged.class, Duration.ofMinutes(5));
  private static final Method<UUID, Boolean> IS_AWAITED =
      new Method<>("tables.merge-is-awaited", UUID.class, Boolean.class, Duration.ofSeconds(30));

  private final WorkerCalls workers;
  private final Set<UUID> awaited = ConcurrentHashMap.newKeySet();

  /** Registers its handler. */
  public MergeWorkers(WorkerCalls workers) {
    this.workers = workers;
    workers
        .rpc()
        .handle(
            IS_AWAITED, (_, round) -> CompletableFuture.completedFuture(awaited.contains(round)));
  }

  /**
   * A worker does one at a time, which bounds the memory and the cores that merges take from it.
   */
  public static void serve(Rpc rpc, BiFunction<MergeTask, Runnable, WrittenFile> merger) {
    var turn = new Semaphore(1, true);
    rpc.handleBlocking(
        MERGE,
        (from, order) -> {
          turn.acquireUninterruptibly();
          try {
            WrittenFile file =
                Requester.upkeep(
                    () ->
                        merger.apply(order.task(), () -> requireAwaited(rpc, from, order.round())));
            return new Merged(file.rows(), file.description().getBytes());
          } finally {
            turn.release();
          }
        });
  }

  private static void requireAwaited(Rpc rpc, Peer leader, UUID round) {
    if (!rpc.call(leader, IS_AWAITED, round).exceptionally(_ -> false).join()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "nobody waits for this merge any more");
    }
  }

  boolean anyIsUp() {
    return workers.anyIsUp();
  }

  /** Blocks for one file for each task, in order. */
  List<WrittenFile> merge(List<MergeTask> tasks) {
    UUID round = UUID.randomUUID();
    List<Order> orders = tasks.stream().map(task -> new Order(round, task)).toList();
    awaited.add(round);
    try {
      return workers.map(MERGE, orders, () -> {}).stream()
          .map(file -> new WrittenFile(file.rows(), Slices.wrappedBuffer(file.description())))
          .toList();
    } finally {
      awaited.remove(round);
    }
  }
}
