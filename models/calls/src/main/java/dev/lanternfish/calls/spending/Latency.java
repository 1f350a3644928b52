package dev.lanternfish.calls.spending;

import java.util.Map;
import java.util.SortedMap;

/**
 * How long a call site's requests take, as a log-normal distribution.
 *
 * @param spread the standard deviation of the logarithm, judged by the ordinary requests alone
 */
record Latency(double medianMillis, double spread) {
  /** Latencies are counted in steps of this ratio, so that nodes can add their counts up. */
  private static final double LOG_STEP = Math.log(1.1);

  /** One deviation above the median. */
  private static final double UPPER_QUANTILE = 0.84;

  static int stepOf(long nanos) {
    return (int) (Math.log1p(nanos / 1e6) / LOG_STEP);
  }

  /** {@code counts} must not be empty. */
  static Latency of(SortedMap<Integer, Long> counts) {
    double median = quantile(counts, 0.5);
    return new Latency(Math.expm1(median), quantile(counts, UPPER_QUANTILE) - median);
  }

  /** The time that lies so many deviations above the median. */
  double millisAt(double deviations) {
    return medianMillis * Math.exp(deviations * spread);
  }

  private static double quantile(SortedMap<Integer, Long> counts, double share) {
    double left = share * counts.values().stream().mapToLong(Long::longValue).sum();
    for (Map.Entry<Integer, Long> step : counts.entrySet()) {
      if (left <= step.getValue()) {
        return (step.getKey() + left / step.getValue()) * LOG_STEP;
      }
      left -= step.getValue();
    }
    throw new AssertionError();
  }
}
