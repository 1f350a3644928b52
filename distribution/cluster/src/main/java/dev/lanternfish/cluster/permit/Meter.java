package dev.lanternfish.cluster.permit;

import dev.lanternfish.cluster.protocol.QuotaLimit;
import java.util.ArrayDeque;
import java.util.Deque;

/** Counts one limit's permits as they are spent, begin to cool, and come back. */
final class Meter {
  /** Times are rounded up to this part of the window, which bounds the queue. */
  private static final int STEPS = 2000;

  /** Permits that come back together. */
  static final class Cooling {
    private final long until;
    private long amount;

    Cooling(long until) {
      this.until = until;
    }
  }

  private final long coolingNanos;
  private final long step;
  private final Deque<Cooling> cooling = new ArrayDeque<>();
  private long spent;
  private long settled;
  private long cooled;

  Meter(QuotaLimit limit) {
    coolingNanos = limit.cooling();
    step = Math.max(1, coolingNanos / STEPS);
  }

  void spend(long amount) {
    spent += amount;
  }

  /** Takes back permits that need no cooling. */
  void release(long amount) {
    cooled += amount;
  }

  Cooling startCooling(long amount, long now) {
    Cooling last = cooling.peekLast();
    if (last == null || last.until < now + coolingNanos) {
      last = new Cooling(now + coolingNanos + step);
      cooling.addLast(last);
    }
    last.amount += amount;
    return last;
  }

  /**
   * Gives permits that have begun to cool their final amount. Once they are back, their window has
   * passed, and the amount stays as it was.
   */
  void settle(Cooling part, long taken, long counted, long now) {
    long change = part.until > now ? counted - taken : 0;
    part.amount += change;
    spent += change;
    settled += taken + change;
  }

  long inUse(long now) {
    return spent - cooled(now);
  }

  /** When permits next come back, or {@code now} if that depends on news from the gateway. */
  long nextReturn(long now) {
    return cooling.isEmpty() ? now : cooling.getFirst().until;
  }

  long spent() {
    return spent;
  }

  long settled() {
    return settled;
  }

  long cooled(long now) {
    while (!cooling.isEmpty() && cooling.getFirst().until <= now) {
      cooled += cooling.removeFirst().amount;
    }
    return cooled;
  }
}
