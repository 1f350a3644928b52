package dev.lanternfish.sql.statement;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * A table's column. The binder fills in defaults and enforces NOT NULL.
 *
 * @param defaultSql the text of the DEFAULT expression
 */
public record ColumnDefinition(
    String name, SqlType type, boolean notNull, @Nullable String defaultSql)
    implements TableElement {
  public static ColumnDefinition of(Column column) {
    return new ColumnDefinition(column.name(), column.type(), false, null);
  }

  public Column column() {
    return new Column(name, type);
  }
}
