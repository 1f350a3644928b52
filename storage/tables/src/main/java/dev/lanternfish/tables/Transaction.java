package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.TableEditor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the catalog, and steps staged on it. A step runs once when it is staged, so that
 * the transaction reads its own writes, and again on the newest catalog at the commit, where it
 * either carries over or reports a conflict. For one thread at a time. Always close it.
 */
public final class Transaction implements AutoCloseable {
  /** A point to which the transaction can be rolled back. */
  public record Savepoint(int steps) {}

  /** Which concurrent changes to its table a step survives. */
  private enum Tolerates {
    NOTHING,
    NEW_DATA
  }

  private final Tables tables;
  private final Storage storage;
  private final FileNames names;
  private final TableEditor editor;
  private final List<Function<CatalogSnapshot, Change>> steps = new ArrayList<>();
  private CatalogSnapshot base;
  private CatalogSnapshot view;

  Transaction(Tables tables, Storage storage, CatalogSnapshot base) {
    this.tables = tables;
    this.storage = storage;
    names = new FileNames(base.version());
    editor = new TableEditor(storage.metadata(), names);
    this.base = base;
    view = base;
  }

  /** The catalog with this transaction's changes. Its version is that of its snapshot. */
  public CatalogSnapshot catalog() {
    return view;
  }

  /** Stages a change of any keys. The step throws if the catalog it is given does not allow it. */
  public void update(Function<CatalogSnapshot, Change> step) {
    view = view.with(step.apply(view));
    steps.add(step);
  }

  public Optional<Table> table(TableName name) {
    return table(view, name);
  }

  public Table create(TableName name, List<TableColumn> columns, Map<String, String> options) {
    requireFree(view, name);
    TableEntry entry = new TableEntry(name, editor.create(storage.store(), columns, options));
    update(
        catalog -> {
          requireFree(catalog, name);
          return entry.put();
        });
    return existing(name);
  }

  public void drop(TableName name) {
    stage(name, Tolerates.NEW_DATA, _ -> Change.NONE.delete(TableEntry.key(name)));
  }

  public void rename(TableName name, TableName newName) {
    existing(name);
    update(
        catalog -> {
          requireFree(catalog, newName);
          return Change.NONE;
        });
    stage(
        name,
        Tolerates.NEW_DATA,
        table ->
            new TableEntry(newName, table.metadataLocation()).put().delete(TableEntry.key(name)));
  }

  /** Never conflicts with another change of rows. */
  public void append(TableName name, List<WrittenFile> files) {
    if (!files.isEmpty()) {
      edit(name, Tolerates.NEW_DATA, table -> editor.append(table, files));
    }
  }

  /** Conflicts with a transaction that removed one of the same files first. */
  public void replace(TableName name, Collection<String> removed, List<WrittenFile> added) {
    if (removed.isEmpty()) {
      append(name, added);
      return;
    }
    Set<String> files = Set.copyOf(removed);
    edit(
        name,
        Tolerates.NEW_DATA,
        table -> editor.replace(table, files, added).orElseThrow(() -> conflict(name)));
  }

  public void truncate(TableName name) {
    edit(name, Tolerates.NEW_DATA, editor::truncate);
  }

  /** Existing rows read NULL in it, so replace all files if it has a default. */
  public void addColumn(TableName name, TableColumn column) {
    Table table = existing(name);
    requireNoColumn(table, column.name());
    boolean fitsAnyRow = !column.notNull() && column.defaultSql() == null;
    setColumn(name, table.columns().size(), column, fitsAnyRow);
  }

  public void dropColumn(TableName name, String column) {
    setColumn(name, position(existing(name), column), null, true);
  }

  /**
   * Gives a column a new name, default, constraint or type. After a new type all rows read NULL in
   * it, so replace all files.
   */
  public void alterColumn(TableName name, String column, TableColumn changed) {
    Table table = existing(name);
    int position = position(table, column);
    if (!changed.name().equals(column)) {
      requireNoColumn(table, changed.name());
    }
    TableColumn before = table.columns().get(position);
    boolean fitsAnyRow =
        before.type().equals(changed.type()) && (before.notNull() || !changed.notNull());
    setColumn(name, position, changed, fitsAnyRow);
  }

