package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Takes the conditions on outer variables out of a subquery, where that leaves no other use of
 * them. It declines where a call or a guarded term would then be evaluated for rows that no outer
 * row wants.
 */
record PullUpConditions(Set<Variable> outer) {
  record Pulled(Rel rel, List<Term> conditions) {}

  Optional<Pulled> from(Rel rel) {
    if (Collections.disjoint(Rels.free(rel), outer)) {
      return Optional.of(new Pulled(rel, List.of()));
    }
    return switch (rel) {
      case Rel.Filter filter ->
          from(filter.input())
              .map(
                  input -> {
                    List<Term> conditions = new ArrayList<>(input.conditions);
                    return new Pulled(
                        Rels.filter(input.rel, takeCorrelated(filter.condition(), conditions)),
                        conditions);
                  })
              .filter(_ -> !Terms.needsItsGuard(filter.condition()));
      case Rel.Compute compute when isFreeToRun(compute) ->
          from(compute.input())
              .map(input -> new Pulled(Rels.withInput(compute, input.rel), input.conditions));
      case Rel.Aggregate aggregate when !aggregate.keys().isEmpty() -> throughAggregate(aggregate);
      case Rel.Join join -> throughJoin(join);
      default -> Optional.empty();
    };
  }

  private boolean isFreeToRun(Rel node) {
    return Rels.terms(node).stream()
        .noneMatch(term -> Terms.uses(term, outer) || Terms.needsItsGuard(term));
  }

  /** Adds the correlated parts of a condition to the list, and returns the others. */
  private List<Term> takeCorrelated(Term condition, List<Term> correlated) {
    List<Term> others = new ArrayList<>();
    Logic.conjuncts(condition)
        .forEach(conjunct -> (Terms.uses(conjunct, outer) ? correlated : others).add(conjunct));
    return others;
  }

  private Optional<Pulled> throughJoin(Rel.Join join) {
    return from(join.left())
        .flatMap(
            left ->
                from(join.right())
                    .flatMap(
                        right -> {
                          List<Term> conditions = new ArrayList<>(right.conditions);
                          List<Term> own = takeCorrelated(join.condition(), conditions);
                          boolean leftIsKept =
                              join.kind() != JoinKind.FULL
                                  && join.kind() != JoinKind.RIGHT
                                  && join.kind() != JoinKind.SINGLE;
                          if (join.kind() != JoinKind.INNER
                              && !(leftIsKept && conditions.isEmpty())) {
                            return Optional.empty();
                          }
                          conditions.addAll(0, left.conditions);
                          return Optional.of(
                              new Pulled(Rels.rejoin(join, left.rel, right.rel, own), conditions));
                        }));
  }

  /** Each equality with an outer value becomes a grouping key. */
  Optional<Pulled> throughAggregate(Rel.Aggregate aggregate) {
    if (!isFreeToRun(aggregate) || Rels.hasCalls(aggregate)) {
      return Optional.empty();
    }
    return from(aggregate.input())
        .flatMap(
            input -> {
              Set<Variable> inner = Rels.variables(input.rel);
              List<Assignment> keys = new ArrayList<>(aggregate.keys());
              List<Term> conditions = new ArrayList<>();
              for (Term condition : input.conditions) {
                Equality equality = Equality.between(condition, inner, outer).orElse(null);
                if (equality != null) {
                  keys.add(
                      Assignment.of(
                          equality.left() instanceof Variable variable ? variable.name() : "key",
                          equality.left()));
                  conditions.add(
                      new Equality(
                              keys.getLast().variable(), equality.right(), equality.nullsEqual())
                          .toTerm());
                } else if (Terms.uses(condition, inner) || Terms.isVolatile(condition)) {
                  return Optional.empty();
                } else {
                  conditions.add(condition);
                }
              }
              return Optional.of(
                  new Pulled(new Rel.Aggregate(input.rel, keys, aggregate.calls()), conditions));
            });
  }
}
