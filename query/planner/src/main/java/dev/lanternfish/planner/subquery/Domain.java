package dev.lanternfish.planner.subquery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The distinct values that the right side of a lateral join takes from the left. They come from a
 * second run of part of the left side, so they may be more than the join meets, but never fewer.
 */
final class Domain {

  /**
   * A source can hold the copies made for earlier subqueries, so each further one may double it.
   */
  private static final int MAX_SOURCE_NODES = 2_000;

  private final List<Variable> outer;
  private final Rel source;

  /** The join's left side must have been through {@link Ties#broken}. */
  Domain(Rel.Join join) {
    this.outer = outer(join);
    this.source = source(join);
    if (Rels.nodes(source).size() > MAX_SOURCE_NODES) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement has too many correlated subqueries that depend on each other");
    }
    if (Rels.anyTerm(source, Terms::isVolatile)) {
      throw SqlException.unsupported(
          "a subquery of this form that depends on a volatile function or on a model above temperature 0");
    }
  }

  /**
   * Rows in which some variables stand for the outer ones.
   *
   * @param values for each outer variable, the one that stands for it
   */
  record Bound(Rel rel, Map<Variable, Variable> values) {}

  /** A new copy of the values. */
  Bound read() {
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel copy = Rels.copy(source, renamed);
    Map<Variable, Variable> values = new LinkedHashMap<>();
    List<Assignment> keys = new ArrayList<>();
    for (Variable variable : outer) {
      keys.add(new Assignment(variable.fresh(), requireNonNull(renamed.get(variable))));
      values.put(variable, keys.getLast().variable());
    }
    return new Bound(new Rel.Aggregate(copy, keys, List.of()), values);
  }

  List<Variable> outer() {
    return outer;
  }

  private static List<Variable> outer(Rel.Join join) {
    return List.copyOf(Sets.intersection(Rels.free(join.right()), Rels.variables(join.left())));
  }

  /**
   * The rows to take the values from: as few as can be if each costs calls or can fail, and else
   * those that are quickest to get.
   */
  static Rel source(Rel.Join join) {
    boolean exact = Rels.hasCalls(join.right()) || Rels.needsItsGuard(join.right());
    Set<Variable> right = Rels.variables(join.right());
    List<Term> guard =
        Logic.conjuncts(join.condition()).stream()
            .filter(conjunct -> !Terms.uses(conjunct, right) && Logic.isTwoValued(conjunct))
            .toList();
    return superset(Rels.filter(join.left(), guard), new HashSet<>(outer(join)), exact);
  }

  private static Rel superset(Rel rel, Set<Variable> needed, boolean exact) {
    switch (rel) {
      case Rel.Filter filter -> {
        // A condition that can raise an error may run again only on the rows that it first saw.
        boolean sameRows = exact && !Rels.anyTerm(filter, Terms::isVolatile);
        List<Term> cheap =
            Logic.conjuncts(filter.condition()).stream()
                .filter(conjunct -> sameRows || !Terms.isAnchored(conjunct))
                .filter(conjunct -> exact || !Terms.hasCalls(conjunct))
                .toList();
        Rel input =
            superset(
                filter.input(), exact ? Sets.union(needed, Terms.variables(cheap)) : needed, exact);
        Set<Variable> lost = Sets.difference(Rels.variables(filter), Rels.variables(input));
        return Rels.filter(
            input, cheap.stream().filter(conjunct -> !Terms.uses(conjunct, lost)).toList());
      }
      case Rel.Compute compute -> {
        List<Assignment> used =
            compute.assignments().stream().filter(one -> needed.contains(one.variable())).toList();
        Collection<Term> values = Terms.definitions(used).values();
        return Rels.compute(
            superset(
                compute.input(),
                Sets.union(needed, Terms.variables(values)),
                exact
                    || values.stream()
                        .anyMatch(value -> Terms.needsItsGuard(value) || Terms.hasCalls(value))),
            used);
      }
      case Rel.Join join when join.kind() != JoinKind.FULL && join.kind() != JoinKind.RIGHT -> {
        Set<Variable> left = Rels.variables(join.left());

        if ((join.kind().keepsEveryLeftRow() || !exact)
            && Collections.disjoint(needed, Sets.difference(Rels.variables(join), left))) {
          return superset(join.left(), needed, exact);
        }
        return join.kind() == JoinKind.INNER && !exact && Collections.disjoint(needed, left)
            ? superset(join.right(), needed, false)
            : rel;
      }
      case Rel.Window window
          when window.orderBy().isEmpty()
              && window.calls().size() == 1
              && window.calls().getFirst().function().equals("row_number") -> {
        // More rows in a partition only add numbers to it.
        Set<Variable> keys = Terms.variables(window.partitionBy());
        Set<Variable> below = Sets.difference(needed, Set.of(window.calls().getFirst().variable()));
        if (below.size() == needed.size()) {
          return superset(window.input(), needed, exact);
        }
        return keys.containsAll(Sets.intersection(below, Rels.variables(window)))
            ? Rels.withInput(window, superset(window.input(), keys, exact))
            : rel;
      }
      default -> {
        return rel;
      }
    }
  }
}
