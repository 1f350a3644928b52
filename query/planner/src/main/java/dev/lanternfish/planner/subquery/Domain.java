package dev.lanternfish.planner.subquery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.ModelPredicates;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.PruneUnused;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The distinct values that the right side of a lateral join takes from the left. They come from a
 * second run of part of the left side, so they may be more than the join meets, but never fewer.
 */
final class Domain {

  private final List<Variable> outer;
  private final Rel source;
  private final boolean byRow;

  /** Those of the outer variables that tell the values apart. The others follow from them. */
  private final List<Variable> keys;

  /**
   * @param join its left side can be read again
   * @param more variables of the left side that must tell values apart too
   * @param byRow whether a row's id is among those, so that each row has a run of its own
   */
  Domain(Rel.Join join, List<Variable> more, boolean byRow) {
    this.outer = Stream.concat(outer(join).stream(), more.stream()).distinct().toList();
    this.keys = byRow ? more : outer;
    this.byRow = byRow;
    this.source = PruneUnused.apply(source(join, more), outer);
  }

  private Domain(List<Variable> outer, Rel row) {
    this.outer = outer;
    this.keys = List.of();
    this.byRow = true;
    this.source = row;
  }

  /** One of the values at a time: that in a round's only row, from this column on. */
  Domain inRound(Variable round, int first) {
    return new Domain(
        outer,
        new Rel.Limit(
            new Rel.LastRound(
                round, outer, IntStream.range(first, first + outer.size()).boxed().toList()),
            0,
            1));
  }

  boolean isOneValue() {
    return keys.isEmpty();
  }

  /**
   * Rows in which some variables stand for the outer ones.
   *
   * @param values for each outer variable, the one that stands for it
   */
  record Bound(Rel rel, Map<Variable, Variable> values) {}

  /**
   * A join's left side, such that it gives the same values when it runs again. Its other columns
   * may differ.
   */
  static Rel rereadableLeft(Rel.Join join, List<Variable> more) {
    List<Variable> needed = Stream.concat(outer(join).stream(), more.stream()).toList();
    Rel values = PruneUnused.apply(source(join, more), needed);
    // A call that lost its stored outcome in between could give another, and its row would find no
    // partner.
    if (Rels.hasCalls(PruneUnused.apply(ModelPredicates.leftOut(values), needed))) {
      return Sharing.withAnswers(join.left(), needed);
    }
    return Sharing.canCopy(values) ? join.left() : Sharing.rereadable(join.left());
  }

  /**
   * Shares the left rows if a model decides which values they have. A row that only the second run
   * rejected would seem to have no partner.
   */
  static Rel.Join withPredicatesSettled(Rel.Join join) {
    return dependsOnPredicates(join)
        ? Rels.rejoin(join, Sharing.withAnswers(join.left(), outer(join)), join.right())
        : join;
  }

  /** Whether a lateral join's values are only those of the left rows that a model accepts. */
  private static boolean dependsOnPredicates(Rel.Join join) {
    return Rels.hasCalls(PruneUnused.apply(join.left(), List.of()))
        && Rels.hasCalls(PruneUnused.apply(source(join, List.of()), outer(join)));
  }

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
    return new Bound(
        byRow ? new Rel.Compute(copy, keys) : new Rel.Aggregate(copy, keys, List.of()), values);
  }

  List<Variable> outer() {
    return outer;
  }

  List<Variable> keys() {
    return keys;
  }

  static List<Variable> outer(Rel.Join join) {
    return List.copyOf(Sets.intersection(Rels.free(join.right()), Rels.variables(join.left())));
  }

  /**
   * The rows to take the values from: as few as can be if each costs calls or can fail, and else
   * those that are quickest to get.
   */
  static Rel source(Rel.Join join, List<Variable> more) {
    boolean exact =
        Rels.hasCalls(join.right())
            || Rels.needsItsGuard(join.right())
            || DomainJoin.mayNeverEnd(join.right());
    Set<Variable> right = Rels.variables(join.right());
    List<Term> guard =
        Logic.conjuncts(join.condition()).stream()
            .filter(conjunct -> !Terms.uses(conjunct, right) && Logic.isTwoValued(conjunct))
            .toList();
    Set<Variable> needed = new HashSet<>(outer(join));
    needed.addAll(more);
    return superset(Rels.filter(join.left(), guard), needed, exact);
  }

  static Rel superset(Rel rel, Set<Variable> needed, boolean exact) {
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
      case Rel.Window window when Collections.disjoint(needed, Rels.defined(window)) -> {
        return superset(window.input(), needed, exact);
      }
      case Rel.Sort sort -> {
        return superset(sort.input(), needed, exact);
      }
      default -> {
        return rel;
      }
    }
  }
}
