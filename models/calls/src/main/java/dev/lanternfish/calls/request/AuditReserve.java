package dev.lanternfish.calls.request;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Holds a site's latest packed answers back while any of its audits is open. An audit that finds an
 * odd answer needs more rows to settle the doubt, and the statement may have no others left.
 */
final class AuditReserve {
  /** Enough to reject packs that change a tenth of the answers. */
  private static final int MOST_HELD = 256;

  private record Held(Call call, SpotCheck audit, Runnable accept) {}

  private final Calls calls;
  private final Stragglers stragglers;
  private final double tolerance;
  private final Set<Call> audited = new HashSet<>();
  private final SequencedMap<Call, Held> held = new LinkedHashMap<>();

  AuditReserve(Calls calls, Stragglers stragglers, double tolerance) {
    this.stragglers = stragglers;
    this.calls = calls;
    this.tolerance = tolerance;
  }

  /** The call is asked about alone from now on. */
  void begin(Call call, SpotCheck audit) {
    call.groupLimit = 1;
    if (call.spotCheck == null && call.state == Call.State.SENT) {
      call.spotCheck = audit;
      audited.add(call);
    }
  }

  /**
   * @param audit for the case that the row is needed
   * @param accept gives the call its packed answer
   */
  void offer(Call call, SpotCheck audit, Runnable accept) {
    if (audited.isEmpty() || audited.contains(call) || call.state != Call.State.SENT) {
      accept.run();
      return;
    }
    stragglers.due.remove(call);
    calls.move(call, Call.State.FAILED);
    held.put(call, new Held(call, audit, accept));
    if (held.size() > MOST_HELD) {
      releaseOldest();
    }
  }

  void forget(Call call) {
    if (!audited.isEmpty() || !held.isEmpty()) {
      audited.remove(call);
      held.remove(call);
    }
  }

  /** Queues the rows that a doubt needs, and lets the others go once no audit is open. */
  void review() {
    for (Held each : List.copyOf(held.values())) {
      PackCheck check = each.audit().check;
      if (check.takeAudit() || !check.isTrusted(tolerance)) {
        askAgain(each.call(), each.audit());
      }
    }
    audited.removeIf(call -> !goesOnByItself(call));
    while (audited.isEmpty() && !held.isEmpty()) {
      releaseOldest();
    }
  }

  /** One that awaits another site's reply may be in that site's reserve, which may await ours. */
  private static boolean goesOnByItself(Call call) {
    return call.ownRequests > 0
        || call.state == Call.State.QUEUED
        || call.state == Call.State.RESTING;
  }

  /** The statement has ended. What it paid for is stored, unless it is in doubt. */
  void close() {
    held.values().removeIf(each -> !each.audit().check.isTrusted(tolerance));
    while (!held.isEmpty()) {
      releaseOldest();
    }
  }

  private void releaseOldest() {
    held.pollFirstEntry().getValue().accept().run();
  }

  private void askAgain(Call call, SpotCheck audit) {
    held.remove(call);
    if (!call.isWanted()) {
      call.abandoned();
      return;
    }
    calls.move(call, Call.State.SENT);
    if (!audit.check.isRejected()) {
      begin(call, audit);
    }
    calls.retry(call);
  }
}
