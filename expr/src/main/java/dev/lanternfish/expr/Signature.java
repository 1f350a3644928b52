package dev.lanternfish.expr;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * The overload chosen for one call.
 *
 * @param parameters the type that each argument must be cast to, one for each argument
 * @param columns the result; only a set-returning function may have more than one
 * @param strict whether a NULL argument always makes a scalar's result NULL
 * @param canFail whether some arguments raise an error, so that a call must stay behind its guards
 */
public record Signature(
    String name,
    FunctionKind kind,
    List<SqlType> parameters,
    List<Column> columns,
    Volatility volatility,
    boolean strict,
    boolean canFail) {
  public SqlType result() {
    return columns.getFirst().type();
  }
}
