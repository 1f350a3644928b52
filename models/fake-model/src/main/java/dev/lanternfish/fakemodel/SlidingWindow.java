package dev.lanternfish.fakemodel;

import java.time.Duration;
import java.util.Arrays;

/**
 * Sums weights over a sliding window, to a 100,000th of its length. Stamps may come out of order by
 * up to five windows, since a request is stamped with when it reached the host. Not thread-safe.
 */
final class SlidingWindow {
  private static final int WINDOW_TICKS = 100_000;
  private static final int LATE_TICKS = 5 * WINDOW_TICKS;
  private static final int RING_TICKS = 1 << 20;
  private static final int GROUP_TICKS = 1 << 8;

  private final long tickNanos;
  private final int[] ticks = new int[RING_TICKS];
  private final long[] groups = new long[RING_TICKS / GROUP_TICKS];

  /** Ticks up to this one can no longer change, and have been counted in {@link #settledMost}. */
  private long settled = RING_TICKS - LATE_TICKS;

  private long settledSum;
  private long settledMost;

  SlidingWindow(Duration length) {
    tickNanos = length.toNanos() / WINDOW_TICKS;
  }

  void add(long nanos, int weight) {
    int slot = slot(tick(nanos));
    ticks[slot] += weight;
    groups[slot / GROUP_TICKS] += weight;
  }

  /** The sum over the window that ends at the given time. */
  long sum(long nanos) {
    long last = tick(nanos);
    long sum = 0;
    for (long tick = last - WINDOW_TICKS + 1; tick <= last; ) {
      if (tick % GROUP_TICKS == 0 && tick + GROUP_TICKS <= last) {
        sum += groups[slot(tick) / GROUP_TICKS];
        tick += GROUP_TICKS;
      } else {
        sum += ticks[slot(tick++)];
      }
    }
    return sum;
  }

  /** The greatest sum over any window so far. */
  long most() {
    long sum = settledSum;
    long most = settledMost;
    for (long tick = settled + 1; tick <= settled + LATE_TICKS; tick++) {
      sum += ticks[slot(tick)] - ticks[slot(tick - WINDOW_TICKS)];
      most = Math.max(most, sum);
    }
    return most;
  }

  private long tick(long nanos) {
    long tick = RING_TICKS + nanos / tickNanos;
    settleUpTo(tick - LATE_TICKS);
    return Math.max(tick, settled + 1);
  }

  private void settleUpTo(long tick) {
    if (tick - settled > RING_TICKS) {
      settledMost = most();
      settledSum = 0;
      settled = tick;
      Arrays.fill(ticks, 0);
      Arrays.fill(groups, 0);
    }
    while (settled < tick) {
      int leaving = slot(++settled - WINDOW_TICKS);
      settledSum += ticks[slot(settled)] - ticks[leaving];
      settledMost = Math.max(settledMost, settledSum);
      groups[leaving / GROUP_TICKS] -= ticks[leaving];
      ticks[leaving] = 0;
    }
  }

  private static int slot(long tick) {
    return (int) (tick & (RING_TICKS - 1));
  }
}
