package dev.lanternfish.store.catalog;

import java.time.Duration;

/** How long one commit keeps trying: growing pauses up to a deadline. */
final class Patience {
  static final Duration LIMIT = Duration.ofSeconds(60);
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final Sleeper sleeper;
  private final long start;
  private long pauseMillis = 10;

  Patience(Sleeper sleeper) {
    this.sleeper = sleeper;
    this.start = sleeper.nanoTime();
  }

  boolean isSpent() {
    return sleeper.nanoTime() - start >= LIMIT.toNanos();
  }

  void pause() {
    sleeper.sleep(Duration.ofMillis(pauseMillis));
    pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
  }
}
