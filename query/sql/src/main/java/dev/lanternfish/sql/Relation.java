package dev.lanternfish.sql;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;

/** Something that a name in FROM stands for. Its name here always has a schema. */
public sealed interface Relation {
  /** Stands among the names of the columns used for the row as one value. */
  String WHOLE_ROW = "";

  QualifiedName name();

  /**
   * Only a {@link ScanSource.Table} is writable.
   *
   * @param columns those of {@code source}. Inside a view they are found there by name, and one
   *     that has been dropped only holds its place.
   * @param named how many of them the statement's text can see. The others were added after it was
   *     accepted, and are only carried in the rows that it writes.
   * @param rowNames what a whole row calls the first columns, if that differs from the named ones
   */
  record Table(
      QualifiedName name,
      List<ColumnDefinition> columns,
      ScanSource source,
      int named,
      List<String> rowNames)
      implements Relation {
    public Table(QualifiedName name, List<ColumnDefinition> columns, ScanSource source) {
      this(name, columns, source, columns.size(), List.of());
    }

    public Table naming(int first) {
      return new Table(name, columns, source, first, rowNames);
    }

    /** Only another database's tables can have any. */
    public Table withoutChildren() {
      return source instanceof ScanSource.Remote remote
          ? new Table(name, columns, remote.withoutChildren(), named, rowNames)
          : this;
    }
  }

  /** {@code columnNames} renames the first columns of the query, and may be empty. */
  record View(QualifiedName name, List<String> columnNames, String sql) implements Relation {}
}
