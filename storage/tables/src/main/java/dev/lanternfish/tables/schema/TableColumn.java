package dev.lanternfish.tables.schema;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table's column. Its constraint and default are only recorded here; the binder applies them. */
public record TableColumn(String name, SqlType type, boolean notNull, @Nullable String defaultSql) {
  public static TableColumn of(Column column) {
    return new TableColumn(column.name(), column.type(), false, null);
  }

  public static List<TableColumn> of(List<Column> columns) {
    return columns.stream().map(TableColumn::of).toList();
  }

  /** Whether a row that was written without this column is as good as one that left it out. */
  public boolean acceptsAbsence() {
    return !notNull && defaultSql == null;
  }

  public Column column() {
    return new Column(name, type);
  }
}
