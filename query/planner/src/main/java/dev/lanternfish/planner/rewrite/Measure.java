package dev.lanternfish.planner.rewrite;

import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A term that is {@code offset + sign * call}, where the call compares two vectors. */
record Measure(Term.Call call, int sign, double offset) {
  /** Taking a measure from a larger constant could round unequal values to ties. */
  private static final double LARGEST_OFFSET = 100;

  static Optional<Measure> of(Term term) {
    if (!(term instanceof Term.Call call) || Terms.isVolatile(term)) {
      return Optional.empty();
    }
    List<Term> operands = call.arguments();
    if (Distance.named(call.function()).isPresent()) {
      return Optional.of(new Measure(call, 1, 0));
    }
    Double from =
        !call.function().equals("-")
            ? null
            : operands.size() == 1 ? (Double) 0.0 : number(operands.getFirst());
    return from == null || !(Math.abs(from) <= LARGEST_OFFSET)
        ? Optional.empty()
        : of(operands.getLast())
            .map(inner -> new Measure(inner.call, -inner.sign, from - inner.offset));
  }

  static @Nullable Double number(Term term) {
    return term instanceof Term.Literal(_, Double value) ? value : null;
  }
}
