package dev.lanternfish.expr.function;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * The overload chosen for one call.
 *
 * @param parameters the type that each argument must be cast to, one for each argument
 * @param columns the result; only a set-returning function may have more than one
 * @param strict whether a NULL argument always makes a scalar's result NULL
 * @param isVolatile whether equal arguments can give different results within a statement
 */
public record Signature(
    String name,
    FunctionKind kind,
    List<SqlType> parameters,
    List<Column> columns,
    boolean isVolatile,
    boolean strict) {
  public SqlType result() {
    return columns.getFirst().type();
  }
}
