package dev.lanternfish.store.catalog;

import java.time.Duration;

/** How long a commit or a check of the store keeps trying: growing pauses up to a deadline. */
public final class Patience {
  static final Duration LIMIT = Duration.ofSeconds(60);
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final Sleeper sleeper;
  private final long start;
  private long pauseMillis = 10;

  public Patience(Sleeper sleeper) {
    this.sleeper = sleeper;
    this.start = sleeper.nanoTime();
  }

  public boolean isSpent() {
    return sleeper.nanoTime() - start >= LIMIT.toNanos();
  }

  public void pause() {
    sleeper.sleep(Duration.ofMillis(pauseMillis));
    pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
  }
}
