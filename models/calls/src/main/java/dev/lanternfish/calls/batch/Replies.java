package dev.lanternfish.calls.batch;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.spending.Tally;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** Takes each ending of one site's requests to the calls, the evidence and the monitor. */
final class Replies {
  /** The least share of its prompt's tokens that a translation is worth trying in. */
  private static final double SHORTEST_REWRITE = 0.7;

  private final Tally tally;
  private final RemoteModel remote;
  private final RemoteModel.Habits habits;
  private final TokenUse tokens;
  private final CheckedPacks packs;
  private final Evidence evidence;
  private final Monitor monitor;
  private final Blame blame;
  private final Runnable standDown;

  Replies(
      Tally tally,
      RemoteModel remote,
      RemoteModel.Habits habits,
      TokenUse tokens,
      CheckedPacks packs,
      Evidence evidence,
      Monitor monitor,
      Blame blame,
      Runnable standDown) {
    this.tally = tally;
    this.remote = remote;
    this.habits = habits;
    this.tokens = tokens;
    this.packs = packs;
    this.evidence = evidence;
    this.monitor = monitor;
    this.blame = blame;
    this.standDown = standDown;
  }

  /** Only values are taken from another statement's request, and none that needs a check. */
  static void inherited(Batch batch, Outcome outcome) {
    if (outcome instanceof Outcome.Answered answered
        && !isCutShort(batch, outcome)
        && batch.check == null) {
      for (int i = 0; i < batch.calls.size(); i++) {
        if (answered.results().get(i) instanceof Result.Value value) {
          batch.calls.get(i).answered(value, answered.servedBy());
        }
      }
    }
  }

  /** A call that is left as it was goes back to the head of the queue. */
  void ended(Batch batch, Outcome outcome, long now) {
    List<Call> calls = batch.calls;
    switch (outcome) {
      case Outcome.Answered _, Outcome.BadPack _ -> replied(batch, outcome, now);
      case Outcome.Reworded _ -> {}
      case Outcome.Throttled(Duration retryAfter, String detail) -> {
        monitor.throttled(batch, detail, now);
        blame.delay(calls, retryAfter);
      }
      case Outcome.BadInput(Result.Failure failure) when mayBeOurCap(batch, failure) ->
          calls.getFirst().capHalvings++;
      case Outcome.BadInput(Result.Failure failure) when !batch.isProbe() -> {
        if (blame.reject(calls, failure, now)) {
          monitor.refused(batch, failure.message(), "", now);
        }
      }
      case Outcome.TooManyInputs(int most) when calls.size() > 1 ->
          remote.refusedInputs(calls.size(), most);
      case Outcome.BadInput(Result.Failure failure) -> refused(batch, failure.message(), "", now);
      case Outcome.TooManyInputs _ -> refused(batch, "the gateway took no input", "", now);
      case Outcome.Unexplained(SqlException error, String detail) ->
          refused(batch, String.valueOf(error.getMessage()), detail, now);
      case Outcome.Fatal(SqlException error, String detail) ->
          refused(batch, String.valueOf(error.getMessage()), detail, now);
      case Outcome.Oversized(Duration retryAfter) -> {
        String cause = "the request is too large for the gateway's token limit (HTTP 429)";
        monitor.faulted(batch, cause, "", now);
        blame.suspect(
            calls, new Result.Failure(Reason.INPUT_TOO_LONG, cause), true, retryAfter, now);
      }
      case Outcome.Transient fault -> {
        monitor.faulted(batch, fault.cause(), fault.detail(), now);
        String message = "the call kept failing while others were answered: " + fault.cause();
        var charge = new Result.Failure(Reason.ATTEMPTS_USED_UP, message);
        blame.suspect(calls, charge, false, fault.retryAfter(), now);
      }
    }
  }

  void lost(Batch batch, String cause, long now) {
    monitor.faulted(batch, cause, "", now);
    batch.calls.forEach(call -> call.lostConnections++);
    blame.delay(batch.calls, Duration.ZERO);
  }

  private void refused(Batch batch, String cause, String detail, long now) {
    if (monitor.refused(batch, cause, detail, now)) {
      standDown.run();
    }
    if (batch.calls.size() > 1) {
      RemoteModel.Split split = remote.new Split(batch.calls.size());
      batch.calls.forEach(call -> call.split = split);
    }
    var charge = new Result.Failure(Reason.INVALID_INPUT, cause);
    blame.suspect(batch.calls, charge, true, Duration.ZERO, now);
  }

  private void replied(Batch batch, Outcome outcome, long now) {
    int earlierFailures = 0;
    for (Call call : batch.calls) {
      earlierFailures = Math.max(earlierFailures, call.suspect == null ? 0 : call.suspect.failures);
    }
    monitor.replied(batch);
    boolean news = evidence.replied(batch.sentIn(), earlierFailures);
    if (isCutShort(batch, outcome)) {
      batch.calls.forEach(call -> call.needsFullCap = true);
    } else if (!(outcome instanceof Outcome.Answered answered)) {
      batch.calls.forEach(call -> call.groupLimit = 1);
      requireNonNull(batch.check).replied(false);
    } else if (batch.isProbe()) {
      monitor.probed(batch, answered.results().getFirst() instanceof Result.Value);
    } else {
      tally.took(now - batch.sentAt);
      habits.took(now - batch.sentAt);
      tokens.observe(batch.load(), batch.calls.size(), batch.fullCap, answered.usage());
      deliver(batch, answered);
    }
    if (news) {
      blame.reconsider();
    }
  }

  private void deliver(Batch batch, Outcome.Answered answered) {
    checkState(answered.results().size() == batch.calls.size(), "a reply does not fit its request");
    remote.answeredInputs(batch.calls.size());
    BitSet withheld = packs.withheld(batch, answered.results());
    for (int i = withheld.nextClearBit(0);
        i < batch.calls.size();
        i = withheld.nextClearBit(i + 1)) {
      Call call = batch.calls.get(i);
      switch (answered.results().get(i)) {
        case Result.Value value -> {
          monitor.gotValue(requireNonNull(call.askedIn));
          if (call.split != null) {
            call.split.answered();
          }
          call.answered(value, answered.servedBy());
        }
        case Result.Failure failure -> blame.fail(call, failure);
      }
    }
  }

  /** A context holds the prompt and the cap, and a cap that grows with the text is generous. */
  private static boolean mayBeOurCap(Batch batch, Result.Failure failure) {
    return failure.reason() == Reason.INPUT_TOO_LONG
        && batch.calls.size() == 1
        && batch.prompt().question().size().tokensPerTextByte() > 0
        && batch.prompt().model().maxOutputTokens() == 0
        && batch.fullCap / 2 > batch.load().nominalInput() * SHORTEST_REWRITE;
  }

  /** A reply that fills a cap of our own choosing may not be the whole answer, whatever it says. */
  private static boolean isCutShort(Batch batch, Outcome outcome) {
    return batch.hasLearnedCap()
        && (outcome.usage().outputTokens() >= batch.load().cap()
            || !(outcome instanceof Outcome.Answered answered)
            || (answered.results().getFirst() instanceof Result.Failure failure
                && failure.reason() == Reason.CUT_OFF));
  }
}
