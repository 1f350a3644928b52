package dev.lanternfish.planner.subquery;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Writes {@code (SELECT count(*) ...) > 0} and its like as EXISTS, if the rows cost calls. Then the
 * first row settles it. Writes {@code = ANY (ARRAY(...))} as IN, which can use a hash table.
 */
public final class SimplifySubqueries {
  private record Comparison(String operator, long bound) {}

  private static final Set<Comparison> SOME =
      Set.of(new Comparison(">", 0), new Comparison(">=", 1), new Comparison("<>", 0));
  private static final Set<Comparison> NONE =
      Set.of(new Comparison("=", 0), new Comparison("<", 1));

  private SimplifySubqueries() {}

  public static Rel apply(Rel rel) {
    return Rels.rewrite(
        rel, node -> Rels.mapTerms(node, term -> Terms.rewrite(term, SimplifySubqueries::rewrite)));
  }

  private static Term rewrite(Term term) {
    if (term instanceof Term.Call(String function, List<Term> operands, _)
        && function.equals("= any")
        && operands.getLast() instanceof Term.Subquery array
        && array.kind() == Term.Subquery.Kind.ARRAY) {
      return in(operands.getFirst(), array.query(), array.value());
    }
    return ofCount(term);
  }

  /** The comparison is evaluated for each pair of rows, so each side draws before it. */
  private static Term in(Term left, Rel rows, Term element) {
    if (Terms.draws(left)) {
      Assignment drawn = Assignment.of("value", left);
      return new Term.Let(drawn.variable(), left, in(drawn.variable(), rows, element));
    }
    if (Terms.draws(element)) {
      Assignment drawn = Assignment.of("element", element);
      return in(left, new Rel.Compute(rows, List.of(drawn)), drawn.variable());
    }
    return new Term.Subquery(Term.Subquery.Kind.ANY, rows, Logic.compare(left, "=", element));
  }

  private static Term ofCount(Term term) {
    if (!(term instanceof Term.Call(String operator, List<Term> operands, _))
        || operands.size() != 2
        || !(operands.getFirst() instanceof Term.Subquery count)
        || !(operands.getLast() instanceof Term.Literal(_, Long bound))) {
      return term;
    }
    Comparison comparison = new Comparison(operator, bound);
    return countedRows(count)
        .filter(
            rows -> Rels.hasCalls(rows) && (SOME.contains(comparison) || NONE.contains(comparison)))
        .<Term>map(rows -> new Term.Subquery(Term.Subquery.Kind.ANY, rows, Logic.TRUE))
        .map(exists -> SOME.contains(comparison) ? exists : Logic.not(exists))
        .orElse(term);
  }

  private static Optional<Rel> countedRows(Term.Subquery subquery) {
    Rel rel = subquery.query();
    Term value = subquery.value();
    while (rel instanceof Rel.Compute compute && value instanceof Variable) {
      value = Terms.substitute(value, Terms.definitions(compute.assignments()));
      rel = compute.input();
    }
    if (subquery.kind() != Term.Subquery.Kind.SCALAR
        || !(rel instanceof Rel.Aggregate aggregate)
        || !aggregate.keys().isEmpty()
        || !List.of(value).equals(Rels.defined(aggregate))) {
      return Optional.empty();
    }
    Rel.AggregateValue call = aggregate.calls().getFirst();
    return call.function().equals("count") && call.arguments().isEmpty()
        ? Optional.of(
            Rels.filter(
                aggregate.input(), List.of(Objects.requireNonNullElse(call.filter(), Logic.TRUE))))
        : Optional.empty();
  }
}
