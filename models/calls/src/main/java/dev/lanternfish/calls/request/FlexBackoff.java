package dev.lanternfish.calls.request;

import dev.lanternfish.gateway.provider.Outcome;
import java.util.concurrent.TimeUnit;

/**
 * While the flex tier turns everything away, lets single requests try it, ever less often. If it
 * only fails what the standard tier answers, it is given up for a while.
 */
final class FlexBackoff {
  static final int TRIES_OF_A_CALL = 3;

  private static final long GIVEN_UP_FOR = TimeUnit.MINUTES.toNanos(1);
  private static final int REFUSALS_IN_A_ROW = 16;
  private static final long FIRST_PAUSE = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long LONGEST_PAUSE = TimeUnit.SECONDS.toNanos(30);

  private long refusals;
  private long pause = FIRST_PAUSE;
  private long nextTryAt;
  private int betterAtStandard;
  private long givenUpUntil = Long.MIN_VALUE;

  boolean isBackingOff() {
    return refusals >= REFUSALS_IN_A_ROW;
  }

  boolean holds(long now) {
    return isBackingOff() && now < nextTryAt;
  }

  void sent(long now) {
    nextTryAt = now + pause;
    pause = refusals < REFUSALS_IN_A_ROW ? FIRST_PAUSE : Math.min(2 * pause, LONGEST_PAUSE);
  }

  void replied(Outcome outcome) {
    refusals = outcome instanceof Outcome.Throttled ? refusals + 1 : 0;
    betterAtStandard = outcome instanceof Outcome.Answered ? 0 : betterAtStandard;
  }

  void standardDidBetter(long now) {
    if (++betterAtStandard >= REFUSALS_IN_A_ROW) {
      givenUpUntil = now + GIVEN_UP_FOR;
    }
  }

  boolean isGivenUp(long now) {
    return now < givenUpUntil;
  }
}
