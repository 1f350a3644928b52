package dev.lanternfish.store;

import java.time.Duration;
import java.util.function.Supplier;

/** How long a commit or a check of the store keeps trying: growing pauses up to a deadline. */
public final class RetryDeadline {
  public static final Duration LIMIT = Duration.ofSeconds(60);
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final Sleeper sleeper;
  private final Duration limit;
  private final long start;
  private long pauseMillis = 10;

  public RetryDeadline(Sleeper sleeper) {
    this(sleeper, LIMIT);
  }

  public RetryDeadline(Sleeper sleeper, Duration limit) {
    this.limit = limit;
    this.sleeper = sleeper;
    this.start = sleeper.nanoTime();
  }

  /** Repeats a request for as long as the store gives no clear answer. */
  public static <T> T untilAnswered(Supplier<T> request) {
    for (RetryDeadline patience = new RetryDeadline(Sleeper.SYSTEM); ; patience.pause()) {
      try {
        return request.get();
      } catch (StoreException e) {
        if (!e.isUnclear() || patience.isSpent()) {
          throw e;
        }
      }
    }
  }

  public boolean isSpent() {
    return sleeper.nanoTime() - start >= limit.toNanos();
  }

  public void pause() {
    sleeper.sleep(Duration.ofMillis(pauseMillis));
    pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
  }
}
