package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers share a read of the store that begins after their calls. So a store that slows down
 * gets fewer requests, and not one from each statement that has piled up. Thread-safe.
 *
 * <p>The next read starts when another ends, or after a wait that doubles with each open one, so
 * that one lost request holds nobody else up.
 */
final class SharedReads<T> {
  private static final Duration SHORTEST_WAIT = Duration.ofMillis(10);
  private static final int MOST_DOUBLINGS = 8;

  private record Next<T>(CompletableFuture<Void> start, CompletableFuture<T> result) {}

  private final Supplier<T> read;
  private int open;
  private @Nullable Next<T> next;

  SharedReads(Supplier<T> read) {
    this.read = read;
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

  /** Null if no read is open, and the caller is to make its own. */
  private synchronized @Nullable CompletableFuture<T> joinNext() {
    if (next != null) {
      return next.result;
    } else if (open == 0) {
      open++;
      return null;
    }
    var start = new CompletableFuture<Void>();
    // It has a thread of its own, so that one caller's cancel fails no other.
    next = new Next<>(start, start.thenApplyAsync(_ -> readForAll(), Thread::startVirtualThread));
    long wait = SHORTEST_WAIT.toNanos() << Math.min(open - 1, MOST_DOUBLINGS);
    var _ = start.completeOnTimeout(null, wait, TimeUnit.NANOSECONDS);
    return next.result;
  }

  private T readForAll() {
    synchronized (this) {
      next = null;
      open++;
    }
    return readAndHandOn();
  }

  private T readAndHandOn() {
    try {
      return read.get();
    } finally {
      synchronized (this) {
        open--;
        if (next != null) {
          next.start.complete(null);
        }
      }
    }
  }
}
