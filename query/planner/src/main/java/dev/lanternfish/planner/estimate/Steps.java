package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds a relation a step at a time, and then one aggregate over it. */
final class Steps {
  static final Rel.Frame ALL_ROWS = frame(Window.BoundKind.UNBOUNDED_FOLLOWING);
  static final Rel.Frame SO_FAR = frame(Window.BoundKind.CURRENT_ROW);

  private final Map<List<Object>, Rel.AggregateValue> totals = new LinkedHashMap<>();
  private final Map<Term, Term> subqueries = new HashMap<>();
  private Rel rel;

  Steps(Rel rows) {
    rel = rows;
  }

  static Term real(double value) {
    return new Term.Literal(SqlType.DOUBLE, value);
  }

  static Term and(Term... conditions) {
    return Logic.and(List.of(conditions));
  }

  /** A call whose result has the type of its first argument. */
  static Term call(String function, Term... arguments) {
    return new Term.Call(function, List.of(arguments), arguments[0].type());
  }

  private static Rel.Frame frame(Window.BoundKind end) {
    return new Rel.Frame(
        Window.Unit.ROWS,
        new Rel.Bound(Window.BoundKind.UNBOUNDED_PRECEDING, null),
        new Rel.Bound(end, null),
        Window.Exclusion.NO_OTHERS);
  }

  Term compute(String name, Term value) {
    if (value instanceof Term.Literal || value instanceof Variable) {
      return value;
    }
    Assignment computed = Assignment.of(name, value);
    rel = new Rel.Compute(rel, List.of(computed));
    return computed.variable();
  }

  /** Computes a term's subqueries that make no call, so that it can be moved and copied. */
  Term withoutSubqueries(Term term) {
    if (!Terms.opensScope(term)) {
      return term.mapArguments(this::withoutSubqueries);
    }
    return Terms.hasCalls(term)
        ? term
        : subqueries.computeIfAbsent(term, _ -> compute("value", term));
  }

  void filter(Term condition) {
    rel = Rels.filter(rel, List.of(condition));
  }

  /** Counts the rows of a frame that meet a condition. Like windows in a row become one. */
  Term countOver(String name, Term condition, List<Term> partition, Term order, Rel.Frame frame) {
    Variable count = new Variable(name, SqlType.BIGINT);
    List<Ordering> orderBy = List.of(Ordering.ascending(order));
    List<Rel.WindowValue> calls = new ArrayList<>();
    if (rel instanceof Rel.Window last
        && last.partitionBy().equals(partition)
        && last.orderBy().equals(orderBy)
        && !Terms.uses(condition, Rels.defined(last))) {
      calls.addAll(last.calls());
      rel = last.input();
    }
    calls.add(new Rel.WindowValue(count, "count", List.of(), unlessTrue(condition), frame));
    rel = new Rel.Window(rel, partition, orderBy, calls);
    return count;
  }

  /** A result of the aggregate. */
  Variable count(String name, Term condition) {
    return total(new Variable(name, SqlType.BIGINT), "count", List.of(), condition);
  }

  Variable total(String function, Term value) {
    return total(function, value, Logic.TRUE);
  }

  /** A result of the aggregate. The value is computed for all rows, whatever the condition. */
  Variable total(String function, Term value, Term condition) {
    SqlType type = Functions.resolve(function, List.of(value.type())).result();
    return total(new Variable(function, type), function, List.of(value), condition);
  }

  private Variable total(Variable result, String function, List<Term> arguments, Term condition) {
    return totals
        .computeIfAbsent(
            List.of(function, arguments, condition),
            _ ->
                new Rel.AggregateValue(
                    result, function, arguments, false, unlessTrue(condition), List.of()))
        .variable();
  }

  Rel rows() {
    return rel;
  }

  Rel.Aggregate groupBy(List<Assignment> keys) {
    return new Rel.Aggregate(rel, keys, List.copyOf(totals.values()));
  }

  private static @Nullable Term unlessTrue(Term condition) {
    return condition.equals(Logic.TRUE) ? null : condition;
  }
}
