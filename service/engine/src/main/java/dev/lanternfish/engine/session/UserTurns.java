package dev.lanternfish.engine.session;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.Carriers;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares a coordinator's cores among users. Sessions are virtual threads, which run in the order in
 * which they wake, so one user's 300 statements would all be planned before anybody else's. Here
 * they wait in a line of that user's own, and rejoin the run queue only a few at a time.
 *
 * <p>While the run queue is long, all users' lines lead into one more. That keeps the queue short
 * for the catalog, the leader and the statements that have begun, each of which passes through it
 * many times. See journal/storms.md.
 *
 * <p>A statement holds nothing once its turn has come, so one that waits for the store or a worker
 * delays no other. See journal/coordinator-cost.md. Thread-safe.
 */
final class UserTurns {
  /** Unlike a yield, a pause lets a carrier look beyond its own queue, at what the network woke. */
  private static final long PAUSE_NANOS = 50_000;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final Semaphore sharedPlaces = new Semaphore(2 * CORES, true);
  private final Semaphore loginPlaces = new Semaphore(2 * CORES, true);
  private final LoadingCache<String, Line> lines =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Line()));

  /** It lasts for as long as any of the user's sessions keeps it. */
  Line of(String user) {
    return lines.getUnchecked(user);
  }

  /** Logins have a line apart, so that neither they nor statements can shut the others out. */
  void awaitLoginTurn() {
    if (isInUse(loginPlaces)) {
      inTurn(loginPlaces, UserTurns::pause);
    }
  }

  private static boolean isInUse(Semaphore places) {
    return places.hasQueuedThreads() || Carriers.areCrowded();
  }

  private static void inTurn(Semaphore places, Runnable wait) {
    places.acquireUninterruptibly();
    try {
      wait.run();
    } finally {
      places.release();
    }
  }

  private static void pause() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(PAUSE_NANOS));
  }

  final class Line {
    private final Semaphore places = new Semaphore(CORES, true);
    private final AtomicLong lastThread = new AtomicLong();

    /** Call it before a stretch of computing. */
    void awaitTurn() {
      long thread = Thread.currentThread().threadId();
      boolean alone = lastThread.getAndSet(thread) == thread && !places.hasQueuedThreads();
      if (!alone || isInUse(sharedPlaces)) {
        inTurn(places, () -> inTurn(sharedPlaces, UserTurns::pause));
      }
    }
  }
}
