package dev.lanternfish.scheduler;

import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.plan.DistributedPlan;

/** Runs plans from a coordinator. It opens the statement's lease and call accounts itself. */
public interface StatementRunner {
  /**
   * Returns at once. Nothing runs until the first {@link Execution#nextPage}, and the statement
   * queues there while the cluster has no memory for it. The caller must close the execution.
   */
  Execution start(
      DistributedPlan plan, StatementContext context, CoordinatorRows rows, Submitter submitter);
}
