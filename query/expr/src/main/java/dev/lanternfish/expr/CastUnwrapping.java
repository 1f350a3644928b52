package dev.lanternfish.expr;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Integers;
import dev.lanternfish.expr.value.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code CAST(x) < constant} as {@code x < constant} where that is exact, so that scans
 * can prune on it.
 */
final class CastUnwrapping {
  private CastUnwrapping() {}

  static Expr apply(Expr.Call comparison) {
    for (int side = 0; side < 2; side++) {
      if (comparison.arguments().get(side) instanceof Expr.Special cast
          && cast.form() == Expr.Form.CAST
          && comparison.arguments().get(1 - side) instanceof Expr.Constant(_, Object value)
          && value != null) {
        Expr inner = cast.arguments().getFirst();
        Object narrowed = narrow(value, cast.type(), inner.type());
        if (narrowed != null) {
          Expr constant = new Expr.Constant(inner.type().unbounded(), narrowed);
          return new Expr.Call(
              comparison.function(),
              side == 0 ? List.of(inner, constant) : List.of(constant, inner),
              comparison.type());
        }
      }
    }
    return comparison;
  }

  /** The value in the narrow type, or null if it has no equal there or the cast loses order. */
  private static @Nullable Object narrow(Object value, SqlType wide, SqlType narrow) {
    return switch (narrow.kind()) {
      case VARCHAR -> wide.equals(SqlType.TEXT) ? value : null;
      case SMALLINT, INTEGER ->
          (wide.equals(SqlType.BIGINT) || wide.equals(SqlType.INTEGER))
                  && Integers.fits((Long) value, narrow.kind())
              ? value
              : null;
      case DATE ->
          wide.equals(SqlType.TIMESTAMP) && (Long) value % Times.MICROS_PER_DAY == 0
              ? (Object) ((Long) value / Times.MICROS_PER_DAY)
              : null;
      default -> null;
    };
  }
}
