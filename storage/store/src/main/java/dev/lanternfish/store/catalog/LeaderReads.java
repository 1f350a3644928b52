package dev.lanternfish.store.catalog;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the reads that a process has open at its leader. Each reply carries every entry since its
 * asker's version, with their files, so one for each of hundreds of waiting statements would keep
 * both processes from catching up. Beyond the bound, callers share a read that begins after their
 * calls. Thread-safe.
 */
final class LeaderReads<T> {
  /** Sharing makes a caller wait for an earlier read too, so ordinary traffic stays below this. */
  static final int MOST_OPEN = 16;

  private record Next<T>(CompletableFuture<Boolean> turn, CompletableFuture<Optional<T>> result) {
    Next() {
      this(new CompletableFuture<>(), new CompletableFuture<>());
    }
  }

  private final Supplier<Optional<T>> read;
  private int open;
  private @Nullable Next<T> next;

  /** The read must end by itself if the leader is silent. */
  LeaderReads(Supplier<Optional<T>> read) {
    this.read = read;
  }

  /** Blocks. Empty if the read was, or if one that another caller made has failed. */
  Optional<T> get() {
    Next<T> own = new Next<>();
    Next<T> joined = join(own);
    if (!joined.equals(own)) {
      return joined.result.join();
    }
    own.turn.join();
    Optional<T> found = Optional.empty();
    try {
      found = read.get();
      return found;
    } finally {
      handOn();
      own.result.complete(found);
    }
  }

  private synchronized Next<T> join(Next<T> own) {
    if (open < MOST_OPEN) {
      open++;
      own.turn.complete(true);
      return own;
    }
    if (next == null) {
      next = own;
    }
    return next;
  }

  private synchronized void handOn() {
    if (next == null) {
      open--;
    } else {
      next.turn.complete(true);
      next = null;
    }
  }
}
