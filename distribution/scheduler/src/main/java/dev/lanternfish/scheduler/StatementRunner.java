package dev.lanternfish.scheduler;

import dev.lanternfish.core.StatementContext;
import dev.lanternfish.plan.DistributedPlan;
import java.util.function.BooleanSupplier;

/** Runs plans from a coordinator. It opens the statement's lease and call accounts itself. */
public interface StatementRunner {
  /**
   * Returns at once. Nothing runs until the first {@link Execution#nextPage}, and the statement
   * queues there while the cluster has no memory for it. The caller must close the execution.
   *
   * @param fresh asked at each renewal of the lease; while it is false, the calls pause
   */
  Execution start(
      DistributedPlan plan, StatementContext context, CoordinatorRows rows, BooleanSupplier fresh);
}
