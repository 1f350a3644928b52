package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Rel.JoinKind;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where answers are aggregated and the groups are then joined by their keys, asks only about the
 * groups that have a partner. Those calls cannot wait for the join, so the other side is read a
 * second time, for a semi-join below the aggregate. Partitions of a window are groups too.
 */
public final class SkipUnjoinedGroups {
  private SkipUnjoinedGroups() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Join join && join.kind() != JoinKind.FULL ? reduce(join) : node);
  }

  private static Rel reduce(Rel.Join join) {
    // A mark join tells NULL from false by rows that have no partner.
    List<Term> conjuncts =
        Logic.conjuncts(join.condition()).stream()
            .filter(conjunct -> join.kind() != JoinKind.MARK || Logic.isTwoValued(conjunct))
            .toList();
    boolean needsEveryLeftRow = join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI;
    Rel left = needsEveryLeftRow ? join.left() : reduce(join.left(), join.right(), conjuncts);
    return Rels.rejoin(
        join, left, reduce(join.right(), join.left(), conjuncts), List.of(join.condition()));
  }

  private static Rel reduce(Rel side, Rel other, List<Term> conjuncts) {
    if (!Rels.anyTerm(side, Terms::hasCalls)
        || Rels.anyTerm(other, Terms::hasCalls)
        || !Rels.isRepeatable(other)) {
      return side;
    }
    List<Equality> keys =
        conjuncts.stream()
            .filter(conjunct -> !Terms.hasCalls(conjunct) && !Terms.needsItsGuard(conjunct))
            .flatMap(
                conjunct ->
                    Equality.between(conjunct, Rels.variables(side), Rels.variables(other))
                        .stream())
            .toList();
    return restrict(side, keys, other, false);
  }

  /**
   * Takes the keys down as far as there are calls below. {@code grouped} is whether a node above
   * needs whole groups.
   */
  private static Rel restrict(Rel rel, List<Equality> keys, Rel other, boolean grouped) {
    if (keys.isEmpty()) {
      return rel;
    }
    List<Equality> lowered = Rels.anyTerm(rel, Terms::hasCalls) ? lower(rel, keys) : List.of();
    if (!lowered.isEmpty()) {
      boolean groups = grouped || rel instanceof Rel.Aggregate || rel instanceof Rel.Window;
      return Rels.mapInputs(rel, input -> restrict(input, lowered, other, groups));
    }
    if (!grouped) {
      return rel;
    }
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel partners = Rels.copy(other, renamed);
    return new Rel.Join(
        JoinKind.SEMI,
        rel,
        partners,
        Terms.substitute(Logic.and(keys.stream().map(Equality::toTerm).toList()), renamed));
  }

  /** Those of the keys that select the same rows when they are tested below the node. */
  private static List<Equality> lower(Rel node, List<Equality> keys) {
    Map<Variable, Term> definitions =
        Terms.definitions(node instanceof Rel.Aggregate aggregate ? aggregate.keys() : List.of());
    return keys.stream()
        .filter(
            key ->
                switch (node) {
                  case Rel.Window window ->
                      window.partitionBy().containsAll(Terms.variables(key.left()));
                  case Rel.Aggregate _, Rel.Compute _, Rel.Filter _ -> true;
                  default -> false;
                })
        .map(
            key ->
                new Equality(
                    Terms.substitute(key.left(), definitions), key.right(), key.nullsEqual()))
        .filter(
            key ->
                !Terms.uses(key.left(), Rels.defined(node))
                    && !Terms.hasCalls(key.left())
                    && !Terms.isVolatile(key.left()))
        .toList();
  }
}
