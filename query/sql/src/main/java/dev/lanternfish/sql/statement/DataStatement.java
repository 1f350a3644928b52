package dev.lanternfish.sql.statement;

import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that the binder turns into relational algebra. Only the binder reads its tree. */
public sealed interface DataStatement extends Statement {
  /** The statement's own text, which parses back to the same statement. */
  String sql();

  default boolean returnsRows() {
    return this instanceof Query
        || (this instanceof Changing change && !change.tree().returning().isEmpty());
  }

  /** INSERT, UPDATE, DELETE or MERGE. */
  sealed interface Changing extends DataStatement {
    Change tree();
  }

  /** SELECT, VALUES, TABLE or WITH. */
  record Query(String sql, QueryExpression tree) implements DataStatement {}

  record Insert(String sql, Change.Insert tree) implements Changing {}

  record Update(String sql, Change.Update tree) implements Changing {}

  record Delete(String sql, Change.Delete tree) implements Changing {}

  record Merge(String sql, Change.Merge tree) implements Changing {}

  /** Binds to its query, with the column names applied, and with no rows if it says NO DATA. */
  record CreateTableAs(
      String sql,
      QualifiedName name,
      boolean temporary,
      boolean ifNotExists,
      List<String> columnNames,
      Map<String, String> options,
      Query query,
      boolean withData)
      implements DataStatement {}

  /** A statement that fills a materialized view. */
  sealed interface Materializing extends DataStatement {
    boolean withData();
  }

  record CreateMaterializedView(
      String sql,
      QualifiedName name,
      boolean orReplace,
      boolean ifNotExists,
      List<String> columnNames,
      Map<String, String> options,
      Query query,
      boolean withData)
      implements Materializing {}

  /**
   * @param picked the view's rows that pass EXCEPT WHERE, if that is given
   */
  record Refresh(
      String sql,
      QualifiedName name,
      boolean withData,
      boolean keepsAnswers,
      @Nullable Query picked)
      implements Materializing {}
}
