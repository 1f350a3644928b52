package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;

/**
 * Keeps a reader's settings from loosening a view whose tables they may not read. A search or an
 * estimate in its select list, which stands above the barrier, gets a barrier too.
 *
 * <pre>
 * Compute (SELECT ... ORDER BY distance)     Barrier secret
 *   Barrier secret                             Compute (SELECT ... ORDER BY distance)
 *                                                Barrier secret
 * </pre>
 */
public final class SecretViews {
  private SecretViews() {}

  public static boolean areIn(Query query) {
    return IndexMarks.allNodes(query.rel()).anyMatch(SecretViews::isSecret);
  }

  /** Of a normalized plan. An index must not change what such a view gives. */
  public static boolean measureDistances(Rel plan) {
    return IndexMarks.allNodes(plan).filter(SecretViews::isSecret).anyMatch(IndexMarks::measures);
  }

  private static boolean isSecret(Rel node) {
    return node instanceof Rel.Barrier view && view.secret();
  }

  private static boolean isSelectList(Rel node) {
    return node instanceof Rel.Compute list && isSecret(list.input());
  }

  public static Rel apply(Rel plan) {
    return IndexMarks.allNodes(plan).anyMatch(SecretViews::approximatesAbove)
        ? IndexMarks.everywhere(
            plan, node -> approximatesAbove(node) ? new Rel.Barrier(node, true) : node)
        : plan;
  }

  private static boolean approximatesAbove(Rel node) {
    return isSelectList(node)
        && Rels.subqueries(node).stream()
            .map(Term.Subquery::query)
            .anyMatch(
                query ->
                    IndexMarks.measures(query)
                        || IndexMarks.allNodes(query).anyMatch(EstimateCall::isIn));
  }
}
