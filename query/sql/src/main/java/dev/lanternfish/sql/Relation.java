package dev.lanternfish.sql;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.statement.QualifiedName;
import java.util.List;

/** Something that a name in FROM stands for. Its name here always has a schema. */
public sealed interface Relation {
  QualifiedName name();

  /**
   * Only a {@link ScanSource.Table} is writable.
   *
   * @param columns those of {@code source}. Inside a view they are found there by name, and one
   *     that has been dropped only holds its place.
   */
  record Table(QualifiedName name, List<ColumnDefinition> columns, ScanSource source)
      implements Relation {}

  /** {@code columnNames} renames the first columns of the query, and may be empty. */
  record View(QualifiedName name, List<String> columnNames, String sql) implements Relation {}
}
