package dev.lanternfish.sql.bind;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Iteration;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Optional;

/**
 * A recursive query whose step is only a condition and a select list over its own last row, such as
 * a counter. It needs no unrolling.
 */
final class RowByRow {
  private RowByRow() {}

  /** All rows, with their round as a last column, if the second round has that form. */
  static Optional<Output> of(Output first, Output second) {
    if (!(second.rel()
            instanceof
            Rel.Filter(Rel.Compute(Rel previous, List<Assignment> columns), Term condition))
        || previous != first.rel()) {
      return Optional.empty();
    }
    List<Variable> inputs = columns.stream().map(Assignment::variable).toList();
    if (!Terms.concat(second.values(), List.of(condition)).stream()
        .allMatch(term -> readsOnly(term, inputs))) {
      return Optional.empty();
    }
    Iteration step =
        new Iteration(
            Typing.toExpr(condition, inputs::indexOf),
            second.values().stream().map(value -> Typing.toExpr(value, inputs::indexOf)).toList());
    List<Variable> variables =
        Terms.concat(
            first.fields().stream()
                .map(field -> new Variable(field.name(), field.value().type()))
                .toList(),
            List.of(new Variable("round", SqlType.INTEGER)));
    Rel.Generator rounds =
        new Rel.Generator(
            Iteration.FUNCTION,
            Terms.concat(List.of(Terms.text(step.toJson())), first.values()),
            variables);
    return Optional.of(
        Output.of(new Rel.Generate(first.rel(), List.of(rounds), null, false), variables));
  }

  private static boolean readsOnly(Term term, List<Variable> inputs) {
    return switch (term) {
      case Term.Literal _, Term.Call _, Term.Special _ ->
          term.arguments().stream().allMatch(argument -> readsOnly(argument, inputs));
      case Variable variable -> inputs.contains(variable);
      default -> false;
    };
  }
}
