package dev.lanternfish.sql.statement;

import dev.lanternfish.sql.syntax.QualifiedName;

/** An item of CREATE TABLE's list. */
public sealed interface TableElement permits ColumnDefinition, TableElement.Like {
  /** The columns of another table or view. */
  record Like(QualifiedName source, boolean withDefaults, boolean withComments)
      implements TableElement {}
}
