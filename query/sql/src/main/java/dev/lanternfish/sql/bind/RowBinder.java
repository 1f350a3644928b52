package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Call;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** There is no row type. These are the uses of one that reduce to its fields. */
final class RowBinder {
  /** The JDBC driver's key queries use this. Its row of (x, n) is represented by its x. */
  static final String EXPAND_ARRAY = "_pg_expandarray";

  /** The functions that take a value of any type, and print it. */
  private static final Pattern PRINTING =
      Pattern.compile(
          "to_jsonb?|jsonb?_(agg|object_agg|build_object|build_array)|concat(_ws)?|format|quote_(literal|nullable)");

  /** Kinds whose equal values may print differently, as 1.0 and 1.00 do. */
  private static final Set<Kind> MANY_SPELLINGS =
      EnumSet.of(
          Kind.NUMERIC, Kind.REAL, Kind.DOUBLE, Kind.JSON, Kind.JSONB, Kind.CHAR, Kind.ARRAY);

  private final Scope scope;
  private final Typing typing;

  RowBinder(Scope scope) {
    this.scope = scope;
    this.typing = scope.typing();
  }

  /** A function's arguments. A row may be counted, or be given to a function that prints it. */
  List<Term> arguments(String function, List<Expression> written, boolean distinct) {
    if (function.equals("count") && written.size() == 1 && isRow(written.getFirst())) {
      WholeRow row = row(written.getFirst());
      return List.of(row.ifPresent(distinct ? identity(row.values()) : Terms.TRUE));
    }
    if (function.matches("array_to_json|to_jsonb?")
        && written.size() == 1
        && written.getFirst() instanceof Call rows
        && rows.name().equals("array_agg")
        && !rows.aggregation().distinct()
        && rows.arguments().size() == 1
        && isRow(rows.arguments().getFirst())) {
      // An array of rows prints as the array of their JSON does.
      List<Expression> each = List.of(Call.of("to_json", rows.arguments()));
      return List.of(
          scope.bind(
              new Call(rows.function(), each, rows.named(), rows.aggregation(), rows.over())));
    }
    if (!PRINTING.matcher(function).matches()) {
      return scope.bindAll(written);
    }
    return written.stream()
        .map(
            argument ->
                !isRow(argument)
                    ? new ExpressionBinder(scope).printable(argument)
                    : function.contains("json") ? json(row(argument)) : text(argument))
        .toList();
  }

  boolean isRow(Expression expression) {
    return expression instanceof Expression.Row || scope.hasWholeRow(expression);
  }

  /** What is written inside ROW(...), where {@code t.*} stands for its columns. */
  List<Term> members(List<Expression> written) {
    return written.stream()
        .flatMap(
            member ->
                member instanceof Expression.Star star
                    ? inOrder(scope.star(star.qualifier())).stream()
                    : Stream.of(scope.bind(member)))
        .toList();
  }

  private static List<Term> inOrder(List<Field> fields) {
    FileStars.requirePlaces(fields, "a row as a value");
    return fields.stream().map(Field::value).toList();
  }

  private WholeRow row(Expression written) {
    if (!(written instanceof Expression.Row(List<Expression> values))) {
      return scope.wholeRow(written);
    }
    List<Term> fields = members(values);
    return new WholeRow(
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Field("f" + (i + 1), fields.get(i)))
            .toList(),
        Terms.TRUE);
  }

  /** A row's fields, or a single value as a row of one. */
  List<Term> fields(Expression written) {
    return isRow(written) ? row(written).values() : List.of(scope.bind(written));
  }

  /** A row as a cast to text spells it. */
  Term text(Expression written) {
    WholeRow row = row(written);
    return row.ifPresent(typing.call("row_text", inOrder(row.fields()).toArray(Term[]::new)));
  }

  /** A text that is never NULL, and equal for two rows exactly if the rows are not distinct. */
  private Term identity(List<Term> fields) {
    for (SqlType type : Terms.types(fields)) {
      if (type.kind() == Kind.INTERVAL
          || (MANY_SPELLINGS.contains(type.kind()) && type.precision() == SqlType.UNBOUNDED)) {
        throw SqlException.unsupported("counting rows that have a field of type " + type);
      }
    }
    return typing.cast(
        typing.call("json_build_array", fields.toArray(Term[]::new)),
        SqlType.TEXT,
        CastContext.EXPLICIT);
  }

  private Term json(WholeRow row) {
    List<Term> parts = new ArrayList<>(List.of(Terms.text("{")));
    for (Field field : row.fields()) {
      parts.add(Terms.text(parts.size() > 1 ? "," : ""));
      parts.addAll(
          List.of(jsonText(Terms.text(field.name())), Terms.text(":"), jsonText(field.value())));
    }
    parts.add(Terms.text("}"));
    return row.ifPresent(
        typing.cast(
            typing.call("concat", parts.toArray(Term[]::new)), SqlType.JSON, CastContext.EXPLICIT));
  }

  private Term jsonText(Term value) {
    Term text =
        typing.cast(
            typing.call("to_json", typing.typed(value)), SqlType.TEXT, CastContext.EXPLICIT);
    return Terms.coalesce(List.of(text, Terms.text("null")));
  }

  /** {@code (table).column} or {@code (set_function(...)).column}. */
  Term field(Expression.FieldOf access) {
    if (access.operand() instanceof Call call
        && call.name().equals(EXPAND_ARRAY)
        && access.name().matches("[xn]")) {
      return expandArray(call, access.name());
    }
    boolean expanded =
        access.name().equals("x")
            && scope.findings().expandsArrays()
            && !returnsSet(access.operand());
    return expanded
        ? scope.bind(access.operand())
        : Source.find(allFields(access.operand()), access.name())
            .orElseThrow(RowBinder::refusal)
            .value();
  }

  /** {@code (operand).*}. */
  List<Field> allFields(Expression operand) {
    if (operand instanceof Call call && returnsSet(call)) {
      return Output.of(
              Rel.ONE_ROW,
              new CallBinder(scope).generate(call.name(), scope.bindAll(call.arguments())))
          .fields();
    }
    if (!isRow(operand)) {
      throw refusal();
    }
    return operand instanceof Expression.Row ? row(operand).fields() : scope.partsOfRow(operand);
  }

  private boolean returnsSet(Expression operand) {
    return operand instanceof Call call && FunctionTableBinder.returnsSet(call, scope);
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

  static SqlException refusal() {
    return SqlException.unsupported("a row as a value");
  }
}
