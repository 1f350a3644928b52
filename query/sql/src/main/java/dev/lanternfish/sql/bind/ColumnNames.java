package dev.lanternfish.sql.bind;

import dev.lanternfish.expr.type.TypeNames;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.TypeName;
import java.util.Optional;

/** The name that PostgreSQL gives a result column that has no alias. */
final class ColumnNames {
  private ColumnNames() {}

  static String of(Expression expression) {
    return own(expression).or(() -> fallback(expression)).orElse("?column?");
  }

  /** A name that survives a cast or a CASE around it. */
  private static Optional<String> own(Expression expression) {
    return switch (expression) {
      case Expression.ColumnName column -> Optional.of(column.parts().getLast());
      case Expression.FieldOf field -> Optional.of(field.name());
      case Expression.Call call -> Optional.of(call.name());
      case Expression.Row _ -> Optional.of("row");
      case Expression.Exists _ -> Optional.of("exists");
      case Expression.ArrayOf _, Expression.ArrayQuery _ -> Optional.of("array");
      case Expression.ScalarQuery scalar -> Optional.of(firstColumn(scalar.query()));
      case Expression.Cast cast -> own(cast.operand());
      case Expression.Collate collate -> own(collate.operand());
      case Expression.Subscript subscript -> own(subscript.array());
      case Expression.ArraySlice slice -> own(slice.array());
      case Expression.Case choice -> own(choice.otherwise());
      default -> Optional.empty();
    };
  }

  private static Optional<String> fallback(Expression expression) {
    return switch (expression) {
      case Expression.Cast(_, TypeName type) when type.isObjectName() -> Optional.of(type.name());
      case Expression.Cast(_, TypeName type) ->
          Optional.of(
              TypeNames.isKnown(type.name())
                  ? new TypeName(type.name(), type.modifiers(), false)
                      .resolve()
                      .kind()
                      .catalogName()
                  : type.name());
      case Expression.Case _ -> Optional.of("case");
      case Expression.Collate collate -> fallback(collate.operand());
      case Expression.Subscript subscript -> fallback(subscript.array());
      case Expression.ArraySlice slice -> fallback(slice.array());
      default -> Optional.empty();
    };
  }

  private static String firstColumn(QueryBody body) {
    return switch (body) {
      case QueryExpression query -> firstColumn(query.body());
      case QueryBody.SetOperation operation -> firstColumn(operation.operands().getFirst());
      case QueryBody.ValuesList _ -> "column1";
      case QueryBody.Select select ->
          select.items().stream()
              .findFirst()
              .map(item -> item.alias() == null ? of(item.value()) : item.alias())
              .orElse("?column?");
    };
  }
}
