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
 * a counter. It needs no unrolling. A subquery in it is computed once, and handed from row to row.
 */
final class RowByRow {
  private RowByRow() {}

  /**
   * All rows, with their round as a last column, if the second round has that form.
   *
   * @param correlated whether a subquery of the second round may read that round's row
   */
  static Optional<Output> of(Output first, Output second, boolean correlated) {
    if (!(second.rel()
            instanceof
            Rel.Filter(Rel.Compute(Rel previous, List<Assignment> columns), Term condition))
        || previous != first.rel()) {
      return Optional.empty();
    }
    List<Term> parts = Terms.concat(second.values(), List.of(condition));
    List<Term> subqueries =
        parts.stream()
            .flatMap(Terms::inputs)
            .filter(
                input ->
                    !correlated
                        && input instanceof Term.Subquery subquery
                        && subquery.kind() != Term.Subquery.Kind.ANY)
            .toList();
    List<Term> inputs =
        Terms.concat(columns.stream().map(Assignment::variable).toList(), subqueries);
    if (!parts.stream().allMatch(term -> readsOnly(term, inputs))) {
      return Optional.empty();
    }
    Iteration step =
        new Iteration(
            Typing.toExpr(condition, inputs::indexOf),
            Terms.concat(second.values(), subqueries).stream()
                .map(value -> Typing.toExpr(value, inputs::indexOf))
                .toList());
    List<Variable> results =
        first.fields().stream()
            .map(field -> new Variable(field.name(), field.value().type()))
            .toList();
    List<Assignment> bounds =
        subqueries.stream().map(each -> Assignment.of("bound", each)).toList();
    List<Variable> handedOn = bounds.stream().map(Assignment::variable).toList();
    List<Variable> round = List.of(new Variable("round", SqlType.INTEGER));
    Rel.Generator rounds =
        new Rel.Generator(
            Iteration.FUNCTION,
            Terms.concat(
                List.of(Terms.text(step.toJson())), Terms.concat(first.values(), handedOn)),
            Terms.concat(
                results, Terms.concat(handedOn.stream().map(Variable::fresh).toList(), round)));
    return Optional.of(
        Output.of(
            new Rel.Generate(new Rel.Compute(first.rel(), bounds), List.of(rounds), null, false),
            Terms.concat(results, round)));
  }

  private static boolean readsOnly(Term term, List<Term> inputs) {
    return switch (term) {
      case Term.Literal _, Term.Call _, Term.Special _ ->
          term.arguments().stream().allMatch(argument -> readsOnly(argument, inputs));
      default -> inputs.contains(term);
    };
  }
}
