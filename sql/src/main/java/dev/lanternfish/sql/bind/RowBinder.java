package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.CastContext;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** There is no row type. These are the uses of one that reduce to its fields. */
final class RowBinder {
  /** The JDBC driver's key queries use this. Its row of (x, n) is represented by its x. */
  static final String EXPAND_ARRAY = "_pg_expandarray";

  private static final Set<String> TO_JSON = Set.of("to_json", "to_jsonb", "json_agg", "jsonb_agg");

  /** Kinds whose equal values may print differently, as 1.0 and 1.00 do. */
  private static final Set<Kind> MANY_SPELLINGS =
      EnumSet.of(
          Kind.NUMERIC, Kind.REAL, Kind.DOUBLE, Kind.INTERVAL, Kind.JSON, Kind.JSONB, Kind.ARRAY);

  private final Scope scope;
  private final Typing typing;

  RowBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  /**
   * A function's arguments. Those that make JSON take a table's whole row, and count takes a row of
   * values.
   */
  List<Term> arguments(String function, List<Expression> written) {
    if (function.equals("count")
        && written.size() == 1
        && written.getFirst() instanceof Expression.Row row) {
      return List.of(identity(scope.bindAll(row.fields())));
    }
    Optional<List<Field>> row =
        TO_JSON.contains(function) && written.size() == 1
            ? scope.wholeRow(written.getFirst())
            : Optional.empty();
    return row.map(fields -> List.of(json(fields))).orElseGet(() -> scope.bindAll(written));
  }

  /** A text that is never NULL, and equal for two rows exactly if the rows are not distinct. */
  private Term identity(List<Term> fields) {
    for (SqlType type : Terms.types(fields)) {
      if (MANY_SPELLINGS.contains(type.kind()) && type.precision() == SqlType.UNBOUNDED) {
        throw SqlException.unsupported("counting rows that have a field of type " + type);
      }
    }
    return typing.cast(
        typing.call("json_build_array", fields.toArray(Term[]::new)),
        SqlType.TEXT,
        CastContext.EXPLICIT);
  }

  private Term json(List<Field> fields) {
    List<Term> parts = new ArrayList<>(List.of(Terms.text("{")));
    for (Field field : fields) {
      parts.add(Terms.text(parts.size() > 1 ? "," : ""));
      parts.addAll(
          List.of(jsonText(Terms.text(field.name())), Terms.text(":"), jsonText(field.value())));
    }
    parts.add(Terms.text("}"));
    return typing.cast(
        typing.call("concat", parts.toArray(Term[]::new)), SqlType.JSON, CastContext.EXPLICIT);
  }

  private Term jsonText(Term value) {
    Term text = typing.cast(typing.call("to_json", value), SqlType.TEXT, CastContext.EXPLICIT);
    return Terms.coalesce(List.of(text, Terms.text("null")));
  }

  /** {@code (table).column} or {@code (set_function(...)).column}. */
  Term field(Expression.FieldOf access) {
    if (access.operand() instanceof Call call
        && call.name().equals(EXPAND_ARRAY)
        && access.name().matches("[xn]")) {
      return expandArray(call, access.name());
    }
    if (access.operand() instanceof Call call && FunctionTableBinder.returnsSet(call)) {
      List<Variable> columns =
          new CallBinder(scope).generate(call.name(), scope.bindAll(call.arguments()));
      return named(Output.of(Rel.ONE_ROW, columns).fields(), access.name());
    }
    if (access.name().equals("x") && scope.findings().expandsArrays()) {
      return scope.bind(access.operand());
    }
    return named(scope.wholeRow(access.operand()).orElse(List.of()), access.name());
  }

  Term expandArray(Call call, String field) {
    scope.findings().noteArrayExpansion();
    List<Expression> array = call.arguments();
    return scope.bind(
        field.equals("n")
            ? Call.of(
                "generate_subscripts",
                Terms.concat(array, List.of(new Expression.NumberLiteral("1"))))
            : Call.of("unnest", array));
  }

  private static Term named(List<Field> fields, String name) {
    return Source.find(fields, name)
        .orElseThrow(() -> SqlException.unsupported("a row as a value"))
        .value();
  }
}
