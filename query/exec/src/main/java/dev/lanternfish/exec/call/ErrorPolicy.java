package dev.lanternfish.exec.call;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import java.util.List;

/**
 * Counts rows' answers, and applies model_error_policy to the failures among them.
 *
 * @param failsAtOnce false if a row's failure is only noted on it, since it may not be needed
 */
record ErrorPolicy(
    CompiledSteps route, CallCounters counters, boolean givesNull, boolean failsAtOnce) {
  void apply(CompiledSteps.Stop stop, List<WaitingRow> rows) {
    int answers = 0;
    boolean[] hadValue = new boolean[stop.questions().size()];
    for (WaitingRow row : rows) {
      for (int i = 0; i < row.answers.length; i++) {
        answers += row.answers[i] == null ? 0 : 1;
        if (row.answers[i] instanceof Answer.Value && !hadValue[i]) {
          hadValue[i] = true;
          counters.gotValue(stop.questions().get(i).site().id());
        } else if (row.answers[i] instanceof Answer.RowFailure failure
            && fails(row, i, stop.questions().get(i).site(), failure)) {
          break;
        }
      }
    }
    counters.answered(answers);
  }

  private boolean fails(WaitingRow row, int question, CallSite site, Answer.RowFailure failure) {
    if (failure.reason() == Answer.Reason.DEFERRED) {
      return false;
    }
    if (givesNull && !site.required()) {
      counters.failed(site, row.hashes == null ? 0 : row.hashes[question], failure.reason());
      return false;
    }
    row.failure =
        new SqlException(
            SqlState.EXTERNAL_ROUTINE_EXCEPTION,
            "%s failed for a row: %s%s (%s)"
                .formatted(
                    site.function().sqlName(),
                    CompiledQuestion.describe(failure),
                    route.describe(row, question),
                    site.required()
                        ? "a load with only_new would drop the row for good; may_drop_rows => true allows that"
                        : "SET model_error_policy = 'null' gives NULL for such rows"));
    if (failsAtOnce) {
      throw row.failure;
    }
    return true;
  }
}
