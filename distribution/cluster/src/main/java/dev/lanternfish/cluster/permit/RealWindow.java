package dev.lanternfish.cluster.permit;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

/**
 * How many permits may be in use near a gateway's real limit. A pace alone lets a stall bunch the
 * requests, and the leader takes two seconds to lower one that is too high.
 */
final class RealWindow {
  /** Permits stay in use a little longer than a second. */
  private static final double MOST_OF_PACE = 1.02;

  /** Refusals that have another cause must not drive the count down for ever. */
  private static final double LEAST_OF_FIRST = 0.85;

  private static final double BELOW_REFUSAL = 0.97;
  private static final long REMEMBERED = 2 * SECOND;

  private long first;
  private long lowest;
  private long until = NEVER;

  void refusedAt(long inUse, long now) {
    first = now < until ? first : inUse;
    lowest = now < until ? Math.min(lowest, inUse) : inUse;
    until = now + REMEMBERED;
  }

  long most(double pace, long now) {
    double most = MOST_OF_PACE * pace;
    if (now < until) {
      double least = LEAST_OF_FIRST * Math.min(pace, first);
      most = Math.clamp(BELOW_REFUSAL * lowest - 1, least, most);
    }
    return (long) Math.ceil(most);
  }
}
