package dev.lanternfish.exec.driver;

import java.time.Duration;

/**
 * How much processor time the background turns may take. That is all of it until the thread that
 * sends calls has to queue for a core. It is then cut until that stops, but never below a part, and
 * raised again by degrees. See journal/spare-cores.md. Not thread-safe.
 */
final class SpareCores {
  static final double LEAST_PART = 0.25;

  /** The part of the time for which the thread that sends calls may wait for a core. */
  static final double TOLERATED_WAIT = 0.12;

  private static final double CUT = 0.8;
  private static final double RAISE_PART = 0.05;

  /** Time that was left unused for longer than this is not made good. */
  private static final long CREDIT_NANOS = Duration.ofMillis(30).toNanos();

  private final int cores;
  private double spare;
  private long paidUntil;
  private long reviewedAt;
  private long waitedBefore;

  SpareCores(int cores, long now) {
    this.cores = cores;
    spare = cores;
    paidUntil = now;
    reviewedAt = now;
  }

  /**
   * @param waitedNanos how long that thread has waited for a core since it began
   */
  void review(long waitedNanos, long now) {
    boolean queues = waitedNanos - waitedBefore > TOLERATED_WAIT * (now - reviewedAt);
    double next = queues ? CUT * spare : spare + RAISE_PART * cores;
    spare = Math.clamp(next, LEAST_PART * cores, (double) cores);
    waitedBefore = waitedNanos;
    reviewedAt = now;
  }

  boolean isLeast() {
    return spare <= LEAST_PART * cores;
  }

  /** Zero or less if a turn may start. */
  long nanosUntilTurn(long now) {
    return spare < cores ? paidUntil - now : 0;
  }

  /** Counts processor time, or gives back what was counted in advance and not used. */
  void charge(long nanos, long now) {
    paidUntil =
        spare < cores ? Math.max(paidUntil, now - CREDIT_NANOS) + (long) (nanos / spare) : now;
  }
}
