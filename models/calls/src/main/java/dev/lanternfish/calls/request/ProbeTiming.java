package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Chain;

/** Decides when a route sends a probe. */
final class ProbeTiming<R extends ProbeTiming.Route> {
  /** How long an open request may take to prove that the model works, at least. */
  private static final long PROOF_PATIENCE = SECONDS.toNanos(1);

  interface Route {
    boolean isInUse();

    boolean rowsWait();

    Chain<Call> nextQueue(long now);

    boolean couldRelieveAnother(long now);
  }

  private final R route;
  private final Siblings<R> siblings;
  private final Chain<CallGroup> open;
  private final Monitor monitor;
  private final FailureAttribution attribution;
  private final BilledFailures billedFailures;
  private final NameCheck names;
  private final RemoteModel.Habits habits;
  private final Standing standing;
  private int openProbes;
  private long lastProbeAt = Long.MIN_VALUE / 2;

  /**
   * @param open a live view of the route's requests, the latest last
   */
  ProbeTiming(
      R route,
      Siblings<R> siblings,
      Chain<CallGroup> open,
      Monitor monitor,
      FailureAttribution attribution,
      BilledFailures billedFailures,
      NameCheck names,
      RemoteModel.Habits habits,
      Standing standing) {
    this.route = route;
    this.siblings = siblings;
    this.open = open;
    this.monitor = monitor;
    this.attribution = attribution;
    this.billedFailures = billedFailures;
    this.names = names;
    this.habits = habits;
    this.standing = standing;
  }

  void sent(CallGroup group, long now) {
    if (group.isProbe()) {
      openProbes++;
      lastProbeAt = now;
    }
  }

  void ended(CallGroup group) {
    openProbes -= group.isProbe() ? 1 : 0;
  }

  boolean isDue(long now) {
    return isDueForErrors(now) || isDueForBilledFailures(now) || isDueForName(now);
  }

  private boolean isDueForName(long now) {
    int wanted = names.probesWanted();
    return wanted > 0
        && route.isInUse()
        && (openProbes < wanted || now - lastProbeAt > proofPatience())
        && monitor.breaker.mayProbe(now);
  }

  private boolean isDueForBilledFailures(long now) {
    return route.isInUse()
        && (billedFailures.needsProbe()
            || (!billedFailures.failsProbes() && siblings.doubtsProbes()))
        && now - lastProbeAt > proofPatience()
        && monitor.breaker.mayProbe(now);
  }

  private long proofPatience() {
    return Math.max(PROOF_PATIENCE, 2 * habits.usualNanos()) << Math.min(openProbes, 5);
  }

  /** A probe goes when no row can show that the model works, and none that is open soon will. */
  private boolean isDueForErrors(long now) {
    Evidence.Suspect suspect = attribution.awaitingProof();
    boolean proof =
        attribution.needsControl(now) && (route.nextQueue(now).isEmpty() || monitor.isTooHeavy());
    boolean forOwnRows =
        route.isInUse()
            && (proof
                || standing.awaitsValue()
                || (route.rowsWait() && (monitor.breaker.isOpen() || monitor.isThrottled(now))));
    if (!(forOwnRows || route.couldRelieveAnother(now)) || !monitor.breaker.mayProbe(now)) {
      return false;
    }
    long since = suspect == null ? Long.MIN_VALUE : suspect.failedAt() + Evidence.PERIOD;
    if (open.isEmpty() || now < since) {
      return now >= since;
    }
    CallGroup last = open.getLast();
    boolean mayProve = last.sentAt >= since && (last.isProbe() || proof);
    return !mayProve || now - last.sentAt > proofPatience();
  }
}
