package dev.lanternfish.cluster.permit;

/**
 * The round trip that a permit is credited with: what the administrator vouches for, unless a proof
 * of delivery has come sooner since. Nothing until several have been timed.
 */
final class RoundTrips {
  private static final int LEAST_TIMED = 16;

  private long vouched;
  private long shortest;
  private int timed;

  void vouchFor(long nanos) {
    if (nanos != vouched) {
      vouched = nanos;
      shortest = nanos;
      timed = 0;
    }
  }

  long creditAfter(long measured) {
    shortest = Math.min(shortest, measured);
    timed = Math.min(LEAST_TIMED, timed + 1);
    return timed < LEAST_TIMED ? 0 : shortest;
  }
}
