package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The right side of a join that gives each left row at most one group of an aggregate.
 *
 * @param links pick a left row's partners among the aggregate's input rows
 * @param values the right side's variables, in terms of the aggregate's
 * @param conditions all others that a group must meet, in the same terms
 */
record JoinedGroups(
    Rel.Aggregate aggregate, List<Term> links, Map<Variable, Term> values, List<Term> conditions) {

  static Optional<JoinedGroups> of(Rel.Join join) {
    return of(join.right())
        .flatMap(groups -> groups.where(join.condition()).linkedTo(Rels.variables(join.left())));
  }

  private static Optional<JoinedGroups> of(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate aggregate -> {
        Map<Variable, Term> own = new LinkedHashMap<>();
        Rels.defined(aggregate).forEach(variable -> own.put(variable, variable));
        yield Optional.of(new JoinedGroups(aggregate, List.of(), own, List.of()));
      }
      case Rel.Filter filter -> of(filter.input()).map(below -> below.where(filter.condition()));
      case Rel.Compute compute -> of(compute.input()).map(below -> below.with(compute));
      default -> Optional.empty();
    };
  }

  private JoinedGroups where(Term condition) {
    List<Term> all = new ArrayList<>(conditions);
    all.addAll(Logic.conjuncts(Terms.substitute(condition, values)));
    return new JoinedGroups(aggregate, links, values, all);
  }

  private JoinedGroups with(Rel.Compute compute) {
    Map<Variable, Term> all = new LinkedHashMap<>(values);
    compute
        .assignments()
        .forEach(one -> all.put(one.variable(), Terms.substitute(one.value(), values)));
    return new JoinedGroups(aggregate, links, all, conditions);
  }

  /** Empty unless each key is equal to a value of the left row. */
  private Optional<JoinedGroups> linkedTo(Set<Variable> left) {
    List<Term> others = new ArrayList<>(conditions);
    List<Term> found = new ArrayList<>();
    for (Assignment key : aggregate.keys()) {
      Term link = others.stream().filter(term -> gives(term, key, left)).findFirst().orElse(null);
      if (link == null || Terms.hasCalls(key.value()) || Terms.needsItsGuard(key.value())) {
        return Optional.empty();
      }
      others.remove(link);
      found.add(Terms.substitute(link, Map.of(key.variable(), key.value())));
    }
    return Optional.of(new JoinedGroups(aggregate, found, values, others));
  }

  private static boolean gives(Term condition, Assignment key, Set<Variable> left) {
    return !Terms.hasCalls(condition)
        && Equality.between(condition, left, Set.of(key.variable()))
            .filter(equality -> equality.right().equals(key.variable()))
            .isPresent();
  }
}
