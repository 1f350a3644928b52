package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;

/** Tells the parts of a route of each request that leaves, and of how it ends. */
final class RouteRequests implements CallGroup.Listener {
  interface Route {
    /** They are made after this, since some of them make its requests. */
    Parts parts();

    void sent(long now);

    void wake();

    void adopt(Call call);

    boolean isShutOut(long now);
  }

  record Parts(
      Chain<CallGroup> open,
      Calls calls,
      Evidence evidence,
      Monitor monitor,
      FailureAttribution attribution,
      FusedRequests fused,
      SightProof sight,
      Probes probes,
      ProbeTiming<?> probeTiming,
      RowChoice<?> rows,
      NameCheck names,
      CutCheck cuts,
      Replies replies,
      BilledFailures billedFailures,
      FlexBackoff flexBackoff) {}

  private final Route route;
  private final SharedSite site;
  private final RemoteModel remote;

  RouteRequests(Route route, SharedSite site, RemoteModel remote) {
    this.route = route;
    this.site = site;
    this.remote = remote;
  }

  private Parts parts() {
    return route.parts();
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
        parts().monitor.breaker.send(),
        parts().evidence.periodOf(now),
        site.standing().run.periodOf(now),
        silence);
    parts().open.add(group);
    parts().rows.sent(group, now);
    route.sent(now);
    if (group.flex) {
      parts().flexBackoff.sent(now);
    } else {
      remote.refusals.sent();
    }
    silence.sent(now);
    parts().attribution.sent(group, now);
    parts().probeTiming.sent(group, now);
    parts().names.sent(group);
    parts().cuts.sent(group);
    parts().sight.sent(group, now);
    parts().fused.sent(group, now);
    for (Call call : group.calls) {
      site.stragglers().endReplacement(call);
      site.attachments().release(call);
      if (call.state == Call.State.SENT) {
        call.hedges++;
        site.stragglers().due.remove(call);
      } else {
        route.adopt(call);
        parts().calls.move(call, Call.State.SENT);
      }
      site.noteAsked(call, now);
    }
  }

  @Override
  public boolean holdsBack(CallGroup group, Outcome outcome, long now) {
    boolean held =
        parts().names.holdsBack(group, outcome, now) || parts().cuts.holdsBack(group, outcome, now);
    if (held) {
      route.wake();
    }
    return held;
  }

  @Override
  public void ended(CallGroup group, Outcome unscreened, long now) {
    Outcome outcome = parts().cuts.screen(group, parts().names.screen(group, unscreened));
    boolean answered = outcome instanceof Outcome.Answered;
    if (answered && group.prompt().thinksUnasked()) {
      site.tally().thinksUnasked();
    }
    if (group.flex) {
      parts().flexBackoff.replied(outcome);
    } else if (outcome instanceof Outcome.Throttled) {
      remote.refusals.refused(now);
    } else {
      remote.refusals.taken(group.sentAt);
    }
    if (group.provesSight) {
      parts().sight.replied(group, outcome, now);
    }
    // A replacement has no rival to beat, only the time after which it would straggle too.
    closeOut(
        group,
        breaksSilence(group, outcome, now),
        answered && now - group.sentAt < site.tally().hedgeAfterNanos());
    if (group.isInherited() && group.isFused()) {
      parts().fused.inherited(group, outcome);
    } else if (group.isInherited()) {
      Replies.inherited(group, outcome);
    } else if (group.isFused()) {
      endFused(group, outcome, now);
    } else if (group.measuresContext) {
      parts().cuts.probed(group, outcome, now);
    } else if (group.provesSight && answered) {
      // It says nothing of the site's own question, so it is no evidence against a row.
      parts().monitor.replied(group, now);
      route.wake();
    } else if (group.provesSight) {
      parts().replies.ended(group, outcome, now);
    } else {
      adoptIdle(group);
      parts().probes.ended(group, outcome);
      if (outcome instanceof Outcome.Answered results) {
        parts().billedFailures.observe(group, results);
        site.attachments().answered(group);
      }
      parts().replies.ended(group, outcome, now);
    }
  }

  private void endFused(CallGroup group, Outcome outcome, long now) {
    parts().attribution.requestEnded();
    if (outcome instanceof Outcome.Answered) {
      parts().replies.timed(group, now);
      parts().attribution.replied(group);
    }
    parts().fused.ended(group, outcome, parts().monitor, now);
  }

  /** An error may be the row's doing, so it does too, unless it is a timeout or a rate limit. */
  private boolean breaksSilence(CallGroup group, Outcome outcome, long now) {
    return switch (outcome) {
      case Outcome.Throttled _ -> false;
      case Outcome.Transient _ -> !parts().monitor.mayHaveTimedOut(group, now);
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
      parts().replies.lost(group, cause, now);
    }
  }

  @Override
  public void aborted(CallGroup group) {
    closeOut(group, false, false);
  }

  /** A call that was hedged on another route stays with the one whose request ends last. */
  private void adoptIdle(CallGroup group) {
    for (Call call : group.calls) {
      if (!parts().calls.holds(call) && call.state == Call.State.SENT && call.ownRequests == 0) {
        route.adopt(call);
        parts().calls.move(call, Call.State.SENT);
      }
    }
  }

  private void closeOut(CallGroup group, boolean heard, boolean won) {
    parts().open.unlink(group);
    group.silence().ended(group.sentAt, heard);
    parts().names.closed(group);
    parts().cuts.closed(group);
    parts().probeTiming.ended(group);
    parts().sight.closed(group);
    if (group.purpose() == SiteTally.Purpose.HEDGE && !group.isInherited()) {
      site.tally().hedgeEnded(won);
    }
  }
}
