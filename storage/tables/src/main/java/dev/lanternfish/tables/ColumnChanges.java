package dev.lanternfish.tables;

import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.TableChange.Reliance;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.schema.TableColumn;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stages changes of one table's columns in a {@link Transaction}. */
public final class ColumnChanges {
  private final Transaction transaction;
  private final TableEditor editor;
  private final TableName name;

  ColumnChanges(Transaction transaction, TableEditor editor, TableName name) {
    this.transaction = transaction;
    this.editor = editor;
    this.name = name;
  }

  /** Existing rows read NULL in it, so replace all files if it has a default. */
  public void add(TableColumn column) {
    Table table = table();
    table.requireNoColumn(column.name());
    setColumn(table.columns().size(), column, column.acceptsAbsence());
  }

  public void drop(String column) {
    dropIndexOn(table(), column);
    setColumn(table().position(column), null, false);
  }

  /**
   * Gives a column a new name, default, constraint or type. After a new type all rows read NULL in
   * it, so replace all files.
   */
  public void alter(String column, TableColumn changed) {
    Table table = table();
    int position = table.position(column);
    if (!changed.name().equals(column)) {
      table.requireNoColumn(changed.name());
    }
    TableColumn before = table.columns().get(position);
    if (!before.type().equals(changed.type())) {
      dropIndexOn(table, column);
    }
    boolean fitsAnyRow =
        before.column().equals(changed.column()) && (before.notNull() || !changed.notNull());
    setColumn(position, changed, fitsAnyRow);
  }

  /** Existing rows read NULL in each column that has a new name or a new type. */
  public void replaceAll(List<TableColumn> columns) {
    Table table = table();
    table.columns().stream()
        .filter(column -> !columns.contains(column))
        .forEach(column -> dropIndexOn(table, column.name()));
    transaction.edit(
        name, Reliance.ROWS, Set.of(), metadata -> editor.setColumns(metadata, columns));
    list();
  }

  private void dropIndexOn(Table table, String column) {
    int fieldId = table.schema().field(table.position(column)).fieldId();
    transaction.update(
        catalog -> TableIndex.dropAll(catalog, table.entry(), field -> field == fieldId));
  }

  private void setColumn(int position, @Nullable TableColumn column, boolean fitsAnyRow) {
    transaction.edit(
        name,
        fitsAnyRow ? Reliance.SHAPE : Reliance.ROWS,
        Set.of(),
        table -> editor.setColumn(table, position, column));
    list();
  }

  /** Notes its present columns in the catalog, so that listing them reads no file. */
  void list() {
    Table table = table();
    Change put = ListedColumns.put(table.entry(), table.columns());
    transaction.update(_ -> put);
  }

  private Table table() {
    return transaction.existing(name);
  }
}
