package dev.lanternfish.planner.matching;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.calls.Demand;
import dev.lanternfish.planner.cost.Estimator;

/**
 * Has an EXISTS on {@code ai_filter} ask about each row's likeliest partners first. The rows are
 * exact.
 *
 * <p>It declines under a LIMIT, since ranking reads every pair before the first call. Unless the
 * call says {@code recall => 1}, it goes by letters alone, and leaves small searches as they are.
 * So it does those of jobs and materialized views, whose pieces and answers follow the order that
 * they began with.
 */
public record OrderByLikeness(Estimator estimator, boolean isJob) {
  private static final int FEWEST_PARTNERS = 20;
  private static final int FEWEST_PAIRS = 2000;

  public Rel apply(Rel rel, Demand demand) {
    if (demand.isPaced() || Rels.nodes(rel).stream().anyMatch(Rel.Limit.class::isInstance)) {
      return rel;
    }
    return Rels.rewrite(
        rel,
        node ->
            ModelJoin.filters(node).stream()
                .flatMap(call -> ModelJoin.of(node, call).stream())
                .filter(search -> search.isExists() && search.isRepeatable() && isWanted(search))
                .findFirst()
                .map(ModelJoin::inOrderOfLikeness)
                .orElse(node));
  }

  private boolean isWanted(ModelJoin search) {
    Term.ModelAnswer call = search.call();
    if (call.recall() != null) {
      return true;
    }
    Rel.Join join = search.join();
    // Ranking would make the other calls for all rows, where a search may spare them.
    if (isJob
        || call.model().common() != null
        || Rels.hasCalls(join.left())
        || Rels.hasCalls(join.right())
        || call.arguments().stream().anyMatch(Terms::hasCalls)) {
      return false;
    }
    return estimator.of(search.pairs()).rows()
        >= Math.max(FEWEST_PAIRS, FEWEST_PARTNERS * estimator.of(join.left()).rows());
  }
}
