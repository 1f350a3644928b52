package dev.lanternfish.calls.request;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** Takes each ending of one site's requests to the calls, the evidence and the monitor. */
final class Replies {
  /** How often a row is sent while every request as long as it is failing. */
  private static final Duration PAUSE_OF_A_CLEARED_ROW = Duration.ofSeconds(1);

  /** Decides what depends on the pool's other gateways. */
  interface Listener {
    /** This worker seems unable to use the gateway at all. */
    void standDown();

    void billedFailure(Call call, Result.Failure failure);

    void gotValue(Call call);

    void probed(CallGroup probe, boolean gotValue);
  }

  private final SiteTally tally;
  private final RemoteModel remote;
  private final RemoteModel.Habits habits;
  private final TokenUse tokens;
  private final CheckedPacks packs;
  private final FailedRows failedRows;
  private final Standing standing;
  private final Monitor monitor;
  private final FailureAttribution attribution;
  private final Listener route;

  Replies(
      SiteTally tally,
      RemoteModel remote,
      RemoteModel.Habits habits,
      TokenUse tokens,
      CheckedPacks packs,
      FailedRows failedRows,
      Standing standing,
      Monitor monitor,
      FailureAttribution attribution,
      Listener route) {
    this.tally = tally;
    this.remote = remote;
    this.habits = habits;
    this.tokens = tokens;
    this.packs = packs;
    this.failedRows = failedRows;
    this.standing = standing;
    this.monitor = monitor;
    this.attribution = attribution;
    this.route = route;
  }

  /** Only values are taken from another statement's request, and none that needs a check. */
  static void inherited(CallGroup group, Outcome outcome) {
    if (outcome instanceof Outcome.Answered answered
        && !isCutShort(group, outcome)
        && group.check == null) {
      for (int i = 0; i < group.calls.size(); i++) {
        if (answered.results().get(i) instanceof Result.Value value) {
          group.calls.get(i).answered(value, answered.servedBy(group.prompt().model()), 0);
        }
      }
    }
  }

  /** A call that is left as it was goes back to the head of the queue. */
  void ended(CallGroup group, Outcome outcome, long now) {
    List<Call> calls = group.calls;
    attribution.requestEnded();
    switch (outcome) {
      case Outcome.Answered _, Outcome.BadPack _ -> replied(group, outcome, now);
      case Outcome.Reworded _ -> {}
      case Outcome.Throttled refusal when group.isFlex() ->
          attribution.delay(calls, refusal.retryAfter());
      case Outcome _ when group.isFlex() -> failedInFlexTier(group, outcome, now);
      case Outcome.Throttled(Duration retryAfter, String detail, _) -> {
        monitor.throttled(group, detail, now);
        turnedAway(group, "HTTP 429", retryAfter, now);
      }
      case Outcome _ when group.isProbe() && group.textBytes > ProbeText.USUAL_BYTES ->
          attribution.longProbeFailed(group, outcome.detail(), now);
      case Outcome.BadInput bad -> badInput(group, bad, now);
      case Outcome.TooManyInputs(int most, _) when calls.size() > 1 -> {
        remote.refusedInputs(calls.size(), most);
        // The limit is learned only for embeddings.
        if (group.check != null) {
          FailureAttribution.halve(calls);
        }
      }
      case Outcome.TooManyInputs _ ->
          refused(group, "the gateway took no input", "", FailureCause.Kind.REFUSAL, now);
      case Outcome.Unexplained(SqlException error, String detail, _) -> {
        if (!lowersCap(group)) {
          refused(
              group,
              String.valueOf(error.getMessage()),
              detail,
              FailureCause.Kind.UNEXPLAINED,
              now);
        }
      }
      case Outcome.Unusable(Result.Failure failure, boolean byAnotherModel, _) -> {
        FailureCause.Kind kind =
            byAnotherModel ? FailureCause.Kind.ANOTHER_MODEL : FailureCause.Kind.UNEXPLAINED;
        refused(group, new FailureCause(failure, kind), "", now);
      }
      case Outcome.Fatal(SqlException error, String detail, boolean unpaid, _) -> {
        FailureCause.Kind kind = unpaid ? FailureCause.Kind.NO_CREDIT : FailureCause.Kind.DENIAL;
        refused(group, String.valueOf(error.getMessage()), detail, kind, now);
      }
      case Outcome.Oversized(Duration retryAfter, _) -> {
        String cause = "the request is too large for the gateway's token limit (HTTP 429)";
        monitor.faulted(group, cause, "", now);
        var failure = new Result.Failure(Reason.INPUT_TOO_LONG, cause);
        suspect(
            group, new FailureCause(failure, FailureCause.Kind.REFUSAL), cause, retryAfter, now);
      }
      case Outcome.Transient fault -> faulted(group, fault, now);
    }
  }

