package dev.lanternfish.sql.bind;

import com.google.common.collect.Sets;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The subqueries of a write that stand in a query of one row, which PostgreSQL needs before it
 * writes anything. Only shapes where that is certain are entered, so an unknown one adds nothing.
 */
final class FirstSubqueries {
  private final Set<Rel> found = Sets.newIdentityHashSet();
  private final Set<SharedQuery> entered = new HashSet<>();

  FirstSubqueries(Query written) {
    enter(written.rel(), written.outputs());
  }

  boolean contains(Term.Subquery subquery) {
    return found.contains(subquery.query());
  }

  private void enter(Rel rows, List<? extends Term> values) {
    boolean once = hasAtMostOneRow(rows);
    values.forEach(value -> enter(value, once));
    enter(rows);
  }

  private void enter(Rel rel) {
    switch (rel) {
      case Rel.Compute(Rel input, List<Assignment> assignments) ->
          enter(input, assignments.stream().map(Assignment::value).toList());
      case Rel.Generate generate ->
          enter(
              generate.input(),
              generate.functions().stream().flatMap(each -> each.arguments().stream()).toList());
      case Rel.Rows values when !values.rows().isEmpty() ->
          values.rows().getFirst().forEach(value -> enter(value, true));
      case Rel.SetOperation union when union.kind() == Rel.SetKind.UNION_ALL ->
          enter(union.branches().getFirst().rel(), union.branches().getFirst().outputs());
      case Rel.Shared reading when entered.add(reading.query()) -> enter(reading.query().rel());
      case Rel.Join join when join.kind() == JoinKind.INNER -> {
        enter(join.left());
        enter(join.right());
      }
      case Rel.Join join when join.kind() == JoinKind.LEFT -> enter(join.left());
      case Rel.Filter(Rel input, Term condition) -> enter(input, conjuncts(condition).toList());
      case Rel.Unary unary -> enter(unary.input());
      default -> {}
    }
  }

  private void enter(Term term, boolean once) {
    switch (term) {
      case Term.Subquery subquery -> {
        if (once) {
          found.add(subquery.query());
        }
        if (subquery.kind() == Term.Subquery.Kind.SCALAR) {
          enter(subquery.query(), List.of(subquery.value()));
        }
      }
      case Term.Call call -> call.arguments().forEach(argument -> enter(argument, once));
      // CASE, COALESCE and the like may need their later operands only for a later row.
      case Term.Special special when !special.arguments().isEmpty() ->
          enter(special.arguments().getFirst(), once);
      default -> {}
    }
  }

  /** No row passes before all of them have been evaluated. */
  private static Stream<Term> conjuncts(Term condition) {
    return condition instanceof Term.Special and && and.form() == Expr.Form.AND
        ? and.arguments().stream().flatMap(FirstSubqueries::conjuncts)
        : Stream.of(condition);
  }

  private static boolean hasAtMostOneRow(Rel rel) {
    return switch (rel) {
      case Rel.Rows values -> values.rows().size() <= 1;
      case Rel.Aggregate aggregate -> aggregate.keys().isEmpty();
      case Rel.Limit limit when limit.rowsRead() <= 1 -> true;
      case Rel.Limit _, Rel.Sort _, Rel.Filter _, Rel.Compute _, Rel.Barrier _ ->
          hasAtMostOneRow(((Rel.Unary) rel).input());
      default -> false;
    };
  }
}
