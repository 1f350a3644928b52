package dev.lanternfish.calls.answers;

import com.google.common.util.concurrent.Striped;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one worker write a namespace's {@link Manifest} for all, with a group commit. Racing writers
 * would be correct too, but their requests grow with the square of their number.
 */
final class ManifestWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestWriter.class);
  private static final Method<Change, Boolean> UPDATE =
      new Method<>("answers.update-manifest", Change.class, Boolean.class, Duration.ofSeconds(20));

  /** Applying it twice does no harm. */
  record Change(long namespace, List<String> added, List<String> removed) {}

  private record Waiting(Change change, CompletableFuture<Void> written) {}

  private final Rpc rpc;
  private final Membership membership;
  private final Consumer<Change> write;
  private final List<Waiting> waiting = new ArrayList<>();
  private final Striped<Lock> turns = Striped.lazyWeakLock(1 << 16);

  ManifestWriter(Rpc rpc, Membership membership, Consumer<Change> write) {
    this.rpc = rpc;
    this.membership = membership;
    this.write = write;
  }

  void registerHandler() {
    rpc.handleBlocking(
        UPDATE,
        (_, change) -> {
          updateHere(change);
          return true;
        });
  }

  /** Returns once the store has the change. If the namespace's writer fails, this worker writes. */
  void update(Change change) {
    Peer writer = writerOf(change.namespace());
    if (!writer.equals(rpc.self())) {
      try {
        rpc.call(writer, UPDATE, change).join();
        return;
      } catch (CompletionException e) {
        LOG.debug("{} did not update a manifest of answers", writer, e);
      }
    }
    updateHere(change);
  }

  private Peer writerOf(long namespace) {
    List<Peer> workers = membership.activeWorkers().stream().map(Member::peer).toList();
    return workers.isEmpty()
        ? rpc.self()
        : new ShardAssignment(workers).owner(ShardAssignment.shardOf(namespace));
  }

  private void updateHere(Change change) {
    var written = new CompletableFuture<Void>();
    synchronized (waiting) {
      waiting.add(new Waiting(change, written));
    }
    // On a thread of its own, or a change that is written would wait for the next group's turn.
    Thread.startVirtualThread(() -> writeWaiting(change.namespace()));
    try {
      written.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  private void writeWaiting(long namespace) {
    List<Waiting> group = new ArrayList<>();
    Lock turn = turns.get(namespace);
    turn.lock();
    try {
      synchronized (waiting) {
        waiting.stream().filter(each -> each.change().namespace() == namespace).forEach(group::add);
        waiting.removeAll(group);
      }
      if (!group.isEmpty()) {
        write.accept(
            new Change(
                namespace,
                group.stream().flatMap(each -> each.change().added().stream()).toList(),
                group.stream().flatMap(each -> each.change().removed().stream()).toList()));
      }
      group.forEach(each -> each.written().complete(null));
    } catch (RuntimeException | Error e) {
      group.forEach(each -> each.written().completeExceptionally(e));
    } finally {
      turn.unlock();
    }
  }
}
