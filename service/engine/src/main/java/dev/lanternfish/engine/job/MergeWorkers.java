package dev.lanternfish.engine.job;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.iceberg.MergeTask;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Has the workers copy the rows of a merge, so that the leader only chooses files and commits. A
 * file that a lost worker leaves is in no commit, and is collected.
 */
public final class MergeWorkers {
  private record Merged(long rows, byte[] description) {}

  private static final Method<MergeTask, Merged> MERGE =
      new Method<>("tables.merge", MergeTask.class, Merged.class, Duration.ofMinutes(5));

  private final Rpc rpc;
  private final Membership membership;

  public MergeWorkers(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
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
    return !membership.activeWorkers().isEmpty();
  }

  /** Blocks for one file for each task, in order. */
  List<WrittenFile> merge(List<MergeTask> tasks) {
    List<Peer> workers = candidates();
    return Requests.map(
        IntStream.range(0, tasks.size()).boxed().toList(),
        number -> {
          try {
            return merge(tasks.get(number), workers.get(number % workers.size()));
          } catch (SqlException e) {
            if (workers.size() == 1) {
              throw e;
            }
            return merge(tasks.get(number), workers.get((number + 1) % workers.size()));
          }
        });
  }

  /** In a new order each time, and without the slow ones unless all are. */
  private List<Peer> candidates() {
    List<Peer> all = membership.activeWorkers().stream().map(Member::peer).toList();
    if (all.isEmpty()) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "no worker is up");
    }
    List<Peer> quick = all.stream().filter(worker -> !membership.isSlow(worker)).toList();
    List<Peer> chosen = new ArrayList<>(quick.isEmpty() ? all : quick);
    Collections.shuffle(chosen);
    return chosen;
  }

  private WrittenFile merge(MergeTask task, Peer worker) {
    try {
      Merged file = rpc.call(worker, MERGE, task).join();
      return new WrittenFile(file.rows(), Slices.wrappedBuffer(file.description()));
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}