  /** Changes nothing, but conflicts with a transaction that changes the table's columns first. */
  public void relyOnColumns(TableName name) {
    stage(name, Tolerates.NEW_DATA, _ -> Change.NONE);
  }

  public Savepoint savepoint() {
    return new Savepoint(steps.size());
  }

  public void rollbackTo(Savepoint savepoint) {
    steps.subList(savepoint.steps(), steps.size()).clear();
    view = base.with(replay(base));
  }

  /**
   * Moves onto the newest catalog, carrying the steps over as a commit would. Savepoints stay
   * valid, and earlier snapshots stay readable until the transaction is closed.
   */
  public void refresh() {
    CatalogSnapshot newest = tables.catalog().snapshot();
    if (newest.version() != base.version()) {
      view = newest.with(replay(newest));
      base = newest;
    }
  }

  /**
   * Commits all steps in one catalog entry, and returns the catalog after it.
   *
   * @throws SqlException 40001 on a conflict, and 08007 if the outcome is unknown
   */
  public CatalogSnapshot commit() {
    if (steps.isEmpty()) {
      return view;
    }
    try {
      return tables.commit(names.catalogVersion(), this::replay);
    } finally {
      steps.clear();
    }
  }

  /** Discards what was not committed, and lets the collector at the snapshot's files. */
  @Override
  public void close() {
    tables.forget(this);
  }

  private Change replay(CatalogSnapshot onto) {
    Change all = Change.NONE;
    for (Function<CatalogSnapshot, Change> step : steps) {
      all = all.and(step.apply(onto.with(all)));
    }
    return all;
  }

  private void setColumn(
      TableName name, int position, @Nullable TableColumn column, boolean fitsAnyRow) {
    edit(
        name,
        fitsAnyRow ? Tolerates.NEW_DATA : Tolerates.NOTHING,
        table -> editor.setColumn(table, position, column));
  }

  private void edit(TableName name, Tolerates tolerance, Function<TableMetadata, String> edit) {
    stage(name, tolerance, table -> new TableEntry(name, edit.apply(table.metadata())).put());
  }

  private void stage(TableName name, Tolerates tolerance, Function<Table, Change> change) {
    Table seen = existing(name);
    // Making a change writes files, so it is made once for each version of the table that it meets.
    Map<TableEntry, Change> made = new HashMap<>();
    update(
        catalog ->
            made.computeIfAbsent(
                TableEntry.find(catalog, name).orElseThrow(() -> conflict(name)),
                entry -> {
                  Table now = new Table(entry, storage.metadata(), names);
                  if (!tolerates(tolerance, seen, now)) {
                    throw conflict(name);
                  }
                  return change.apply(now);
                }));
  }

  private static boolean tolerates(Tolerates tolerance, Table seen, Table now) {
    return switch (tolerance) {
      case NOTHING -> now.metadataLocation().equals(seen.metadataLocation());
      case NEW_DATA ->
          now.id().equals(seen.id())
              && now.metadata().schema().sameSchema(seen.metadata().schema())
              && now.columns().equals(seen.columns());
    };
  }

  private Optional<Table> table(CatalogSnapshot catalog, TableName name) {
    return TableEntry.find(catalog, name).map(entry -> new Table(entry, storage.metadata(), names));
  }

  private Table existing(TableName name) {
    return table(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  private static int position(Table table, String column) {
    int position = table.schema().indexOf(column);
    if (position < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, describe(table, column) + " does not exist");
    }
    return position;
  }

  private static void requireNoColumn(Table table, String column) {
    if (table.schema().indexOf(column) >= 0) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, describe(table, column) + " already exists");
    }
  }

  private static String describe(Table table, String column) {
    return "column \"" + column + "\" of relation \"" + table.name() + "\"";
  }

  private static void requireFree(CatalogSnapshot catalog, TableName name) {
    if (catalog.contains(TableEntry.key(name))) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }

  private static SqlException conflict(TableName name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change of table \"" + name + "\"");
  }
}
