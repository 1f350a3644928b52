package dev.lanternfish.planner.rewrite;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage.StoredColumn;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Marks the searches that may use an index, and computes their sought vectors beforehand.
 *
 * <pre>
 * Limit 10                         Limit 10
 *   Sort v &lt;=&gt; ai_embed('x')         Sort via_index(v &lt;=&gt; '{0.1, ...}', the index, 0.95)
 *     Scan                             Scan
 * </pre>
 */
public record MarkIndexedSearches(IndexMarks marks) {
  /**
   * For a plan that has just been normalized.
   *
   * @param evaluate computes a sought vector
   */
  public Rel apply(Rel plan, UnaryOperator<Term> evaluate) {
    List<Rel> nodes = IndexMarks.allNodes(plan).toList();
    Map<Term, Term> values = new HashMap<>();
    Function<Term, Optional<Term>> valueOf =
        sought ->
            sought instanceof Term.Literal
                ? Optional.of(sought)
                : Optional.of(sought)
                    .filter(
                        _ ->
                            isConstant(sought)
                                && nodes.stream().noneMatch(node -> forbidsReplacing(node, sought)))
                    .map(_ -> values.computeIfAbsent(sought, evaluate));
    Rel marked =
        IndexMarks.everywhere(
            plan,
            node ->
                node instanceof Rel.Limit limit
                        && limit.count() > 0
                        && limit.rowsRead() <= TopK.MOST_ROWS
                        && limit.input() instanceof Rel.Sort sort
                        && IndexPlacement.allowsSearch(plan, limit)
                    ? search(sort, valueOf).map(rows -> Rels.withInput(limit, rows)).orElse(node)
                    : node);
    return values.isEmpty()
        ? marked
        : IndexMarks.everywhere(marked, node -> Rels.mapTerms(node, term -> replace(term, values)));
  }

  /**
   * A plan shows its constants, which must not come from hidden rows. And ai_error needs its call.
   */
  private static boolean forbidsReplacing(Rel node, Term sought) {
    return (node instanceof Rel.Barrier barrier && barrier.secret() && Terms.hasSubquery(sought))
        || Rels.terms(node).stream()
            .anyMatch(term -> Terms.anyPart(term, new Term.ModelError(sought)::equals));
  }

  private Optional<Rel> search(Rel.Sort sort, Function<Term, Optional<Term>> valueOf) {
    Ordering first = sort.orderBy().getFirst();
    Term key = first.value();
    Rel below = sort.input();
    while (below instanceof Rel.Compute
        || below instanceof Rel.Filter
        || below instanceof Rel.Barrier) {
      if (below instanceof Rel.Compute compute) {
        key = Terms.inline(key, Terms.definitions(compute.assignments())).orElse(key);
      }
      below = ((Rel.Unary) below).input();
    }
    Measure measure = Measure.of(key).orElse(null);
    if (measure == null
        || !(below instanceof Rel.Scan scan)
        || !IndexMarks.seeksNearest(measure.call(), first.descending() == (measure.sign() > 0))) {
      return Optional.empty();
    }
    List<Term> given = measure.call().arguments();
    List<Term> vectors = Terms.variables(given.getFirst()).isEmpty() ? given.reversed() : given;
    Term sought = vectors.getLast();
    int column =
        uncast(vectors.getFirst()) instanceof Variable stored
            ? scan.variables().indexOf(stored)
            : -1;
    if (column < 0 || !filtersInTheScan(sort.input(), sought)) {
      return Optional.empty();
    }
    Term inlined = key;
    return marks
        .codebooks()
        .apply(new StoredColumn(scan.source(), scan.positions().get(column)))
        .flatMap(
            codebook ->
                valueOf
                    .apply(sought)
                    .map(
                        _ -> {
                          // A subquery that is written again to show the distance would put a join
                          // above the scan.
                          Rels.nodes(sort).stream()
                              .flatMap(node -> Rels.terms(node).stream())
                              .flatMap(term -> Measure.of(term).stream())
                              .flatMap(shown -> shown.call().arguments().stream())
                              .filter(Terms::hasSubquery)
                              .forEach(
                                  again -> {
                                    var _ = valueOf.apply(again);
                                  });
                          List<Ordering> order = new ArrayList<>(sort.orderBy());
                          Term marked =
                              marks.call(
                                  Distance.VIA_INDEX,
                                  List.of(
                                      inlined, new Term.Literal(SqlType.DOUBLE, measure.offset())),
                                  codebook,
                                  SqlType.DOUBLE);
                          order.set(
                              0, new Ordering(marked, first.descending(), first.nullsFirst()));
                          return new Rel.Sort(sort.input(), order);
                        }));
  }

  /** A column of floats is cast when it meets doubles. */
  private static Term uncast(Term vector) {
    return Logic.is(vector, Expr.Form.CAST) ? vector.arguments().getFirst() : vector;
  }

  private static boolean filtersInTheScan(Rel rows, Term sought) {
    return Rels.nodes(rows).stream()
        .filter(Rel.Filter.class::isInstance)
        .map(
            node ->
                replace(
                    ((Rel.Filter) node).condition(), Map.of(sought, Terms.nullOf(sought.type()))))
        .noneMatch(condition -> Terms.hasCalls(condition) || Terms.hasSubquery(condition));
  }

  /** Whether it can be computed beforehand, by itself, with no calls but embeddings. */
  private static boolean isConstant(Term sought) {
    return Terms.variables(sought).isEmpty()
        && !Terms.draws(sought)
        && !Terms.anyPart(
            sought,
            part ->
                switch (part) {
                  case Term.ModelAnswer call -> call.function() != ModelFunction.EMBED;
                  case Term.Subquery subquery ->
                      Terms.hasCalls(subquery)
                          || !Rels.allNodes(subquery.query()).stream()
                              .allMatch(MarkIndexedSearches::standsAlone);
                  default -> false;
                });
  }

  private static boolean standsAlone(Rel node) {
    return switch (node) {
      case Rel.Scan scan -> scan.source() instanceof ScanSource.Table;
      case Rel.Filter _,
          Rel.Compute _,
          Rel.Aggregate _,
          Rel.Sort _,
          Rel.Limit _,
          Rel.Rows _,
          Rel.Barrier _ ->
          true;
      default -> false;
    };
  }

  private static Term replace(Term term, Map<Term, Term> values) {
    return Terms.rewrite(term, part -> values.getOrDefault(part, part));
  }
}
