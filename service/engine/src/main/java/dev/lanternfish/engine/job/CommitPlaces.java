package dev.lanternfish.engine.job;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * Lets only a few of a coordinator's jobs that use the same tables commit at once. Each commit
 * makes the others merge theirs again, so hundreds at once would hardly advance.
 */
final class CommitPlaces {
  private static final int AT_ONCE = 4;
  private static final Duration CANCEL_POLL = Duration.ofMillis(200);

  private record Rivals(Peer coordinator, Set<String> tables) {}

  private static final LoadingCache<Rivals, Semaphore> PLACES =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(AT_ONCE)));

  private CommitPlaces() {}

  static void inTurn(Peer self, SqlTransaction work, TrackedStatement tracked, Runnable commit) {
    Semaphore places = PLACES.getUnchecked(new Rivals(self, Set.copyOf(work.keysOfUsedTables())));
    while (!Uninterruptibles.tryAcquireUninterruptibly(places, CANCEL_POLL)) {
      tracked.checkNotCancelled();
    }
    try {
      commit.run();
    } finally {
      places.release();
    }
  }
}
