package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Notices a gateway that takes requests and answers none. It would otherwise go on taking its share
 * of the rows until the first of them timed out.
 */
final class Silence {
  private static final long SHORTEST = SECONDS.toNanos(3);
  private static final long SHORTEST_TOLD = SECONDS.toNanos(15);
  private static final int TIMES_USUAL = 3;

  /** Fewer may all be in the slow tail. */
  private static final int FEWEST_UNANSWERED = 8;

  private int open;
  private long unanswered;
  private long since;

  void sent(long now) {
    open++;
    if (unanswered++ == 0) {
      since = now;
    }
  }

  /** A slow answer to a request from before the silence says nothing about it. */
  void ended(long sentAt, boolean answered) {
    if (--open == 0 || (answered && sentAt >= since)) {
      unanswered = 0;
    }
  }

  boolean hasLasted(long usualNanos, long now) {
    return unanswered >= FEWEST_UNANSWERED
        && now - since > Math.max(SHORTEST, TIMES_USUAL * usualNanos);
  }

  boolean isWorthTelling(long usualNanos, long now) {
    return hasLasted(usualNanos, now) && now - since > SHORTEST_TOLD;
  }
}
