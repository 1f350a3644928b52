package dev.lanternfish.tables;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import org.jspecify.annotations.Nullable;

/** A table's column. Its constraint and default are only recorded here; the binder applies them. */
public record TableColumn(String name, SqlType type, boolean notNull, @Nullable String defaultSql) {
  public static TableColumn of(Column column) {
    return new TableColumn(column.name(), column.type(), false, null);
  }

  public Column column() {
    return new Column(name, type);
  }
}