  void lost(CallGroup group, String cause, long now) {
    attribution.requestEnded();
    monitor.faulted(group, cause, "", now);
    group.calls.forEach(call -> call.lostConnections++);
    turnedAway(group, cause, Duration.ZERO, now);
  }

  /** Probes go at the standard tier, so only a failure there can count against a row. */
  private void failedInFlexTier(CallGroup group, Outcome outcome, long now) {
    if (outcome instanceof Outcome.Transient fault) {
      monitor.faulted(group, fault.cause(), fault.detail(), now);
      group.calls.forEach(call -> call.flexTriesLeft = Math.max(0, call.flexTriesLeft - 1));
      attribution.delay(group.calls, fault.retryAfter());
    } else {
      group.calls.forEach(call -> call.flexTriesLeft = 0);
    }
  }

  /** Only a text that is then asked about in parts is failed on the gateway's word alone. */
  private void badInput(CallGroup group, Outcome.BadInput bad, long now) {
    Result.Failure failure = bad.failure();
    if (group.isProbe()) {
      refused(group, failure.message(), "", FailureCause.Kind.REFUSAL, now);
      return;
    }
    Call call = group.calls.getFirst();
    boolean tooLong = failure.reason() == Reason.INPUT_TOO_LONG;
    if (group.calls.size() > 1) {
      FailureAttribution.halve(group.calls);
    } else if (bad.mayBeCrowded() && !call.crowdedOut) {
      call.crowdedOut = true;
    } else if (tooLong && lowersCap(group)) {
      return;
    } else if (tooLong && FailedRows.willBeHalved(call, failure)) {
      failedRows.fail(call, failure);
    } else {
      monitor.refused(group, failure.message(), "", now);
      suspect(
          group,
          new FailureCause(failure, FailureCause.Kind.REFUSAL),
          failure.message(),
          Duration.ZERO,
          now);
    }
  }

  private void faulted(CallGroup group, Outcome.Transient fault, long now) {
    monitor.faulted(group, fault.cause(), fault.detail(), now);
    String message = "the call kept failing while others were answered: " + fault.cause();
    var suspicion =
        new FailureCause(new Result.Failure(Reason.ATTEMPTS_USED_UP, message), kindOf(fault));
    suspect(group, suspicion, fault.cause(), fault.retryAfter(), now);
  }

  /** A gateway that names a wait may be a limiter, whatever its status. */
  private static FailureCause.Kind kindOf(Outcome.Transient fault) {
    if (fault.overloaded() || !fault.retryAfter().isZero()) {
      return FailureCause.Kind.OVERLOAD;
    }
    return FailureCause.Kind.FAULT;
  }

  private void refused(
      CallGroup group, String cause, String detail, FailureCause.Kind kind, long now) {
    var failure = new Result.Failure(Reason.INVALID_INPUT, cause);
    refused(group, new FailureCause(failure, kind), detail, now);
  }

  private void refused(CallGroup group, FailureCause suspicion, String detail, long now) {
    String cause = suspicion.failure().message();
    if (monitor.refused(group, cause, detail, now)) {
      route.standDown();
    }
    if (group.calls.size() > 1) {
      RemoteModel.Split split = remote.new Split(group.calls.size());
      group.calls.forEach(call -> call.split = split);
    }
    suspect(group, suspicion, cause, Duration.ZERO, now);
  }

