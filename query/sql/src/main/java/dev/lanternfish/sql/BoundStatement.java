package dev.lanternfish.sql;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A data statement with every name and type resolved. */
public sealed interface BoundStatement {
  /** The query that makes all its model calls. */
  Query query();

  /** The same statement over another query, with outputs of the same types. */
  default BoundStatement over(Query other) {
    return switch (this) {
      case Rows rows -> new Rows(other, rows.columns(), rows.columnsUsed());
      case Append append -> new Append(append.table(), other);
      case Rewrite it ->
          new Rewrite(
              it.table(),
              other,
              it.columns(),
              it.returned(),
              it.inserted(),
              it.decidesEveryRow(),
              it.stored());
    };
  }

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
   * UPDATE, DELETE, MERGE, or an INSERT with RETURNING. One run of {@code changes} decides
   * everything, and makes every model call. Its rows are stored, and the table's files are written
   * anew from them.
   *
   * @param changes a row for each that is updated, deleted or inserted
   * @param columns those of {@code changes}
   * @param returned the last columns of {@code changes}, for RETURNING
   * @param inserted each form of row that it may insert, over the variables of {@code changes}
   * @param decidesEveryRow whether it would have acted on any row that the table gains meanwhile
   * @param stored takes where those rows were stored
   */
  record Rewrite(
      Relation.Table table,
      Query changes,
      List<Column> columns,
      List<Column> returned,
      List<List<Term>> inserted,
      boolean decidesEveryRow,
      Function<ScanSource, StoredChanges> stored)
      implements BoundStatement {
    /** The columns of {@code changes} that come before the new row. */
    public static final int FIRST_VALUE = 3;

    @Override
    public Query query() {
      return changes;
    }

    /** Empty if rows are only deleted. */
    public List<Term> newRow() {
      return changes.outputs().subList(FIRST_VALUE, changes.outputs().size() - returned.size());
    }
  }

  /** The queries that turn stored changes into files. They call no model. */
  interface StoredChanges {
    /**
     * Yields (file text, rows bigint): each data file that has rows to change, and how many. The
     * rows that MERGE inserts are counted under a NULL file.
     */
    Query countByFile();

    Query returned();

    /** Yields (file text, positions bigint[]): the rows to change in each of these files. */
    Query positionsIn(List<String> files);

    /**
     * The rows to add, in parts to write one by one, shaped as for {@link Append}. A part with rows
     * that only move ends with their identity.
     *
     * @param rewritten the files that they replace
     * @param marked the other files with rows to change, from which those are deleted
     */
    List<Query> contents(List<String> rewritten, List<String> marked, long changed, long inserted);
  }
}
