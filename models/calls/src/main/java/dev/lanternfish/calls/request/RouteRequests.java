package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;

/** Tells the parts of a {@link RouteQueue} of each request that leaves, and of how it ends. */
final class RouteRequests implements CallGroup.Listener {
  private final RouteQueue route;
  private final SharedSite site;
  private final RemoteModel remote;

  RouteRequests(RouteQueue route, SharedSite site, RemoteModel remote) {
    this.route = route;
    this.site = site;
    this.remote = remote;
  }

  @Override
  public boolean isShutOut(long now) {
    return route.isShutOut(now);
  }

  @Override
  public CacheKeys.Key cacheKey(Prompt prompt) {
    return remote.cacheKeys(prompt.question(), site.loop().random()).take(site.loop().nanos());
  }

  @Override
  public void sent(CallGroup group, long now) {
    // A flex request that takes minutes is no sign of a silent gateway.
    Silence silence = group.flex ? new Silence() : remote.silence;
    group.leaves(
        route.monitor.breaker.send(),
        route.evidence.periodOf(now),
        site.standing().run.periodOf(now),
        silence);
    route.open.add(group);
    route.rows.sent(group, now);
    route.sent(now);
    if (group.flex) {
      route.flexBackoff.sent(now);
    } else {
      remote.refusals.sent();
    }
    silence.sent(now);
    route.attribution.sent(group, now);
    route.probeTiming.sent(group, now);
    route.names.sent(group);
    route.cuts.sent(group);
    route.sight.sent(group, now);
    route.fused.sent(group, now);
    for (Call call : group.calls) {
      site.stragglers().endReplacement(call);
      site.attachments().release(call);
      if (call.state == Call.State.SENT) {
        call.hedges++;
        site.stragglers().due.remove(call);
      } else {
        route.adopt(call);
        route.calls.move(call, Call.State.SENT);
      }
      site.noteAsked(call, now);
    }
  }

  @Override
  public boolean holdsBack(CallGroup group, Outcome outcome, long now) {
    boolean held =
        route.names.holdsBack(group, outcome, now) || route.cuts.holdsBack(group, outcome, now);
    if (held) {
      route.wake();
    }
    return held;
  }

  @Override
  public void ended(CallGroup group, Outcome unscreened, long now) {
    Outcome outcome = route.cuts.screen(group, route.names.screen(group, unscreened));
    boolean answered = outcome instanceof Outcome.Answered;
    if (answered && group.prompt().thinksUnasked()) {
      site.tally().thinksUnasked();
    }
    if (group.flex) {
      route.flexBackoff.replied(outcome);
    } else if (outcome instanceof Outcome.Throttled) {
      remote.refusals.refused(now);
    } else {
      remote.refusals.taken(group.sentAt);
    }
    if (group.provesSight) {
      route.sight.replied(group, outcome, now);
    }
    // A replacement has no rival to beat, only the time after which it would straggle too.
    closeOut(
        group,
        breaksSilence(group, outcome, now),
        answered && now - group.sentAt < site.tally().hedgeAfterNanos());
    if (group.isInherited() && group.isFused()) {
      route.fused.inherited(group, outcome);
    } else if (group.isInherited()) {
      Replies.inherited(group, outcome);
    } else if (group.isFused()) {
      endFused(group, outcome, now);
    } else if (group.measuresContext) {
      route.cuts.probed(group, outcome, now);
    } else if (group.provesSight && answered) {
      // It says nothing of the site's own question, so it is no evidence against a row.
      route.monitor.replied(group, now);
      route.wake();
    } else if (group.provesSight) {
      route.replies.ended(group, outcome, now);
    } else {
      adoptIdle(group);
      route.probes.ended(group, outcome);
      if (outcome instanceof Outcome.Answered results) {
        route.billedFailures.observe(group, results);
        site.attachments().answered(group);
      }
      route.replies.ended(group, outcome, now);
    }
  }

  private void endFused(CallGroup group, Outcome outcome, long now) {
    route.attribution.requestEnded();
    if (outcome instanceof Outcome.Answered) {
      route.replies.timed(group, now);
      route.attribution.replied(group);
    }
    route.fused.ended(group, outcome, route.monitor, now);
  }

  /** An error may be the row's doing, so it does too, unless it is a timeout or a rate limit. */
  private boolean breaksSilence(CallGroup group, Outcome outcome, long now) {
    return switch (outcome) {
      case Outcome.Throttled _ -> false;
      case Outcome.Transient _ -> !route.monitor.mayHaveTimedOut(group, now);
      default -> true;
    };
  }

  @Override
  public void lost(CallGroup group, String cause, long now) {
    closeOut(group, false, false);
    if (group.isInherited()) {
      return;
    }
    if (group.isFused()) {
      endFused(group, new Outcome.Transient(cause), now);
    } else {
      adoptIdle(group);
      route.replies.lost(group, cause, now);
    }
  }

  @Override
  public void aborted(CallGroup group) {
    closeOut(group, false, false);
  }

  /** A call that was hedged on another route stays with the one whose request ends last. */
  private void adoptIdle(CallGroup group) {
    for (Call call : group.calls) {
      if (!route.calls.holds(call) && call.state == Call.State.SENT && call.ownRequests == 0) {
        route.adopt(call);
        route.calls.move(call, Call.State.SENT);
      }
    }
  }

  private void closeOut(CallGroup group, boolean heard, boolean won) {
    route.open.unlink(group);
    group.silence().ended(group.sentAt, heard);
    route.names.closed(group);
    route.cuts.closed(group);
    route.probeTiming.ended(group);
    route.sight.closed(group);
    if (group.purpose() == SiteTally.Purpose.HEDGE && !group.isInherited()) {
      site.tally().hedgeEnded(won);
    }
  }
}
