package dev.lanternfish.expr;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Comparison;
import java.util.List;

/**
 * Rewrites the tests and casts that ignore the padding of a char(n) as those of plain text. They
 * then run on bytes, and no scan prunes by a padded value.
 */
final class Unpadding {
  private Unpadding() {}

  static Expr apply(Expr expr) {
    if (expr.arguments().isEmpty() || expr.arguments().getFirst().type().kind() != Kind.CHAR) {
      return expr;
    }
    return switch (expr) {
      case Expr.Call call when Comparison.isOperator(call.function()) ->
          expr.mapArguments(Unpadding::unpadded);
      case Expr.Special in when in.form() == Expr.Form.IN -> expr.mapArguments(Unpadding::unpadded);
      case Expr.Special cast
          when cast.form() == Expr.Form.CAST && cast.type().equals(SqlType.TEXT) ->
          unpadded(cast.arguments().getFirst());
      default -> expr;
    };
  }

  private static Expr unpadded(Expr padded) {
    return new Expr.Call("unpadded", List.of(padded), SqlType.TEXT);
  }
}
