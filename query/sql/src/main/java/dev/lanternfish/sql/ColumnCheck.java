package dev.lanternfish.sql;

/** What is left to check of a privilege that may have been granted on only some columns. */
public interface ColumnCheck {
  /** For a privilege that is held on the whole relation. */
  ColumnCheck NONE = _ -> {};

  /**
   * Fails with 42501 unless the privilege covers a column.
   *
   * @param position among the columns of a view, or of a table's source
   */
  void require(int position);
}
