package dev.lanternfish.core.statement;

/**
 * How much of a resource one user's statements may take ahead of the fair shares, so that small
 * ones are quick. It is a token bucket. A statement that has itself used a whole one is large.
 */
public final class HeadStart {
  public static final long CALLS = 4000;
  public static final double PROCESSOR_SECONDS = 3;

  /** An empty bucket fills in this time, which makes 10 calls a second. */
  private static final double REFILL_NANOS = 400e9;

  private double left = 1;
  private long refilledNanos;

  HeadStart(long nanos) {
    refilledNanos = nanos;
  }

  /** The part of a whole one that is left. It is negative while overdrawn. */
  double left(long nanos) {
    left = Math.min(1, left + (nanos - refilledNanos) / REFILL_NANOS);
    refilledNanos = nanos;
    return left;
  }

  void take(double part) {
    left -= part;
  }
}
