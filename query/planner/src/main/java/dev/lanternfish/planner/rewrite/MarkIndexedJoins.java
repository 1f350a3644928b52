package dev.lanternfish.planner.rewrite;

import com.google.common.collect.Iterables;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.ColumnLineage.StoredColumn;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Adds an index to each {@link Distance#AMONG_BEST} whose join may miss some pairs. */
public record MarkIndexedJoins(IndexMarks marks, Estimator estimator) {
  /** For a plan in which {@link MatchNearest} has marked the joins. */
  public Rel apply(Rel plan) {
    var lineage = new ColumnLineage(new Query(plan, List.of()));
    // Decided on the plan as it is. A hint's variables tell it from those of other joins.
    Map<Term, Term> marked = new HashMap<>();
    for (Rel.Join join : Iterables.filter(IndexMarks.allNodes(plan).toList(), Rel.Join.class)) {
      for (Term hint : Logic.conjuncts(join.condition())) {
        mark(plan, join, hint, lineage).ifPresent(indexed -> marked.put(hint, indexed));
      }
    }
    return IndexMarks.everywhere(
        plan,
        node ->
            node instanceof Rel.Join
                ? Rels.mapTerms(
                    node,
                    condition -> Terms.rewrite(condition, part -> marked.getOrDefault(part, part)))
                : node);
  }

  private Optional<Term> mark(Rel plan, Rel.Join join, Term hint, ColumnLineage lineage) {
    if (!(hint instanceof Term.Call(String name, List<Term> given, _)
        && name.equals(Distance.AMONG_BEST)
        && given.size() == 5
        && given.get(0) instanceof Term.Call measure
        && given.get(1) instanceof Term.Literal(_, Boolean largest)
        && IndexMarks.seeksNearest(measure, largest)
        && given.get(2) instanceof Term.Literal(_, Double bound)
        && given.get(3) instanceof Term.Literal(_, Long count))) {
      return Optional.empty();
    }
    List<Term> searchedFirst =
        given.get(4).equals(Logic.TRUE) ? measure.arguments().reversed() : measure.arguments();
    if (!(bound.isInfinite()
        ? IndexPlacement.allowsBestPartners(plan, join, sideOf(join, searchedFirst.getFirst()))
        : IndexPlacement.allowsPairs(plan, join))) {
      return Optional.empty();
    }
    return searchedFirst.stream()
        .limit(count == 0 ? 2 : 1)
        .flatMap(
            vector ->
                storedAs(vector, lineage)
                    .flatMap(marks.codebooks())
                    .map(
                        codebook -> {
                          List<Term> arguments = new ArrayList<>(given);
                          arguments.add(
                              searchesWholeTable(join, vector, measure) ? Logic.FALSE : Logic.TRUE);
                          return marks.call(name, arguments, codebook, SqlType.BOOLEAN);
                        })
                    .stream())
        .findFirst();
  }

  private static Optional<StoredColumn> storedAs(Term vector, ColumnLineage lineage) {
    Set<Term> seen = new HashSet<>();
    for (Term term = vector; term instanceof Variable variable && seen.add(term); ) {
      List<Term> sources = lineage.madeFrom(variable);
      if (sources.size() != 1) {
        return sources.isEmpty() ? lineage.of(variable).stream().findFirst() : Optional.empty();
      }
      term = sources.getFirst();
    }
    return Optional.empty();
  }

  /** Whether each row of the other side may meet nearly all of this vector's table. */
  private boolean searchesWholeTable(Rel.Join join, Term vector, Term measure) {
    Rel side = sideOf(join, vector);
    return SharedQueries.nodes(side).stream().allMatch(node -> keepsEveryVector(node, vector))
        && Logic.conjuncts(join.condition()).stream()
            .allMatch(each -> asksForNearness(each, measure) || comparesIds(each, side));
  }

  private static Rel sideOf(Rel.Join join, Term vector) {
    return Terms.uses(vector, Rels.variables(join.left())) ? join.left() : join.right();
  }

  private static boolean keepsEveryVector(Rel node, Term vector) {
    return switch (node) {
      case Rel.Filter filter -> filter.condition().equals(Logic.not(Logic.isNull(vector)));
      case Rel.Scan _, Rel.Compute _, Rel.Barrier _, Rel.Numbered _, Rel.Shared _ -> true;
      default -> false;
    };
  }

  /** The hint itself, or a bound on the measure. */
  private static boolean asksForNearness(Term condition, Term measure) {
    return (condition instanceof Term.Call call && call.function().equals(Distance.AMONG_BEST))
        || MatchNearest.Bound.of(condition)
            .filter(
                bound ->
                    bound.call().equals(measure)
                        && IndexMarks.seeksNearest(bound.call(), bound.largest()))
            .isPresent();
  }

  /** As {@code a.id < b.id} does, and {@code a.topic <> b.topic} does not. */
  private boolean comparesIds(Term condition, Rel side) {
    Estimate rows = estimator.of(side);
    List<Term> own = condition.arguments().stream().filter(Rels.variables(side)::contains).toList();
    return condition instanceof Term.Call call
        && call.function().matches("<>|[<>]=?")
        && call.arguments().stream().allMatch(Variable.class::isInstance)
        && own.size() == 1
        && rows.distinct(own) > rows.rows() / 2;
  }
}
