package dev.lanternfish.calls.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Chunking;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;

/** One site's failed rows. Each waits until the ledger has seen that they are not all failing. */
final class FailedRows {
  private static final int MOST_UNMARKED = 10_000;

  private record Verdict(Call call, Result.Failure failure) {}

  private final Calls calls;
  private final FailedRun run;
  private final Runnable onChange;
  private final Deque<Verdict> unheard = new ArrayDeque<>();

  /** Failures come back before the first answer does. */
  private final Queue<Call.FailureMark> unmarked = EvictingQueue.create(MOST_UNMARKED);

  private boolean hasStoredValues;
  private boolean hasBoughtValues;
  private long failedRows;
  private boolean allCutOff = true;
  private String lastFailure = "";

  FailedRows(Calls calls, FailedRun run, Runnable onChange) {
    this.calls = calls;
    this.run = run;
    this.onChange = onChange;
  }

  /** Whether the asker will only try again in parts, so that no row is lost. */
  static boolean willBeHalved(Call call, Result.Failure failure) {
    Question question = call.prompt.question();
    return (question.splits() || question.function() == ModelFunction.AGGREGATE)
        && Chunking.halvingMayHelp(failure.reason())
        && Chunking.canBeHalved(new String(call.text(), UTF_8));
  }

  void fail(Call call, Result.Failure failure) {
    if (call.state == Call.State.FAILED || call.state == Call.State.DONE) {
      return;
    }
    calls.move(call, Call.State.FAILED);
    count(call, failure);
  }

  /**
   * Takes a call that is already in the failed state. A row that failed for an earlier statement
   * too says nothing against this one's question. It is known by a mark, which only a run that buys
   * answers leaves: a hopeless one would excuse itself.
   */
  void count(Call call, Result.Failure failure) {
    if (willBeHalved(call, failure)) {
      add(call, failure);
      return;
    }
    call.findFailureMark(mark -> count(call, failure, mark));
  }

  void count(Call call, Result.Failure failure, Call.FailureMark mark) {
    if (mark.exists()) {
      run.excused(requireNonNull(call.askedIn));
    } else {
      run.rowFailed(requireNonNull(call.askedIn));
    }
    if (mark.exists() || hasBoughtValues) {
      mark.leave().run();
    } else {
      unmarked.add(mark);
    }
    add(call, failure);
  }

  void valueFound() {
    hasStoredValues = true;
  }

  /** Whether any row of the site has had a value, stored or bought. */
  boolean othersHaveValues() {
    return hasStoredValues || hasBoughtValues;
  }

  void valueBought() {
    hasBoughtValues = true;
    while (unmarked.poll() instanceof Call.FailureMark mark) {
      mark.leave().run();
    }
  }

  boolean hasBoughtValues() {
    return hasBoughtValues;
  }

  private void add(Call call, Result.Failure failure) {
    unheard.add(new Verdict(call, failure));
    failedRows++;
    allCutOff &= failure.reason() == Answer.Reason.CUT_OFF;
    lastFailure = failure.message();
    onChange.run();
  }

  String lastFailure() {
    return lastFailure;
  }

  boolean allCutOff() {
    return allCutOff;
  }

  long count() {
    return failedRows;
  }

  /** Passes on the failures that the ledger has counted. */
  void heard(long count) {
    while (failedRows - unheard.size() < count) {
      Verdict verdict = unheard.remove();
      if (verdict.call().state == Call.State.FAILED) {
        verdict.call().failed(verdict.failure());
      }
    }
  }
}
