package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers share a read of the store that begins after their calls. So a store that slows down
 * gets fewer requests, and not one from each statement that has piled up. Thread-safe.
 *
 * <p>One read is open at a time, and it starts after the writes that are under way. Only a read
 * that takes far longer than is usual is not waited for, since its request may be lost.
 */
final class SharedReads<T> {
  private static final Duration SHORTEST_WAIT = Duration.ofMillis(500);
  private static final int MOST_DOUBLINGS = 3;
  private static final int ROUND_TRIPS_PER_WAIT = 12;

  private record Next<T>(CompletableFuture<Boolean> start, CompletableFuture<T> result) {}

  private final Supplier<T> read;
  private final WritePriority writes;
  private final RoundTrips roundTrips;
  private int open;
  private @Nullable Next<T> next;

  SharedReads(Supplier<T> read, WritePriority writes, RoundTrips roundTrips) {
    this.read = read;
    this.writes = writes;
    this.roundTrips = roundTrips;
  }

  /** Blocks. */
  T get() {
    CompletableFuture<T> shared = joinNext();
    if (shared == null) {
      return readAndHandOn();
    }
    try {
      return shared.get();
    } catch (ExecutionException e) {
      throw SqlException.from(e.getCause() instanceof Throwable cause ? cause : e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.unclear("interrupted while reading the catalog", e);
    }
  }

  /** Null if nothing is under way, and the caller is to make its own. */
  private synchronized @Nullable CompletableFuture<T> joinNext() {
    if (next != null) {
      return next.result;
    } else if (open == 0 && writes.whenClear().isDone()) {
      open++;
      return null;
    }
    var waiting =
        new Next<T>(
            open == 0
                ? CompletableFuture.completedFuture(true)
                : roundTrips.clock().after(waitForOpenReads()),
            new CompletableFuture<>());
    next = waiting;
    // It has a thread of its own, so that one caller's cancel fails no other.
    var _ =
        waiting
            .start
            .thenCompose(_ -> writes.whenClear())
            .thenRunAsync(() -> readFor(waiting), Thread::startVirtualThread);
    return waiting.result;
  }

  /**
   * Gives those who are waiting the result of a read that has yet to begin. If that is empty or
   * late, they wait for another.
   */
  synchronized void serveWaitingWith(CompletableFuture<Optional<T>> other) {
    if (next instanceof Next<T> waiting) {
      next = null;
      CompletableFuture<Boolean> late = roundTrips.clock().after(roundTrips.patience());
      var _ = other.thenRun(() -> late.complete(true));
      var _ =
          late.thenApply(_ -> other.getNow(Optional.empty()))
              .thenAcceptAsync(
                  found ->
                      waiting.result.completeAsync(() -> found.orElseGet(this::get), Runnable::run),
                  Thread::startVirtualThread);
    }
  }

  private Duration waitForOpenReads() {
    return roundTrips.times(
        ROUND_TRIPS_PER_WAIT, SHORTEST_WAIT.multipliedBy(1L << Math.min(open - 1, MOST_DOUBLINGS)));
  }

  private void readFor(Next<T> waiting) {
    synchronized (this) {
      if (!waiting.equals(next)) {
        return;
      }
      next = null;
      open++;
    }
    var _ = waiting.result.completeAsync(this::readAndHandOn, Runnable::run);
  }

  private T readAndHandOn() {
    try {
      return read.get();
    } finally {
      synchronized (this) {
        open--;
        if (next != null) {
          next.start.complete(true);
        }
      }
    }
  }
}
