package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate that only wants to know whether any row of a group passes a model's test, so that
 * its calls can stop at the first that does.
 *
 * @param test over the rows and answers of {@code calls}
 */
public record AnyRow(Rel.Aggregate aggregate, Rel.Calls calls, Term test) {
  private static final String FUNCTION = "bool_or";

  /** An aggregate of this form, before its calls are lifted. */
  public static Rel.Aggregate passes(Rel rows, List<Assignment> keys, Term test, Variable result) {
    return new Rel.Aggregate(
        rows,
        keys,
        List.of(
            new Rel.AggregateValue(
                result, FUNCTION, List.of(Logic.isTrue(test)), false, null, List.of())));
  }

  public static Optional<AnyRow> of(Rel rel) {
    if (!(rel instanceof Rel.Aggregate aggregate)
        || !(aggregate.input() instanceof Rel.Calls calls)
        || aggregate.keys().isEmpty()
        || aggregate.calls().size() != 1) {
      return Optional.empty();
    }
    Rel.AggregateValue value = aggregate.calls().getFirst();
    boolean fits =
        value.function().equals(FUNCTION)
            && calls.steps().stream().allMatch(step -> step.keep() == null)
            && aggregate.keys().stream()
                .noneMatch(key -> Terms.uses(key.value(), Rels.defined(calls)));
    Term argument = fits ? value.arguments().getFirst() : Logic.FALSE;
    Term test = value.filter() == null ? argument : Logic.when(value.filter(), argument);
    return fits ? Optional.of(new AnyRow(aggregate, calls, test)) : Optional.empty();
  }

  public List<Term> keys() {
    return aggregate.keys().stream().map(Assignment::value).toList();
  }
}
