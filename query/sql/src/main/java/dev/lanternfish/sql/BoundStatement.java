package dev.lanternfish.sql;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.sql.statement.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A data statement with every name and type resolved. */
public sealed interface BoundStatement {
  /**
   * A query, or the query of CREATE TABLE AS.
   *
   * @param columnsUsed by table or view, the columns that the query's own text refers to
   */
  record Rows(Query query, List<Column> columns, Map<QualifiedName, Set<String>> columnsUsed)
      implements BoundStatement {}

  /** New rows for a table. They have all its columns, in order and in its types. */
  record Append(Relation.Table table, Query query) implements BoundStatement {}

  /**
   * UPDATE, DELETE or MERGE, as two queries on one snapshot. The commit removes the files that the
   * first names, and adds the rows of the second.
   *
   * @param changes yields (file text, rows bigint): each data file that has rows to change, and how
   *     many. The rows that MERGE inserts are counted under a NULL file. The sum is the statement's
   *     row count; with no rows there is nothing to do.
   * @param contents from those files, the rows that replace them, shaped as for {@link Append}
   */
  record Rewrite(Relation.Table table, Query changes, Function<List<String>, Query> contents)
      implements BoundStatement {}
}
