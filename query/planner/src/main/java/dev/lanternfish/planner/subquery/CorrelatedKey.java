package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A filter's equality with an outer value that holds a subquery, and so cannot be hashed there.
 *
 * @param sides the conjunct's inner side, and then its outer one
 */
record CorrelatedKey(Rel.Filter filter, Term conjunct, Equality sides) {
  /** Empty if the filter has none, or has a plain key too. */
  static Optional<CorrelatedKey> of(Rel.Filter filter) {
    Set<Variable> inner = Rels.variables(filter);
    Set<Variable> outer = Rels.free(filter);
    List<CorrelatedKey> keys =
        Logic.conjuncts(filter.condition()).stream()
            .flatMap(
                one ->
                    Equality.between(one, inner, outer).stream()
                        .map(sides -> new CorrelatedKey(filter, one, sides)))
            .toList();
    return keys.stream().allMatch(key -> Terms.hasSubquery(key.conjunct))
        ? keys.stream().findFirst().filter(key -> Terms.hasSubquery(key.value()))
        : Optional.empty();
  }

  Term value() {
    return sides.right();
  }

  /** The filter with another outer value. */
  Rel filterOn(Term value) {
    Term equality = new Equality(sides.left(), value, sides.nullsEqual()).toTerm();
    return Rels.filter(
        filter.input(),
        Logic.conjuncts(filter.condition()).stream()
            .map(one -> one.equals(conjunct) ? equality : one)
            .toList());
  }
}
