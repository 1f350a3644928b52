package dev.lanternfish.sql.statement;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * A function whose calls are replaced by its body.
 *
 * @param parameters one without a name has the empty one
 * @param strict whether a NULL argument makes the result NULL
 * @param unstable whether it is declared neither STABLE nor IMMUTABLE
 * @param unconfirmed whether an earlier release stored it as stable, which may have been its guess
 * @param sql a query of one column, whose first row is the result
 */
public record FunctionDefinition(
    List<ColumnDefinition> parameters,
    SqlType result,
    boolean strict,
    boolean unstable,
    boolean unconfirmed,
    String sql) {
  public List<SqlType> parameterTypes() {
    return parameters.stream().map(ColumnDefinition::type).toList();
  }
}
