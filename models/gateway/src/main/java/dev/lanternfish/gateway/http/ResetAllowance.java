package dev.lanternfish.gateway.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The RST_STREAM frames that one connection may send without being taken for an attack. Netty
 * allows 200 in 30 s. Jetty allows 128 frames a second, of which PINGs take up to 110.
 *
 * <p>Jetty also counts a reset of its own for each of ours, when its handler ends. Those can all
 * come in one second, so there the total must fit in what a second has left.
 */
final class ResetAllowance {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long LONG_WINDOW = 31 * SECOND;
  private static final int IN_LONG_WINDOW = 180;
  private static final int EACH_SECOND_BESIDE_PINGS = 12;
  private static final int EACH_SECOND_ALONE = 50;
  private static final int ECHOED_BESIDE_PINGS = 8;
  private static final int ECHOED_ALONE = 70;

  /** Some are sent within two seconds, and the rest are a reason to replace the connection. */
  private static final int TOLERABLE_BACKLOG = 2 * EACH_SECOND_BESIDE_PINGS;

  private final Habits habits;
  private final Deque<Long> lastSecond = new ArrayDeque<>();
  private final Deque<Long> longWindow = new ArrayDeque<>();

  ResetAllowance(Habits habits) {
    this.habits = habits;
  }

  /**
   * @param alone whether the connection has sent no PING for a second, and will send none again
   */
  boolean tryTake(long now, boolean alone) {
    expire(lastSecond, now - SECOND);
    expire(longWindow, now - LONG_WINDOW);
    if (longWindow.size() >= inLongWindow(alone)
        || lastSecond.size() >= (alone ? EACH_SECOND_ALONE : EACH_SECOND_BESIDE_PINGS)) {
      return false;
    }
    lastSecond.add(now);
    longWindow.add(now);
    return true;
  }

  boolean isOverwhelmedBy(int backlog) {
    return backlog
        > Math.min(TOLERABLE_BACKLOG, Math.max(0, inLongWindow(false) - longWindow.size()));
  }

  private int inLongWindow(boolean alone) {
    if (!habits.echoesResets()) {
      return IN_LONG_WINDOW;
    }
    return alone ? ECHOED_ALONE : ECHOED_BESIDE_PINGS;
  }

  private static void expire(Deque<Long> times, long before) {
    while (!times.isEmpty() && times.getFirst() - before < 0) {
      times.removeFirst();
    }
  }
}
