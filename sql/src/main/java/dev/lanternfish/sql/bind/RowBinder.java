package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.CastContext;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** There is no row type. These are the uses of one that reduce to its fields. */
final class RowBinder {
  /** The JDBC driver's key queries use this. Its row of (x, n) is represented by its x. */
  static final String EXPAND_ARRAY = "_pg_expandarray";

  private static final Set<String> TO_JSON = Set.of("to_json", "to_jsonb", "json_agg", "jsonb_agg");

  private final Scope scope;
  private final Typing typing;

  RowBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  /** A function's arguments. Those that make JSON take a table's whole row as an object. */
  List<Term> arguments(String function, List<Expression> written) {
    Optional<List<Field>> row =
        TO_JSON.contains(function) && written.size() == 1
            ? scope.wholeRow(written.getFirst())
            : Optional.empty();
    return row.map(fields -> List.of(json(fields))).orElseGet(() -> scope.bindAll(written));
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
    if (access.operand() instanceof Call call && call.name().equals(EXPAND_ARRAY) && access.name().matches("[xn]")) {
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
