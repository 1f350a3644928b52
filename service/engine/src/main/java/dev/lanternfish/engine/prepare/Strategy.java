package dev.lanternfish.engine.prepare;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.planner.PlannedQuery;

/**
 * A way to make fewer calls that must look at the data first, as a learned proxy does. One serves
 * one run of one statement. A plan is right, and exact, without it.
 */
public interface Strategy {
  /**
   * The run has shown a decision to be wrong. A write runs again as first planned; a query fails.
   */
  final class Refuted extends SqlException {
    public Refuted(String message) {
      super(SqlState.EXTERNAL_ROUTINE_EXCEPTION, message);
    }
  }

  /**
   * Runs {@link Subplans}, decides, and {@linkplain PlannedQuery#resume resumes planning} with the
   * decision. Every run of a job must come to the same plan, or its finished pieces are lost.
   */
  PlannedQuery prepare(PlannedQuery plan);

  /** As much of {@link #prepare} as takes no call, for EXPLAIN to show and to price. */
  default PlannedQuery preview(PlannedQuery plan) {
    return plan;
  }

  /** Remarks on what {@link #prepare} would do. It makes no call. */
  void explain(PlannedQuery plan);

  /**
   * Checks the decision once the plan has run, and before its rows count.
   *
   * @throws Refuted if it was wrong
   */
  void verify();

  /** The plan is about to run again without the decision, since this or another was refuted. */
  void withdraw();
}
