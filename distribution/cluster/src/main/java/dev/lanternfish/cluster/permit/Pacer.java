package dev.lanternfish.cluster.permit;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

/**
 * Spreads sends evenly. A request may go when the ones before it have been paid for in time, so one
 * of any weight gets its turn. A sender that was held up may make good a bounded stretch at once,
 * and more by degrees. Only the windows bound the requests, so no pace can pass the quota.
 */
final class Pacer {
  static final long MOST_MISSED = SECOND / 2;

  /**
   * Missed turns shorten each later one by this part. All at once, they would be a burst that comes
   * back in every window. See journal/quota-scheme.md.
   */
  private static final long MADE_GOOD_ONE_IN = 6;

  private long missed;
  private double nanosPerUnit;
  private long readyAt = NEVER;

  /** What is still owed is paid at the new rate. A rate of zero changes nothing. */
  void setRate(double unitsPerSecond, long now) {
    if (unitsPerSecond <= 0) {
      return;
    }
    double next = SECOND / unitsPerSecond;
    if (readyAt > now && next < nanosPerUnit) {
      readyAt = now + (long) ((readyAt - now) * (next / nanosPerUnit));
    }
    nanosPerUnit = next;
  }

  /** The time that pays for so many units. */
  long nanosOf(long units) {
    return (long) (units * nanosPerUnit);
  }

  long readyAt() {
    return readyAt;
  }

  /** A heavy request may have waited long for room in the window, which counts toward its cost. */
  void spend(long units, long catchUpNanos, long now) {
    long cost = (long) (units * nanosPerUnit);
    long credit = catchUpNanos + (long) (Math.max(0, units - 1) * nanosPerUnit);
    long madeGood = Math.min(missed, cost / MADE_GOOD_ONE_IN);
    missed = now - readyAt > MOST_MISSED + credit ? 0 : missed - madeGood;
    readyAt = Math.max(readyAt, now - credit) + cost - madeGood;
  }

  /** For a sender that has had requests waiting: it gets the turns that it came too late for. */
  void keepMissedTurns(long catchUpNanos, long now) {
    long lateBy = now - catchUpNanos - readyAt;
    if (lateBy > 0 && lateBy <= MOST_MISSED) {
      missed = Math.min(MOST_MISSED, missed + lateBy);
    }
  }

  /** Charges for more units than were spent, or for fewer. */
  void correct(long units) {
    readyAt += (long) (units * nanosPerUnit);
  }

  /** Lets the next turns pass unused, for a second at most. */
  void skip(int turns, long now) {
    readyAt = Math.max(readyAt, now + Math.min(SECOND, (long) (turns * nanosPerUnit)));
  }
}
