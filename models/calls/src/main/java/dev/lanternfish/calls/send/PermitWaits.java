package dev.lanternfish.calls.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.spending.QuotaUse;

/**
 * Measures a sender's use of its quota by time, which serves for every kind of limit: the quota is
 * in full use for as long as the sender waits for its next permit.
 */
final class PermitWaits {
  /** The parts are averages over about this long. */
  private static final double MEMORY_NANOS = 1e9;

  /** A sender that is no later than this still gets the permits that it waited for. */
  private static final long HARMLESS_DELAY = MILLISECONDS.toNanos(40);

  private QuotaUse mean = QuotaUse.NONE;
  private long countedUntil;
  private boolean waiting;
  private long dueAt;

  PermitWaits(long now) {
    countedUntil = now;
  }

  /** The sender was refused a permit, and means to ask again at that time. */
  void forPermit(long dueAt) {
    waiting = true;
    this.dueAt = dueAt;
  }

  void resumed(long now) {
    mean = lately(now);
    countedUntil = now;
    waiting = false;
  }

  QuotaUse lately(long now) {
    long passed = now - countedUntil;
    if (passed <= 0) {
      return mean;
    }
    double kept = Math.exp(-passed / MEMORY_NANOS);
    double waited = waiting ? 1 - kept : 0;
    double late = (double) Math.clamp(now - dueAt - HARMLESS_DELAY, 0, passed) / passed;
    return new QuotaUse(
        kept * mean.used() + waited * (1 - late), kept * mean.missed() + waited * late);
  }
}
