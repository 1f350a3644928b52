package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import java.util.List;

/** A table as a transaction sees it at one moment. Immutable. */
public final class Table {
  public TableName name() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Stays the same through renames. */
  public String id() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public List<TableColumn> columns() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** The options of CREATE TABLE that make a table like this one. */
  public java.util.Map<String, String> options() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public ScanSource.Table source() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public WriteTarget writeTarget() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public long rows() {
    throw SqlException.unsupported("storage, as yet,");
  }

  public long bytes() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** The data files, named as the hidden file column names them. */
  public List<String> files() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /**
   * The data files that are worth rewriting together. Scan them, write the rows, and replace them.
   */
  public List<String> smallFiles() {
    throw SqlException.unsupported("storage, as yet,");
  }
}
