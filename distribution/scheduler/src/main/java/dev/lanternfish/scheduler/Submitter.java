package dev.lanternfish.scheduler;

import dev.lanternfish.scheduler.piece.CarryOver;
import dev.lanternfish.scheduler.piece.PieceLog;
import java.util.Optional;

/** The session or job for which a plan runs. */
@FunctionalInterface
public interface Submitter {
  /** Asked at each renewal of a job's lease. While it is false, the calls pause. Must not block. */
  boolean isFresh();

  /** Empty unless someone has asked where the time goes. */
  default Optional<TimeAccount> time() {
    return Optional.empty();
  }

  /** Counts the time until the result is closed for this step. */
  default TimeAccount.Span spend(TimeAccount.Step step) {
    return time().map(account -> account.in(step)).orElse(() -> {});
  }

  default boolean isAdministrator() {
    return false;
  }

  /** The most workers that a scan of so many rows, which feeds the coordinator, may grow to. */
  default int mostScanningWorkers(long rows) {
    return Integer.MAX_VALUE;
  }

  /** The share of a plan's answers that may become NULL. */
  default double maxFailureRate() {
    return 1;
  }

  /**
   * At least the answers behind the rows that a refresh keeps. They count towards that share's
   * whole.
   */
  default long keptAnswers() {
    return 0;
  }

  /**
   * Called when a plan ends with nothing but failures at a call site, and the ledger has let that
   * pass. Throws if an earlier run met some of them, since the ledger has not counted those.
   */
  default void checkFailuresWereJudged() {}

  /**
   * What a plan came to.
   *
   * @param failures those of its answers that count against {@link #maxFailureRate}
   * @param metTimeWord whether it cast a text such as 'today' to a time
   */
  record Totals(long answers, long failures, boolean metTimeWord) {
    public static final Totals NONE = new Totals(0, 0, false);
  }

  /** Called for a plan that has run to its end. */
  default void ended(Totals totals) {}

  /** Asked only of one that has {@link #pieces}. */
  default Optional<CarryOver> carryOver() {
    return Optional.empty();
  }

  /** Where a job records its finished pieces. */
  default Optional<PieceLog> pieces() {
    return Optional.empty();
  }
}
