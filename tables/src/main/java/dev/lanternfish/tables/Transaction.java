package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * A snapshot of the catalog and changes staged on it. For one thread at a time. Always close it.
 */
public final class Transaction implements AutoCloseable {
  public static final class Savepoint {}

  /** The catalog with this transaction's changes; its version is the one it began on. */
  public CatalogSnapshot catalog() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Stages a change of other keys. It runs now, and again on the newest catalog at the commit. */
  public void update(Function<CatalogSnapshot, Change> step) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public Optional<Table> table(TableName name) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public List<TableName> tableNames() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Whether a catalog has the table, for steps that share its namespace. */
  public static boolean exists(CatalogSnapshot catalog, TableName name) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public Table create(TableName name, List<TableColumn> columns, Map<String, String> options) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void drop(TableName name) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void rename(TableName name, TableName newName) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void append(TableName name, List<WrittenFile> files) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void replace(TableName name, Collection<String> removed, List<WrittenFile> added) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void truncate(TableName name) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Existing rows read NULL in it. */
  public void addColumn(TableName name, TableColumn column) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void dropColumn(TableName name, String column) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /**
   * Gives a column a new name, default, constraint or type. After a new type all rows read NULL in
   * it, so replace all files.
   */
  public void alterColumn(TableName name, String column, TableColumn changed) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public Savepoint savepoint() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public void rollbackTo(Savepoint savepoint) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Commits all in one catalog entry: 40001 on a conflict, 08007 if the outcome is unknown. */
  public CatalogSnapshot commit() {
    throw SqlException.unsupported("storage, as yet,");
  }

  @Override
  public void close() {}
}
