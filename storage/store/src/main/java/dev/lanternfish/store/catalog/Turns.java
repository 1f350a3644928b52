package dev.lanternfish.store.catalog;

import com.google.common.collect.Comparators;
import dev.lanternfish.store.Sleeper;
import java.time.Duration;

/**
 * Makes a process that commits without a break pause, for long enough that another can learn of its
 * last entry and win the next. Not thread-safe. See journal/feeding-a-table.md.
 */
final class Turns {
  private static final int ENTRIES_PER_TURN = 2;
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /** Where commits are quicker, even many lost races cost little. */
  private static final Duration SLOW_COMMIT = Duration.ofMillis(50);

  private final Sleeper sleeper;
  private int wonInARow;
  private long pauseEndNanos;

  Turns(Sleeper sleeper) {
    this.sleeper = sleeper;
  }

  void awaitTurn() {
    long left = pauseEndNanos - sleeper.nanoTime();
    if (left <= 0) {
      wonInARow = 0;
    } else if (wonInARow >= ENTRIES_PER_TURN) {
      sleeper.sleep(Duration.ofNanos(left));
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
