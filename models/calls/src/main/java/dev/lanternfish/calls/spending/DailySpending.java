package dev.lanternfish.calls.spending;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import org.jspecify.annotations.Nullable;

/** The totals and limits that span statements. No method may block. */
public interface DailySpending {
  DailySpending UNTRACKED =
      new DailySpending() {
        @Override
        public void add(StatementContext statement, String model, CallStats more) {}

        @Override
        public @Nullable Hold hold(StatementContext statement, Request request) {
          return null;
        }

        @Override
        public boolean binds(StatementContext statement) {
          return false;
        }

        @Override
        public void forfeit(StatementContext statement, double more) {}

        @Override
        public void release(StatementContext statement) {}
      };

  /**
   * Money that a statement has not spent yet, over all its nodes.
   *
   * @param held what it has been promised, and may spend whatever the answer is
   * @param needed less than this is of no use to it
   */
  record Request(double held, double needed, double wanted) {}

  /**
   * @param granted what it now holds
   * @param left what nobody has spent of the tightest limit
   * @param limit names that limit, and whose it is
   */
  record Hold(double granted, double left, String limit) {}

  /**
   * The parts of a statement's budget that it may not spend now.
   *
   * @param lost what lost nodes and its other runs may have spent, beyond what its budget already
   *     allows for
   * @param withheld that, and what it has yet to record in the store before it spends it
   */
  record Deductions(Amount lost, Amount withheld) {
    public static final Deductions NONE = new Deductions(Amount.ZERO, Amount.ZERO);
  }

  /**
   * Call it before each grant.
   *
   * @param left what the statement has not spent of its budget, nor left with silent nodes
   * @param outstanding what its other nodes hold of that, or need to go on
   */
  default Deductions deductions(StatementContext statement, Amount left, Amount outstanding) {
    return Deductions.NONE;
  }

  /** Counts money as spent that silent nodes held. It is negative if they have reported again. */
  void forfeit(StatementContext statement, double more);

  /**
   * Takes from the statement's budget, for its later plans and runs, what nodes held when a plan
   * ended without their last reports.
   */
  default void abandon(StatementContext statement, Amount held) {}

  /** Counts what the statement has used since the last time. */
  void add(StatementContext statement, String model, CallStats more);

  /**
   * Counts what is in none of the statement's reports: a probe of sight, or what a reply showed
   * beyond the estimate that the statement ended with.
   */
  default void correct(StatementContext statement, String model, CallStats more) {
    add(statement, model, more);
  }

  /** Sets money aside in place of the statement's last hold. Null if no limit binds its user. */
  @Nullable Hold hold(StatementContext statement, Request request);

  /** False only if {@link #hold} would return null. */
  default boolean binds(StatementContext statement) {
    return true;
  }

  /** The statement will spend no more. */
  void release(StatementContext statement);
}
