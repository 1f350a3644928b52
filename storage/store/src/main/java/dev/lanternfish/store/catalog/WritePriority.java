package dev.lanternfish.store.catalog;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds reads of the catalog back while a process writes it. A distributed MinIO locks each key,
 * and lets a writer in only at a moment when nobody reads, so steady reads would starve commits.
 *
 * <p>Only speed depends on it: a notice may be lost or late, and every hold runs out. Thread-safe.
 * See journal/commits-before-reads.md.
 */
final class WritePriority {
  /**
   * Says that a hold begins or has ended. The two may arrive in either order.
   *
   * @param durable a version that the store has acknowledged in both copies of the head
   */
  record Notice(UUID hold, boolean ended, long durable) {}

  /** A write that finishes another's commit. */
  interface Repair<T> {
    /** Takes whether other writes came first, which may have made this one needless. */
    T run(boolean waited);
  }

  private final boolean remote;
  private final RoundTrips roundTrips;
  private final Map<UUID, CompletableFuture<Void>> holds = new ConcurrentHashMap<>();
  private final ReentrantLock repairing = new ReentrantLock();
  private final AtomicLong durable = new AtomicLong();
  private volatile Consumer<Notice> others = _ -> {};

  WritePriority(boolean remote, RoundTrips roundTrips) {
    this.remote = remote;
    this.roundTrips = roundTrips;
  }

  /** Takes a way to make the other processes {@link #hear}, which neither blocks nor throws. */
  void announceTo(Consumer<Notice> others) {
    this.others = others;
  }

  /** The highest {@link Notice#durable} that this process has reached or heard of. */
  long durableVersion() {
    return durable.get();
  }

  void noteDurable(long version) {
    durable.accumulateAndGet(version, Math::max);
  }

  void hear(Notice notice) {
    noteDurable(notice.durable());
    var fresh = new CompletableFuture<Void>();
    CompletableFuture<Void> hold = holds.computeIfAbsent(notice.hold(), _ -> fresh);
    if (hold.equals(fresh)) {
      after(
          longestHold(),
          () -> {
            holds.remove(notice.hold());
            hold.complete(null);
          });
    }
    if (notice.ended()) {
      hold.complete(null);
    }
  }

  /** Completes when the present holds are over. Later ones do not count, so no read starves. */
  CompletableFuture<Void> whenClear() {
    return CompletableFuture.allOf(holds.values().toArray(CompletableFuture<?>[]::new));
  }

  /** Runs a write with reads held back. */
  <T> T write(Supplier<T> write) {
    if (!remote) {
      return write.get();
    }
    var done = new CompletableFuture<Void>();
    try {
      holdUntil(done);
      return write.get();
    } finally {
      done.complete(null);
    }
  }

  /** Runs a repair after the present holds, and while no other runs in this process. */
  <T> T repair(Repair<T> repair) {
    CompletableFuture<Void> clear = whenClear();
    boolean waited = !clear.isDone() || !repairing.tryLock();
    if (waited) {
      lockAfter(clear);
    }
    try {
      return repair.run(waited);
    } finally {
      repairing.unlock();
    }
  }

  private void lockAfter(CompletableFuture<Void> clear) {
    try {
      clear.get();
      if (!repairing.tryLock(RetryDeadline.LIMIT.toNanos(), NANOSECONDS)) {
        throw StoreException.unclear("the store does not answer a write of the catalog", null);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.unclear("interrupted while reading the catalog", e);
    } catch (ExecutionException e) {
      throw new IllegalStateException("a hold cannot fail", e);
    }
  }

  /** A long write may be lost, so those who wait get one shared read at the end of each hold. */
  private void holdUntil(CompletableFuture<Void> done) {
    if (!done.isDone()) {
      UUID hold = UUID.randomUUID();
      announce(new Notice(hold, false, durableVersion()));
      var _ = done.thenRun(() -> announce(new Notice(hold, true, durableVersion())));
      after(longestHold(), () -> holdUntil(done));
    }
  }

  private void announce(Notice notice) {
    hear(notice);
    others.accept(notice);
  }

  private Duration longestHold() {
    return roundTrips.patience();
  }

  private void after(Duration delay, Runnable action) {
    var _ = roundTrips.clock().after(delay).thenRunAsync(action, Thread::startVirtualThread);
  }
}
