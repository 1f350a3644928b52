package dev.lanternfish.planner.estimate;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;

/**
 * Repeats a filter on the plain keys of an estimate below it. Its preliminary steps then neither
 * count nor ask about the strata that the filter drops. Those that stay keep their samples.
 */
public final class NarrowStrata {
  private NarrowStrata() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Filter filter && readsAnEstimate(filter)
                ? Rels.withInput(
                    filter, narrow(filter.input(), Logic.conjuncts(filter.condition())))
                : node);
  }

  private static boolean readsAnEstimate(Rel rows) {
    return switch (rows) {
      case Rel.Filter _, Rel.Compute _, Rel.Sort _ -> readsAnEstimate(((Rel.Unary) rows).input());
      case Rel.Aggregate groups ->
          EstimateCall.isIn(groups) && !(groups.input() instanceof Rel.Expand);
      default -> false;
    };
  }

  private static Rel narrow(Rel rows, List<Term> conditions) {
    Rel input = ((Rel.Unary) rows).input();
    return Rels.withInput(
        rows,
        switch (rows) {
          case Rel.Aggregate groups -> Rels.filter(input, onStrata(groups, conditions));
          case Rel.Compute compute -> narrow(input, inlined(conditions, compute.assignments()));
          default -> narrow(input, conditions);
        });
  }

  private static List<Term> onStrata(Rel.Aggregate groups, List<Term> conditions) {
    List<Variable> strata =
        Population.split(groups).strata().stream()
            .map(Assignment::variable)
            .filter(key -> !key.type().hasSpellings())
            .toList();
    List<Term> safe =
        conditions.stream()
            .filter(one -> strata.containsAll(Terms.variables(one)) && Terms.cannotFail(one))
            .toList();
    return inlined(safe, groups.keys()).stream()
        .filter(one -> !Terms.isAnchored(one) && !Terms.anyPart(one, Terms::opensScope))
        .toList();
  }

  private static List<Term> inlined(List<Term> conditions, List<Assignment> assignments) {
    return conditions.stream()
        .map(one -> Terms.substitute(one, Terms.definitions(assignments)))
        .filter(Terms::canInline)
        .toList();
  }
}
