package dev.lanternfish.tables.iceberg;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.CancellationCheck;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Keeps listings of very many files to half of the cores. Each keeps a virtual thread busy for a
 * second or so, and those are never preempted. Hundreds at once would stop all else that a
 * coordinator does, and with that every job's calls. See journal/a-jobs-end.md.
 */
final class ListingTurns {
  /** Fewer are listed in some tens of milliseconds, and wait for no others. */
  static final int MANY_FILES = 10_000;

  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(500);

  private final Semaphore turns;

  ListingTurns(int cores) {
    turns = new Semaphore(Math.max(1, cores / 2), true);
  }

  /** Stops waiting if the thread's statement ends. */
  <T> T list(long files, Supplier<T> listing) {
    if (files < MANY_FILES) {
      return listing.get();
    }
    while (!Uninterruptibles.tryAcquireUninterruptibly(turns, BETWEEN_CHECKS)) {
      CancellationCheck.spend(0);
    }
    try {
      return listing.get();
    } finally {
      turns.release();
    }
  }
}
