package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import dev.lanternfish.planner.cost.Selectivity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Orders inner joins greedily: the next join is the one with the smallest result. Joins on a
 * model's answer come after all others, so that the others thin out the rows first.
 */
public final class OrderJoins {
  private final Estimator estimator;
  private final Set<Variable> answers;

  private OrderJoins(Estimator estimator, Set<Variable> answers) {
    this.estimator = estimator;
    this.answers = answers;
  }

  public static Rel apply(Rel rel, Estimator estimator) {
    return new OrderJoins(estimator, Rels.answers(rel)).order(rel);
  }

  private record Part(Rel rel, Set<Variable> variables) {
    Part(Rel rel) {
      this(rel, Rels.variables(rel));
    }
  }

  private record Condition(Term term, Set<Variable> variables, boolean costly) {
    boolean links(Part left, Part right) {
      return !Collections.disjoint(variables, left.variables)
          && !Collections.disjoint(variables, right.variables)
          && variables.stream()
              .allMatch(
                  variable ->
                      left.variables.contains(variable) || right.variables.contains(variable));
    }
  }

  /** In order of preference. */
  private enum Link {
    CHEAP,
    COSTLY,
    NONE
  }

  private record Candidate(
      Part left, Part right, List<Condition> conditions, Link link, double rows) {}

  private boolean isCostly(Term term) {
    return Terms.hasCalls(term) || Terms.uses(term, answers);
  }

  private static boolean isInnerJoin(Rel rel) {
    return rel instanceof Rel.Filter filter
        ? isInnerJoin(filter.input())
        : rel instanceof Rel.Join join && join.kind() == JoinKind.INNER;
  }

  private Rel order(Rel rel) {
    if (!isInnerJoin(rel)) {
      Rel ordered = Rels.mapInputs(rel, this::order);
      return ordered instanceof Rel.Join join && join.kind() == JoinKind.SEMI
          ? sink(join, join.left())
          : ordered;
    }
    List<Part> parts = new ArrayList<>();
    List<Condition> conditions = new ArrayList<>();
    List<Term> above = new ArrayList<>();
    flatten(rel, parts, conditions, above);
    while (parts.size() > 1) {
      Candidate best = best(parts, conditions);
      parts.removeIf(
          part -> part.variables == best.left.variables || part.variables == best.right.variables);
      conditions.removeAll(best.conditions);
      parts.add(
          new Part(
              new Rel.Join(
                  JoinKind.INNER,
                  best.left.rel,
                  best.right.rel,
                  Logic.and(best.conditions.stream().map(Condition::term).toList()))));
    }
    conditions.forEach(condition -> above.add(condition.term));
    return Rels.filter(parts.getFirst().rel, above);
  }

  private void flatten(Rel rel, List<Part> parts, List<Condition> conditions, List<Term> above) {
    if (!isInnerJoin(rel)) {
      parts.add(new Part(order(rel)));
      return;
    }
    Rels.inputs(rel).forEach(input -> flatten(input, parts, conditions, above));
    for (Term conjunct : Logic.conjuncts(Rels.terms(rel).getFirst())) {
      if (Terms.isAnchored(conjunct) && !isJoinOnRandomAnswer(conjunct)) {
        above.add(conjunct);
      } else {
        conditions.add(new Condition(conjunct, Terms.variables(conjunct), isCostly(conjunct)));
      }
    }
  }

  /** Left above the joins, it would take a random answer for each pair of rows. */
  private static boolean isJoinOnRandomAnswer(Term conjunct) {
    return Terms.hasCalls(conjunct) && Equality.of(conjunct).isPresent();
  }

  private Candidate best(List<Part> parts, List<Condition> conditions) {
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      Part left = parts.get(i);
      List<Condition> touching =
          conditions.stream()
              .filter(condition -> !Collections.disjoint(condition.variables, left.variables))
              .toList();
      for (Part right : parts.subList(i + 1, parts.size())) {
        candidates.add(
            candidate(
                left,
                right,
                touching.stream().filter(condition -> condition.links(left, right)).toList()));
      }
    }
    return Collections.min(
        candidates, Comparator.comparing(Candidate::link).thenComparing(Candidate::rows));
  }

  private Candidate candidate(Part left, Part right, List<Condition> linking) {
    Estimate leftSize = estimator.of(left.rel);
    Estimate rightSize = estimator.of(right.rel);
    double pairs = leftSize.rows() * rightSize.rows();
    if (linking.isEmpty()) {
      return new Candidate(left, right, linking, Link.NONE, pairs);
    }
    Link link = linking.stream().allMatch(Condition::costly) ? Link.COSTLY : Link.CHEAP;
    return new Candidate(
        left,
        right,
        linking,
        link,
        pairs
            * Selectivity.ofJoin(
                linking.stream().map(Condition::term).toList(), leftSize, rightSize));
  }

  /** Applies a semi-join to one side of an inner join, if that side has fewer rows to test. */
  private Rel sink(Rel.Join semi, Rel rows) {
    if (rows instanceof Rel.Join inner
        && inner.kind() == JoinKind.INNER
        && !isCostly(semi.condition())
        && !Terms.isAnchored(semi.condition())
        && !Rels.hasCalls(semi.right())) {
      List<Term> condition = List.of(inner.condition());
      if (!Terms.uses(semi.condition(), Rels.variables(inner.right()))
          && isNoLarger(inner.left(), inner)) {
        return Rels.rejoin(inner, sink(semi, inner.left()), inner.right(), condition);
      }
      if (!Terms.uses(semi.condition(), Rels.variables(inner.left()))
          && isNoLarger(inner.right(), inner)) {
        return Rels.rejoin(inner, inner.left(), sink(semi, inner.right()), condition);
      }
    }
    return Rels.rejoin(semi, rows, semi.right());
  }

  private boolean isNoLarger(Rel side, Rel join) {
    return estimator.of(side).rows() <= estimator.of(join).rows() * 1.01;
  }
}
