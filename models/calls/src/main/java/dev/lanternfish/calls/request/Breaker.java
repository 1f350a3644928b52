package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Notices when all of a site's requests fail. No rows are sent then, only a probe now and again,
 * until one is answered. A gateway that has often recovered is given longer.
 */
final class Breaker {
  private static final int FEWEST_FAILURES = 8;
  private static final int MOST_FAILURES = 1000;

  /** A run this many times the usual length comes by chance once in a million. */
  private static final double TIMES_USUAL_RUN = 14;

  private static final int LONGEST_USUAL_RUN = 100;
  private static final double NEWEST = 1.0 / 20;

  /** Failures come back first, so most of what was sent meanwhile must have failed too. */
  private static final double FAILED_SHARE = 0.75;

  private static final int PROBES_BEFORE_TROUBLE = 2;
  private static final int QUICK_PROBES = 10;

  /** A refusal fails the statement in the end, so its evidence is gathered quickly. */
  private static final int QUICK_REFUSED_PROBES = 100;

  private static final long PROBE_INTERVAL = SECONDS.toNanos(1);

  private long sent;
  private long lastReplied;
  private long firstFailed;
  private long failingSince;
  private long failures;
  private long throttled;
  private double usualRun;
  private boolean open;
  private int failedProbes;
  private int refusedProbes;
  private String cause = "";
  private long nextProbeAt;

  /** Numbers a request. */
  long send() {
    return ++sent;
  }

  /** A slow answer to a request from before the failures says nothing about them. */
  void replied(long number) {
    lastReplied = Math.max(lastReplied, number);
    if (failures == 0 || number > firstFailed) {
      usualRun += (Math.min(failures, LONGEST_USUAL_RUN) - usualRun) * NEWEST;
      failures = 0;
      open = false;
      failedProbes = 0;
      refusedProbes = 0;
      nextProbeAt = 0;
    }
  }

  void throttled() {
    throttled++;
  }

  /**
   * @param timedOut if so, younger requests have had no time to fail, and do not speak against it
   */
  void failed(long number, long sentAt, boolean timedOut) {
    if (number < lastReplied) {
      return;
    }
    if (failures++ == 0) {
      firstFailed = number;
      failingSince = sentAt;
      throttled = 0;
    }
    long judged = (timedOut ? number : sent) - firstFailed + 1 - throttled;
    open |= failures >= failuresToOpen() && failures >= FAILED_SHARE * judged;
  }

  /** After {@link #failed}. */
  void probeFailed(String cause, boolean refused, long now) {
    if (failures > 0) {
      this.cause = cause;
      failedProbes++;
      refusedProbes = refused ? refusedProbes + 1 : 0;
      boolean quick =
          refused ? refusedProbes() < QUICK_REFUSED_PROBES : failedProbes < QUICK_PROBES;
      delayProbe(now + (quick ? Evidence.PERIOD : PROBE_INTERVAL));
    }
  }

  void delayProbe(long until) {
    nextProbeAt = Math.max(nextProbeAt, until);
  }

  boolean isOpen() {
    return open;
  }

  boolean mayProbe(long now) {
    return now >= nextProbeAt;
  }

  /** Why the last probes failed, unless something has been answered since. */
  @Nullable String cause() {
    return failedProbes >= PROBES_BEFORE_TROUBLE ? cause : null;
  }

  /** In a row. They count for less on a gateway that often fails. */
  long refusedProbes() {
    return Math.ceilDiv((long) refusedProbes * FEWEST_FAILURES, failuresToOpen());
  }

  long failingSince() {
    return failingSince;
  }

  private long failuresToOpen() {
    return Math.min(MOST_FAILURES, FEWEST_FAILURES + (long) (TIMES_USUAL_RUN * usualRun));
  }
}
