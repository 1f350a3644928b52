package dev.lanternfish.scheduler.statement;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.Submitter;
import java.math.BigDecimal;

/**
 * Fails a statement in which too many answers became NULL.
 *
 * @param rate the share of its answers that may be failures
 * @param keptAnswers as in {@link Submitter#keptAnswers}
 */
record FailureLimit(double rate, long keptAnswers) {
  FailureLimit(Submitter submitter) {
    this(submitter.maxFailureRate(), submitter.keptAnswers());
  }

  /** Fails as soon as the rows that are left could not bring the share down far enough. */
  void checkSoFar(ScheduledStatement statement, TaskTally tally) {
    if (hasAtMostOneAnswerForEachRowAndSite(statement.plan)) {
      check(
          tally,
          Math.max(tally.answers(), statement.splitRows() * statement.plan.callSites().size()));
    }
  }

  void checkAtEnd(TaskTally tally) {
    check(tally, tally.answers());
  }

  boolean isSet() {
    return rate < 1;
  }

  private void check(TaskTally tally, long answers) {
    long failed = tally.totals().failures();
    if (failed > 0 && (double) failed / (answers + keptAnswers) > rate) {
      throw new SqlException(
          SqlState.EXTERNAL_ROUTINE_EXCEPTION,
          "%d of %d model calls failed, which is more than max_model_failure_rate = %s allows"
              .formatted(
                  failed,
                  tally.answers() + keptAnswers,
                  BigDecimal.valueOf(rate).stripTrailingZeros().toPlainString()));
    }
  }

  /** Only a table knows its rows beforehand. */
  private static boolean hasAtMostOneAnswerForEachRowAndSite(DistributedPlan plan) {
    return plan.fragments().stream().noneMatch(plan::isShared)
        && plan.fragments().stream()
            .flatMap(fragment -> fragment.root().descendants())
            .allMatch(
                node ->
                    switch (node) {
                      case Scan scan -> scan.source() instanceof ScanSource.Table;
                      case RemoteSource _, Filter _, Project _, ModelCall _, TableWrite _, Sort _ ->
                          true;
                      default -> false;
                    });
  }
}
