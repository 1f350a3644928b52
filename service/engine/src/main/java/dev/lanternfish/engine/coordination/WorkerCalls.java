package dev.lanternfish.engine.coordination;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.Requests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Shares out among the workers tasks that any of them can do, and more than once. */
public record WorkerCalls(Rpc rpc, Membership membership) {
  private static final long LOOK_EVERY_MILLIS = 100;

  public boolean anyIsUp() {
    return !membership.activeWorkers().isEmpty();
  }

  /**
   * Blocks for the results, in order. A task that fails is tried on one more worker.
   *
   * @param checkNotCancelled is called on any thread, and throws to stop the waiting
   */
  public <T, R> List<R> map(Method<T, R> method, List<T> tasks, Runnable checkNotCancelled) {
    if (tasks.isEmpty()) {
      return List.of();
    }
    List<Peer> workers = candidates();
    return Requests.map(
        IntStream.range(0, tasks.size()).boxed().toList(),
        number -> {
          T task = tasks.get(number);
          try {
            return call(method, task, workers.get(number % workers.size()), checkNotCancelled);
          } catch (SqlException e) {
            if (workers.size() == 1) {
              throw e;
            }
            Peer next = workers.get((number + 1) % workers.size());
            return call(method, task, next, checkNotCancelled);
          }
        });
  }

  /** Blocks until each of these workers has replied. False if one has failed, or has left. */
  public <T> boolean callAll(
      Method<T, Void> method, T request, Set<Peer> workers, Runnable checkNotCancelled) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            workers.stream()
                .map(each -> rpc.call(each, method, request))
                .toArray(CompletableFuture[]::new));
    while (!all.handle((_, _) -> true)
        .completeOnTimeout(false, LOOK_EVERY_MILLIS, MILLISECONDS)
        .join()) {
      checkNotCancelled.run();
      List<Peer> members = membership.members().stream().map(Member::peer).toList();
      if (!members.containsAll(workers)) {
        return false;
      }
    }
    return !all.isCompletedExceptionally();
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

  private <T, R> R call(Method<T, R> method, T task, Peer worker, Runnable checkNotCancelled) {
    checkNotCancelled.run();
    CompletableFuture<R> reply = rpc.call(worker, method, task);
    while (!reply
        .handle((_, _) -> true)
        .completeOnTimeout(false, LOOK_EVERY_MILLIS, MILLISECONDS)
        .join()) {
      checkNotCancelled.run();
    }
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }
}
