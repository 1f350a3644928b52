package dev.lanternfish.cluster.permit;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;

/**
 * The round trip that a permit is credited with: what the administrator vouches for, unless a proof
 * of delivery has come sooner since. Nothing until several have been timed one after another: a cut
 * or a pause lengthens all the trips that are under way together.
 */
final class RoundTrips {
  private static final int LEAST_TIMED = 16;

  private long vouched;
  private long shortest;
  private int timed;
  private long lastTimedAt = NEVER;

  void vouchFor(long nanos) {
    if (nanos != vouched) {
      vouched = nanos;
      shortest = nanos;
      timed = 0;
    }
  }

  long creditAfter(long sentAt, long now) {
    shortest = Math.min(shortest, now - sentAt);
    if (timed < LEAST_TIMED && sentAt >= lastTimedAt) {
      timed++;
      lastTimedAt = now;
    }
    return timed < LEAST_TIMED ? 0 : shortest;
  }
}
