package dev.lanternfish.engine.query;

import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.planner.PlannedQuery;
import java.util.function.BiPredicate;

/** Buys a plan's answers before it runs, for a caller that can wait for a lower price. */
public interface AdvancePurchase {
  AdvancePurchase NONE = (_, _, _) -> Deferral.NONE;

  /**
   * Blocks, perhaps for hours, and returns how the plan is to make the calls that are left.
   *
   * @param survey runs a part of the plan to its end, and says whether that gave a row
   */
  Deferral buy(
      StatementScope scope, PlannedQuery plan, BiPredicate<DistributedPlan, Deferral> survey);
}
