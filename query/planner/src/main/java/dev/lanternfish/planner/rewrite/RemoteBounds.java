package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Computes the subqueries that a filter of another database's table compares with, since only a
 * constant can be sent there.
 *
 * <pre>
 * WHERE updated > (SELECT max(updated) FROM ours)   becomes   WHERE updated > '2026-01-31'
 * </pre>
 */
public final class RemoteBounds {
  private RemoteBounds() {}

  /**
   * @param evaluate gives a query's only value, or nothing to leave the subquery as it is
   */
  public static Query apply(Query query, Function<Query, Optional<Term>> evaluate) {
    // A plan shows its constants, so none may come from rows that a view hides.
    if (!has(query.rel(), RemoteBounds::isRemote)
        || has(query.rel(), node -> node instanceof Rel.Barrier view && view.secret())) {
      return query;
    }
    UnaryOperator<Term> compute =
        term ->
            term instanceof Term.Subquery subquery && isConstant(subquery)
                ? evaluate.apply(valueOf(subquery)).orElse(term)
                : term;
    UnaryOperator<Rel> rule =
        node ->
            node instanceof Rel.Filter filter
                    && Terms.hasSubquery(filter.condition())
                    && has(filter.input(), RemoteBounds::isRemote)
                ? Rels.mapTerms(filter, condition -> Terms.rewrite(condition, compute))
                : node;
    return new Query(
        SharedQueries.everywhere(query.rel(), rel -> Rels.rewrite(rel, rule)), query.outputs());
  }

  private static Query valueOf(Term.Subquery subquery) {
    Assignment value = Assignment.of("bound", subquery.value());
    return new Query(Rels.compute(subquery.query(), List.of(value)), List.of(value.variable()));
  }

  /** Whether it has one value under the statement's snapshot, which costs no call. */
  private static boolean isConstant(Term.Subquery subquery) {
    Rel rel = valueOf(subquery).rel();
    return subquery.kind() == Term.Subquery.Kind.SCALAR
        && Rels.hasAtMostOneRow(subquery.query())
        && Rels.free(rel).isEmpty()
        && !has(
            rel,
            node ->
                isRemote(node)
                    || node instanceof Rel.Shared
                    || Rels.hasCalls(node)
                    || !Sharing.isDetermined(node));
  }

  private static boolean isRemote(Rel node) {
    return node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote;
  }

  private static boolean has(Rel rel, Predicate<Rel> test) {
    return SharedQueries.relations(rel).stream()
        .flatMap(each -> Rels.allNodes(each).stream())
        .anyMatch(test);
  }
}
