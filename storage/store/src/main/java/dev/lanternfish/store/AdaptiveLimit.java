package dev.lanternfish.store;

/**
 * How many requests a node's large statements may have in flight. As in LEDBAT, it falls while the
 * store's delay is well above its recent best, and otherwise rises while it is used. Below one, it
 * is the part of the time for which one request is in flight. Not thread-safe.
 */
final class AdaptiveLimit {
  static final int MOST = 128;

  /** What all nodes together keep in flight, however slow the store is. */
  private static final double LEAST_IN_CLUSTER = 8;

  /** A request is late if it takes twice the best time and this much more. */
  private static final double SLACK_NANOS = 30e6;

  private static final double VERY_LATE = 3;

  /** The parts by which it changes in one round trip. */
  private static final double STEP = 0.25;

  private static final double VERY_LATE_STEP = 0.5;

  private static final double LONGEST_PAUSE_NANOS = 5e9;

  private double limit = LEAST_IN_CLUSTER;
  private double least = LEAST_IN_CLUSTER;

  void setNodes(int nodes) {
    double before = least;
    least = LEAST_IN_CLUSTER / Math.max(1, nodes);
    limit = Math.clamp(limit * least / before, least, MOST);
  }

  /** Takes in a request that has ended, and was one of so many in flight. */
  void observe(long tookNanos, double bestNanos, int inFlight) {
    double lateness = tookNanos / (2 * bestNanos + SLACK_NANOS);
    double perRoundTrip = Math.clamp(limit, 1, inFlight);
    if (lateness > 1) {
      limit -= limit * (lateness > VERY_LATE ? VERY_LATE_STEP : STEP) / perRoundTrip;
    } else if (limit < 2 * inFlight) {
      // A low limit rises by a greater part than a high one, so the nodes' limits draw together.
      limit += Math.sqrt(limit * Math.max(least, 0.5)) * STEP / perRoundTrip;
    }
    limit = Math.clamp(limit, least, MOST);
  }

  int slots() {
    return (int) Math.ceil(limit);
  }

  /** For how long a request's slot stays empty after it, so that the average in flight is right. */
  long pauseNanos(long tookNanos) {
    return limit >= 2 ? 0 : (long) Math.min(LONGEST_PAUSE_NANOS, tookNanos * (slots() / limit - 1));
  }
}
