package dev.lanternfish.engine.batch;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.model.CallStats;

/** What batches need of the jobs that have ordered them. */
public interface BatchBuyers {
  enum Standing {
    RUNNING,
    /** It runs under a daily limit, against which only live calls can reserve. */
    LIMITED,
    STOPPED,
    DROPPED
  }

  Standing standing(CatalogView catalog, BatchOrder order);

  /** What the job has not spent of its budget. What its batches have reserved is not deducted. */
  Amount budgetLeft(CatalogView catalog, BatchOrder order);

  /**
   * A part of the commit that changes the job's batches.
   *
   * @param billed is added to its spending
   * @param reserved the most that its open batches can add to that
   */
  void account(CatalogView catalog, BatchOrder order, CallStats billed, Amount reserved);
}
