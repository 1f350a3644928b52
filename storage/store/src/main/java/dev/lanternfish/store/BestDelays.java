package dev.lanternfish.store;

import java.time.Duration;
import java.util.Arrays;

/** The least time that requests of each size have lately taken. Not thread-safe. */
final class BestDelays {
  /** A delay is remembered for one to two periods, so a store may become slower for good. */
  private static final long PERIOD_NANOS = Duration.ofMinutes(2).toNanos();

  /** Below this, size makes no difference. */
  private static final double LEAST_BYTES = 64 << 10;

  /** 40 MB/s, which is slow for one connection to an idle store. */
  private static final double NANOS_PER_BYTE = 25;

  private static final double CLASS_RATIO = Math.sqrt(2);
  private static final int CLASSES = 24;

  private double[] current = unknown();
  private double[] previous = unknown();
  private long periodStartNanos;

  BestDelays(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Notes a request, and returns what one of its size would take on an idle store. */
  double note(long bytes, long tookNanos, long nowNanos) {
    if (nowNanos - periodStartNanos > PERIOD_NANOS) {
      previous = current;
      current = unknown();
      periodStartNanos = nowNanos;
    }
    double steps = Math.log(Math.max(1, bytes / LEAST_BYTES)) / Math.log(CLASS_RATIO);
    int own = Math.min(CLASSES - 1, (int) steps);
    current[own] = Math.min(current[own], (double) tookNanos);
    // A size may have been seen only under load. It needs no longer than a larger one does, nor
    // longer than a smaller one and the transfer of the rest.
    double best = Double.POSITIVE_INFINITY;
    double otherBytes = LEAST_BYTES * CLASS_RATIO;
    for (int other = 0; other < CLASSES; other++) {
      double transfer = Math.max(0, bytes - otherBytes) * NANOS_PER_BYTE;
      best = Math.min(best, Math.min(current[other], previous[other]) + transfer);
      otherBytes *= CLASS_RATIO;
    }
    return best;
  }

  private static double[] unknown() {
    double[] delays = new double[CLASSES];
    Arrays.fill(delays, Double.POSITIVE_INFINITY);
    return delays;
  }
}
