package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.function.Signature;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.logical.EnumValues;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Aggregation;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.SortItem;
import dev.lanternfish.sql.syntax.WindowSpecification;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Calls of aggregate and window functions. Each leaves a variable in its expression. */
final class AggregateBinder {
  private final Scope scope;
  private final Typing typing;

  AggregateBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  static void checkPlace(Scope scope) {
    if (!scope.clause().followsGrouping()) {
      throw scope.clause().refuse(SqlState.GROUPING_ERROR, "aggregate functions");
    }
  }

  Term bind(Call call) {
    boolean star = call.arguments().equals(List.of(new Expression.Star(List.of())));
    if (call.name().equals("count") && call.arguments().isEmpty()) {
      throw wrongUse("count(*) must be used to call a parameterless aggregate function");
    }
    return bind(call, star ? List.of() : call.arguments(), UnaryOperator.identity());
  }

  /** {@code adjust} may change the call once its parts are bound. */
  Term bind(Call call, List<Expression> arguments, UnaryOperator<Rel.AggregateValue> adjust) {
    WindowSpecification over = call.over();
    Scope inside = scope.in(over == null ? Clause.AGGREGATE : Clause.WINDOW);
    if (over != null) {
      Rel.AggregateValue value = adjust.apply(value(call, arguments, inside));
      return new WindowBinder(scope).bind(value, over);
    }
    Rel.AggregateValue value = scope.level().aggregateInput(() -> value(call, arguments, inside));
    checkPlace(scope);
    Term result = scope.level().grouping().add(adjust.apply(value));
    return call.aggregation().withinGroup() && !call.arguments().isEmpty()
        ? checkingFraction(scope.bind(call.arguments().getFirst()), result)
        : result;
  }

  /** The aggregate checks a fraction at its first row, which a group may not have. */
  private Term checkingFraction(Term given, Term result) {
    // PostgreSQL does not check an array of them then.
    if (given.type().kind() == Kind.ARRAY) {
      return result;
    }
    Term fraction = typing.argument(given, SqlType.DOUBLE);
    Term outside =
        Terms.or(
            List.of(
                typing.call("<", fraction, new Term.Literal(SqlType.DOUBLE, 0.0)),
                typing.call(">", fraction, new Term.Literal(SqlType.DOUBLE, 1.0))));
    if (Typing.isConstant(outside)
        && !Boolean.TRUE.equals(typing.constant(outside, "a fraction"))) {
      return result;
    }
    Term failure =
        Terms.failure(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "percentile value is not between 0 and 1",
            result.type());
    return Terms.choose(List.of(Terms.not(Terms.isNull(result)), result, outside, failure), result);
  }

  private Rel.AggregateValue value(Call call, List<Expression> written, Scope inside) {
    Aggregation aggregation = call.aggregation();
    Term filter =
        aggregation.filter() == null ? null : inside.condition(aggregation.filter(), "FILTER");
    if (aggregation.withinGroup()) {
      return orderedSet(call, inside, filter);
    }
    List<Term> bound =
        new RowBinder(inside).arguments(call.name(), written, aggregation.distinct());
    Signature signature = typing.resolve(call.name(), bound);
    checkKind(call, signature.kind());
    List<Term> arguments =
        typing.arguments(bound, signature.parameters()).stream()
            .map(aggregation.distinct() ? typing::key : typing::typed)
            .map(term -> call.name().matches("count|min|max") ? Typing.withClearNulls(term) : term)
            .toList();
    List<Ordering> orderBy = new ArrayList<>();
    for (SortItem item : aggregation.orderBy()) {
      int index = written.indexOf(item.value());
      Term key = typing.key(index < 0 ? inside.bind(item.value()) : bound.get(index));
      if (aggregation.distinct() && !bound.contains(key)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      orderBy.add(
          new Ordering(
              aggregation.distinct() ? arguments.get(bound.indexOf(key)) : key,
              item.descending(),
              item.nullsFirst()));
    }
    boolean jsonRows =
        call.name().equals("json_agg") && new RowBinder(inside).isRow(written.getFirst());
    return new Rel.AggregateValue(
        Variable.from(
            call.name(),
            signature.result(),
            EnumValues.sources(new Term.Call(call.name(), arguments, signature.result()))),
        jsonRows ? "json_agg_rows" : call.name(),
        arguments,
        aggregation.distinct(),
        filter,
        orderBy);
  }

  private Rel.AggregateValue orderedSet(Call call, Scope inside, @Nullable Term filter) {
    List<SortItem> items = call.aggregation().orderBy();
    if (Functions.kindOf(call.name()).orElseThrow() == FunctionKind.WINDOW || items.size() > 1) {
      throw SqlException.unsupported("this use of WITHIN GROUP with " + call.name());
    }
    // Only percentiles have a direct argument, and an untyped one is a single fraction.
    List<Term> direct =
        inside.bindAll(call.arguments()).stream()
            .map(term -> Terms.isUntyped(term) ? typing.argument(term, SqlType.DOUBLE) : term)
            .toList();
    List<Term> bound =
        Terms.concat(direct, inside.bindAll(items.stream().map(SortItem::value).toList()));
    Signature signature = typing.resolve(call.name(), bound);
    checkKind(call, signature.kind());
    // A direct argument has one value for a group. This only checks that.
    direct.forEach(
        argument -> scope.level().grouping().fromSubquery(argument, scope.source(), (_, _) -> {}));
    List<Term> arguments = new ArrayList<>(typing.arguments(bound, signature.parameters()));
    arguments.addFirst(typing.key(arguments.removeLast()));
    Ordering order =
        new Ordering(
            arguments.getFirst(), items.getFirst().descending(), items.getFirst().nullsFirst());
    return new Rel.AggregateValue(
        Variable.from(
            call.name(),
            signature.result(),
            EnumValues.sources(new Term.Call(call.name(), arguments, signature.result()))),
        call.name(),
        arguments,
        false,
        filter,
        List.of(order));
  }

  private static void checkKind(Call call, FunctionKind kind) {
    Aggregation aggregation = call.aggregation();
    if (aggregation.withinGroup() != (kind == FunctionKind.ORDERED_SET)) {
      throw wrongUse(
          "WITHIN GROUP is "
              + (aggregation.withinGroup() ? "not allowed" : "required")
              + " for "
              + call.name());
    }
    if (kind == FunctionKind.WINDOW && call.over() == null) {
      throw wrongUse("window function " + call.name() + " requires an OVER clause");
    }
    if (call.over() != null && (aggregation.distinct() || !aggregation.orderBy().isEmpty())) {
      throw SqlException.unsupported("DISTINCT or ORDER BY in the call of a window function");
    }
    if (kind == FunctionKind.WINDOW && aggregation.filter() != null) {
      throw SqlException.unsupported("FILTER for a window function that is not an aggregate");
    }
  }

  private static SqlException wrongUse(String message) {
    return new SqlException(SqlState.WRONG_OBJECT_TYPE, message);
  }
}
