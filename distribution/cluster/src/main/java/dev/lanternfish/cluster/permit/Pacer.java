package dev.lanternfish.cluster.permit;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

/**
 * Spreads sends evenly. A request may go when the ones before it have been paid for in time, so one
 * of any weight gets its turn. A sender that was held up may make good a bounded stretch at once.
 */
final class Pacer {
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

  long readyAt() {
    return readyAt;
  }

  /** A heavy request may have waited long for room in the window, which counts toward its cost. */
  void spend(long units, long catchUpNanos, long now) {
    long cost = (long) (units * nanosPerUnit);
    long credit = catchUpNanos + (long) (Math.max(0, units - 1) * nanosPerUnit);
    readyAt = Math.max(readyAt, now - credit) + cost;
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
