package dev.lanternfish.engine.session;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares a coordinator's cores among users. Sessions are virtual threads, which run in the order in
 * which they wake, so one user's 300 statements would all be planned before anybody else's. Here
 * they wait in a line of that user's own, and rejoin the run queue only a few at a time.
 *
 * <p>A statement holds nothing once its turn has come, so one that waits for the store or a worker
 * delays no other. See journal/coordinator-cost.md. Thread-safe.
 */
final class UserTurns {
  /** Unlike a yield, a pause lets a carrier look beyond its own queue, at what the network woke. */
  private static final long PAUSE_NANOS = 50_000;

  private final LoadingCache<String, Line> lines =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Line()));

  /** It lasts for as long as any of the user's sessions keeps it. */
  Line of(String user) {
    return lines.getUnchecked(user);
  }

  static final class Line {
    private final Semaphore places =
        new Semaphore(Runtime.getRuntime().availableProcessors(), true);
    private final AtomicLong lastThread = new AtomicLong();

    /** Call it before a stretch of computing. A user's only busy session never waits. */
    void awaitTurn() {
      long thread = Thread.currentThread().threadId();
      if (lastThread.getAndSet(thread) == thread && !places.hasQueuedThreads()) {
        return;
      }
      places.acquireUninterruptibly();
      try {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(PAUSE_NANOS));
      } finally {
        places.release();
      }
    }
  }
}
