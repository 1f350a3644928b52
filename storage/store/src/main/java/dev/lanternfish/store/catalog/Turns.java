package dev.lanternfish.store.catalog;

import com.google.common.collect.Comparators;
import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a process that commits without a break pause, for long enough that one which cannot commit
 * through it can learn of its last entry and win the next. Only one thread at a time may take
 * turns. See journal/feeding-a-table.md.
 */
final class Turns {
  private static final int ENTRIES_BESIDE_A_RIVAL = 2;

  /** A rival that is cut off cannot be heard, and shows itself by winning in such a pause. */
  private static final int ENTRIES_OTHERWISE = 32;

  private static final Duration RIVAL_MEMORY = Duration.ofSeconds(3);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /** Where commits are quicker, even many lost races cost little. */
  private static final Duration SLOW_COMMIT = Duration.ofMillis(50);

  private final Sleeper sleeper;
  private volatile Predicate<CatalogSnapshot> hasOtherWriters = _ -> false;
  private volatile @Nullable Long rivalSeenAt;
  private int wonInARow;
  private long pauseEndNanos;

  Turns(Sleeper sleeper) {
    this.sleeper = sleeper;
  }

  void takeIf(Predicate<CatalogSnapshot> hasOtherWriters) {
    this.hasOtherWriters = hasOtherWriters;
  }

  /** Says that another process has just written an entry of its own. */
  void noteRival() {
    rivalSeenAt = sleeper.nanoTime();
  }

  void awaitTurn(CatalogSnapshot known) {
    long now = sleeper.nanoTime();
    boolean hasRival = rivalSeenAt instanceof Long at && now - at < RIVAL_MEMORY.toNanos();
    if (pauseEndNanos - now <= 0) {
      wonInARow = 0;
    } else if (wonInARow >= (hasRival ? ENTRIES_BESIDE_A_RIVAL : ENTRIES_OTHERWISE)
        && hasOtherWriters.test(known)) {
      sleeper.sleep(Duration.ofNanos(pauseEndNanos - now));
      wonInARow = 0;
    }
  }

  /** Takes the time at which the winning try began. */
  void won(long startNanos) {
    long now = sleeper.nanoTime();
    Duration taken = Duration.ofNanos(now - startNanos);
    wonInARow = taken.compareTo(SLOW_COMMIT) < 0 ? 0 : wonInARow + 1;
    pauseEndNanos = now + Comparators.min(taken.multipliedBy(2), LONGEST_PAUSE).toNanos();
  }
}