  private void suspect(
      CallGroup group, FailureCause suspicion, String cause, Duration retryAfter, long now) {
    if (group.isProbe()) {
      return;
    }
    if (attribution.isCleared(group.calls.getFirst(), suspicion, now)) {
      turnedAway(group, cause, Comparators.max(retryAfter, PAUSE_OF_A_CLEARED_ROW), now);
    } else if (!attribution.waitsForItsSize(group, suspicion, cause, now)) {
      monitor.rowsSuspected();
      attribution.suspect(group.calls, suspicion, retryAfter, now);
    }
  }

  private void turnedAway(CallGroup group, String cause, Duration retryAfter, long now) {
    if (!group.isProbe()) {
      monitor.rowsTurnedAway(cause, now);
      attribution.delay(group.calls, retryAfter);
    }
  }

  /** Says whether the request goes again under a lower cap, since ours may be what was refused. */
  private static boolean lowersCap(CallGroup group) {
    if (group.calls.size() != 1) {
      return false;
    }
    Call call = group.calls.getFirst();
    call.cap = call.cap.refused(group.leastCap(), group.fullCap);
    return call.cap.halvings() > 0;
  }

  private void replied(CallGroup group, Outcome outcome, long now) {
    monitor.replied(group, now);
    if (group.isProbe() || !group.hasLowerCap()) {
      attribution.lengthTaken(lengthTaken(group, outcome));
    }
    if (group.isProbe()) {
      route.probed(
          group,
          outcome instanceof Outcome.Answered answered
              && answered.results().getFirst() instanceof Result.Value);
    } else if (isCutShort(group, outcome)) {
      group.calls.forEach(call -> call.cap = call.cap.cutOffAt(group.load().cap()));
    } else if (!(outcome instanceof Outcome.Answered answered)) {
      group.calls.forEach(call -> call.groupLimit = 1);
      if (group.check != null) {
        group.check.replied(false);
      }
    } else {
      timed(group, now);
      tokens.observe(group.load(), group.calls.size(), group.fullCap, answered.usage());
      deliver(group, answered);
    }
    attribution.replied(group);
  }

  void timed(CallGroup group, long now) {
    if (!group.isFlex()) {
      tally.took(now - group.sentAt);
      habits.took(now - group.sentAt);
    }
  }

  /** The length of a probe that the model would have taken too, though it counts tokens. */
  private static long lengthTaken(CallGroup group, Outcome outcome) {
    if (group.isProbe() || group.attached != null) {
      return group.textBytes;
    }
    double density =
        (double) outcome.usage().inputTokens() / Math.max(1, group.load().nominalInput());
    return (long) (group.textBytes * Math.min(1, density) / Math.max(1, group.calls.size()));
  }

  private void deliver(CallGroup group, Outcome.Answered answered) {
    checkState(answered.results().size() == group.calls.size(), "a reply does not fit its request");
    remote.answeredInputs(group.calls.size());
    if (group.prompt().model().kind() == Model.Kind.EMBEDDING
        && group.calls.size() == 1
        && answered.results().getFirst() instanceof Result.Value
        && group.calls.getFirst().state == Call.State.SENT) {
      remote.embeddedAlone(group.prompt(), group.calls.getFirst().text(), answered.usage());
    }
    BitSet withheld = packs.withheld(group, answered.results());
    for (int i = withheld.nextClearBit(0);
        i < group.calls.size();
        i = withheld.nextClearBit(i + 1)) {
      Call call = group.calls.get(i);
      switch (answered.results().get(i)) {
        case Result.Value _ -> {
          standing.gotValue(requireNonNull(call.askedIn));
          failedRows.valueBought();
          if (call.split != null) {
            call.split.answered();
          }
          route.gotValue(call);
          packs.accept(group, answered.results(), i, answered.servedBy(group.prompt().model()));
        }
        case Result.Failure failure -> route.billedFailure(call, failure);
      }
    }
  }

  /** A reply that fills a cap of our own choosing may not be the whole answer, whatever it says. */
  static boolean isCutShort(CallGroup group, Outcome outcome) {
    return group.hasLowerCap()
        && (outcome.usage().outputTokens() >= group.load().cap()
            || !(outcome instanceof Outcome.Answered answered)
            || (answered.results().getFirst() instanceof Result.Failure failure
                && failure.reason() == Reason.CUT_OFF));
  }
}
