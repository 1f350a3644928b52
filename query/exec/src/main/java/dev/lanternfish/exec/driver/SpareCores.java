package dev.lanternfish.exec.driver;

import java.util.concurrent.TimeUnit;

/**
 * How much of the cores the large statements may use: what they can have without making threads
 * queue for a core, and never less than a part. Not thread-safe.
 */
final class SpareCores {
  private static final double LEAST_PART = Double.parseDouble(System.getenv().getOrDefault("X_FLOOR", "0.25"));

  /** Threads that wait for a core for more than this part of the time that they run are queueing. */
  private static final double TOLERATED_WAIT = 0.15;

  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double CUT = 0.8;
  private static final double RAISE_PART = 0.05;

  /** Time that was left unused for longer than this is not made good. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int cores;
  private double spare;
  private long paidUntil;
  private long reviewedAt;
  private long ranNanos;
  private long waitedNanos;

  SpareCores(int cores, long now) {
    this.cores = cores;
    spare = cores;
    paidUntil = now;
    reviewedAt = now;
  }

  /** How many turns may compute at once. */
  int turns() {
    return (int) Math.ceil(spare);
  }

  /** Zero or less if a turn may start. */
  long nanosUntilTurn(long now) {
    return paidUntil - now;
  }

  /** Counts a turn that has just ended, which ran and waited for a core for so long. */
  void charge(long ran, long waited, long now) {
    paidUntil = Math.max(paidUntil, now - CREDIT_NANOS) + (long) (ran / spare);
    ranNanos += ran;
    waitedNanos += waited;
    if (now - reviewedAt >= REVIEW_NANOS) {
      double next =
          waitedNanos > TOLERATED_WAIT * ranNanos ? CUT * spare : spare + RAISE_PART * cores;
      spare = Math.clamp(next, LEAST_PART * cores, (double) cores);
      reviewedAt = now;
      ranNanos = 0;
      waitedNanos = 0;
    }
  }
}
