package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Marks, in a bound query, what a reader's settings must not loosen in a view whose tables they may
 * not read. Its calls become required if a missing answer could show more. A search or an estimate
 * in its select list, which stands above the barrier, gets a barrier too.
 *
 * <pre>
 * Compute CASE WHEN ai(body) THEN '' ELSE body     Compute CASE WHEN required ai(body) ...
 *   Barrier secret                                   Barrier secret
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
    List<Rel> views =
        IndexMarks.allNodes(plan).filter(node -> isSecret(node) || isSelectList(node)).toList();
    Set<Integer> required =
        views.stream()
            .filter(MissingAnswers::mayShowMore)
            .flatMap(view -> new ColumnLineage(new Query(view, List.of())).calls().stream())
            .map(Term.ModelAnswer::written)
            .collect(Collectors.toSet());
    if (required.isEmpty() && views.stream().noneMatch(SecretViews::approximatesAbove)) {
      return plan;
    }
    return IndexMarks.everywhere(
        plan,
        node -> {
          Rel marked = Rels.mapTerms(node, term -> require(term, required));
          return approximatesAbove(node) ? new Rel.Barrier(marked, true) : marked;
        });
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

  private static Term require(Term term, Set<Integer> required) {
    return Terms.rewrite(
        term,
        part ->
            switch (part) {
              case Term.ModelAnswer call when required.contains(call.written()) ->
                  call.asRequired();
              case Term.Subquery inner ->
                  new Term.Subquery(inner.kind(), inner.query(), require(inner.value(), required));
              default -> part;
            });
  }
}
