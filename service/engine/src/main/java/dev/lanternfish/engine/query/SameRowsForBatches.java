package dev.lanternfish.engine.query;

import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.Phase;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.SettleTies;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.matching.RecallPlacement;

/**
 * A job with a deadline reads its rows once to list its calls, and again to use the answers. This
 * makes both readings ask the same, where the query leaves an order open.
 */
record SameRowsForBatches(Subplans subplans) implements Strategy {
  @Override
  public PlannedQuery prepare(PlannedQuery plan) {
    return subplans.hasDeadline()
            && orderReachesACall(plan)
            && plan.plan().limitedSites().isEmpty()
            && plan.plan().callSites().stream()
                .allMatch(
                    site ->
                        site.model().reuseAnswers() && site.function() != ModelFunction.AGGREGATE)
        ? plan.resume(
            Phase.ORDER_JOINS,
            rel -> SettleTies.apply(rel, node -> RecallPlacement.find(node).isEmpty()))
        : plan;
  }

  private static boolean orderReachesACall(PlannedQuery plan) {
    return SharedQueries.nodes(plan.after(Phase.PACE).rel()).stream()
        .filter(Rel.Calls.class::isInstance)
        .flatMap(calls -> SharedQueries.nodes(calls).stream())
        .anyMatch(node -> !Sharing.isDetermined(node));
  }

  @Override
  public void explain(PlannedQuery plan) {}

  @Override
  public void verify() {}

  @Override
  public void withdraw() {}
}
