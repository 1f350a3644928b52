package dev.lanternfish.sql.syntax;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.JoinKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of FROM. */
public sealed interface FromItem {
  record Alias(String name, List<String> columnNames) {}

  /**
   * @param asOf the time in FOR SYSTEM_TIME AS OF
   */
  record TableName(
      QualifiedName name, @Nullable Expression asOf, @Nullable Alias alias, boolean only)
      implements FromItem {
    public TableName(QualifiedName name, @Nullable Alias alias) {
      this(name, null, alias, false);
    }
  }

  record Derived(QueryExpression query, boolean lateral, @Nullable Alias alias)
      implements FromItem {}

  /** A function, or the functions of ROWS FROM. */
  record FunctionTable(List<Expression.Call> calls, boolean ordinality, @Nullable Alias alias)
      implements FromItem {}

  /** A function whose columns the query defines, such as jsonb_to_recordset. */
  record RecordTable(Expression.Call call, String name, List<Column> columns) implements FromItem {}

  /** A table under TABLESAMPLE. */
  record Sample(TableName table, Expression percent, @Nullable Expression seed)
      implements FromItem {}

  /** A CROSS JOIN is an inner join on TRUE. */
  record Joined(JoinKind kind, FromItem left, FromItem right, Criteria criteria)
      implements FromItem {}

  /** A join in parentheses, whose alias hides the tables inside it. */
  record AliasedJoin(FromItem join, Alias alias) implements FromItem {}

  sealed interface Criteria {}

  record On(Expression condition) implements Criteria {}

  record Using(List<String> columns) implements Criteria {}

  record Natural() implements Criteria {}
}
