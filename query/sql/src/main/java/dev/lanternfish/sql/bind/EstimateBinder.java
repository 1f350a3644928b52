package dev.lanternfish.sql.bind;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.EstimateCall.End;
import dev.lanternfish.plan.logical.EstimateCall.Kind;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code estimate_} aggregates, and the ends of their intervals. */
final class EstimateBinder {
  private static final String ERROR = "error";
  private static final String RELATIVE_ERROR = "relative_error";
  private static final String BOUNDS = "bounds";
  private static final Map<String, Kind> KINDS =
      Maps.uniqueIndex(List.of(Kind.values()), Kind::sqlName);
  private static final Map<String, End> ENDS =
      Map.of("estimate_low", End.LOW, "estimate_high", End.HIGH);

  private final Scope scope;
  private final Typing typing;

  EstimateBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  static boolean isEstimate(String name) {
    return KINDS.containsKey(name) || ENDS.containsKey(name) || name.equals(EstimateCall.AGGREGATE);
  }

  Term bind(Call call) {
    if (!(ENDS.get(call.name()) instanceof End end)) {
      return bind(call, End.ESTIMATE);
    }
    CallBinder.checkPlain(call);
    if (call.arguments().size() == 1
        && call.named().isEmpty()
        && call.arguments().getFirst() instanceof Call inner
        && KINDS.containsKey(inner.name())) {
      CallBinder.checkSchema(inner);
      return bind(inner, end);
    }
    throw new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the argument of %1$s must be the estimate itself, as in %1$s(estimate_count(error => 0.01))"
            .formatted(call.name()));
  }

  private Term bind(Call call, End end) {
    Kind kind = KINDS.get(call.name());
    if (kind == null
        || call.over() != null
        || call.aggregation().distinct()
        || !call.aggregation().orderBy().isEmpty()) {
      throw SqlException.unsupported(
          kind == null
              ? "a direct call of " + call.name()
              : call.name() + " with DISTINCT, ORDER BY or OVER");
    }
    for (String name : call.named().keySet()) {
      if (kind == Kind.AVG && name.equals(RELATIVE_ERROR)) {
        throw SqlException.unsupported("estimate_avg with " + RELATIVE_ERROR);
      }
      if (!name.equals(ERROR) && !name.equals(kind == Kind.AVG ? BOUNDS : RELATIVE_ERROR)) {
        throw new SqlException(
            SqlState.UNDEFINED_FUNCTION, call.name() + " has no argument named \"" + name + "\"");
      }
    }
    boolean relative = call.named().containsKey(RELATIVE_ERROR);
    if (relative && call.named().containsKey(ERROR)) {
      throw invalid(call.name() + " takes error or relative_error, but not both");
    }
    Term value = scope.level().aggregateInput(() -> value(call, kind));
    AggregateBinder.checkPlace(scope);
    var estimate =
        new EstimateCall(
            kind,
            value,
            error(call, relative ? RELATIVE_ERROR : ERROR, kind),
            relative,
            bounds(call));
    return scope.level().grouping().add(estimate.toAggregate(end));
  }

  /** It is NULL in the rows that FILTER leaves out. */
  private Term value(Call call, Kind kind) {
    Scope inside = scope.in(Clause.AGGREGATE);
    boolean star = call.arguments().equals(List.of(new Expression.Star(List.of())));
    List<Term> given = star ? List.of() : inside.bindAll(call.arguments());
    List<SqlType> types = kind.parameterTypes();
    if (!Typing.fit(given, types)) {
      throw CallBinder.undefined(call.name(), given);
    }
    Term value = types.isEmpty() ? Terms.TRUE : typing.arguments(given, types).getFirst();
    Expression filter = call.aggregation().filter();
    return filter == null
        ? value
        : Terms.choose(
            List.of(inside.condition(filter, "FILTER"), value), Terms.nullOf(value.type()));
  }

  private @Nullable Double error(Call call, String name, Kind kind) {
    if (constant(call, name, SqlType.DOUBLE) instanceof Double error
        && error > 0
        && error < (kind == Kind.AVG ? Double.POSITIVE_INFINITY : 1)) {
      return error;
    }
    if (!call.named().containsKey(name) || typing.isDescribing()) {
      return null;
    }
    throw invalid(
        name + " must be above 0" + (kind == Kind.AVG ? "" : " and below 1, such as 0.01"));
  }

  private EstimateCall.@Nullable Bounds bounds(Call call) {
    if (constant(call, BOUNDS, SqlType.arrayOf(SqlType.DOUBLE)) instanceof List<?> ends
        && ends.size() == 2
        && ends.getFirst() instanceof Double min
        && ends.getLast() instanceof Double max
        && min < max
        && Double.isFinite(max - min)) {
      return new EstimateCall.Bounds(min, max);
    }
    if (!call.named().containsKey(BOUNDS) || typing.isDescribing()) {
      return null;
    }
    throw invalid("bounds must be the least and the greatest value, such as ARRAY[0, 10]");
  }

  private @Nullable Object constant(Call call, String name, SqlType type) {
    return call.named().get(name) instanceof Expression written
        ? typing.constant(typing.cast(scope.bind(written), type, CastContext.ASSIGNMENT), name)
        : null;
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
