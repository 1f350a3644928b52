package dev.lanternfish.calls.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.spending.QuotaUse;

/**
 * Measures a sender's use of its quota by time, which serves for every kind of limit: the quota is
 * in full use for as long as the sender waits for its next permit. A sender that catches up does
 * not wait, so the use is at least what its requests have taken.
 */
final class PermitWaits {
  /** The parts are averages over about this long. */
  private static final double MEMORY_NANOS = 1e9;

  /** A sender that is no later than this still gets the permits that it waited for. */
  private static final long HARMLESS_DELAY = MILLISECONDS.toNanos(40);

  private QuotaUse mean = QuotaUse.NONE;
  private double taken;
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

  /** A request has taken so many seconds of the sender's part of the quota. */
  void sent(double seconds) {
    taken += seconds * 1e9 / MEMORY_NANOS;
  }

  void resumed(long now) {
    mean = byTime(now);
    taken *= kept(now);
    countedUntil = now;
    waiting = false;
  }

  QuotaUse lately(long now) {
    QuotaUse timed = byTime(now);
    double used = Math.min(1, Math.max(timed.used(), taken * kept(now)));
    return new QuotaUse(used, Math.min(timed.missed(), 1 - used));
  }

  private double kept(long now) {
    return Math.exp(-(now - countedUntil) / MEMORY_NANOS);
  }

  private QuotaUse byTime(long now) {
    long passed = now - countedUntil;
    if (passed <= 0) {
      return mean;
    }
    double kept = kept(now);
    double waited = waiting ? 1 - kept : 0;
    double late = (double) Math.clamp(now - dueAt - HARMLESS_DELAY, 0, passed) / passed;
    return new QuotaUse(
        kept * mean.used() + waited * (1 - late), kept * mean.missed() + waited * late);
  }
}
