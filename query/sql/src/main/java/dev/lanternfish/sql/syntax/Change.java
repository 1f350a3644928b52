package dev.lanternfish.sql.syntax;

import java.util.List;

/** INSERT, UPDATE, DELETE or MERGE. */
public sealed interface Change {
  With with();

  FromItem.TableName target();

  /** Empty without RETURNING. */
  List<QueryBody.SelectItem> returning();

  /** DEFAULT VALUES is one row with no values. No columns means all, in order. */
  record Insert(
      With with,
      FromItem.TableName target,
      List<String> columns,
      QueryExpression source,
      List<QueryBody.SelectItem> returning)
      implements Change {}

  record Update(
      With with,
      FromItem.TableName target,
      List<SetClause> assignments,
      List<FromItem> from,
      Expression where,
      List<QueryBody.SelectItem> returning)
      implements Change {}

  record Delete(
      With with,
      FromItem.TableName target,
      List<FromItem> using,
      Expression where,
      List<QueryBody.SelectItem> returning)
      implements Change {}

  /** Of each list, the first clause whose condition holds applies. */
  record Merge(
      With with,
      FromItem.TableName target,
      FromItem source,
      Expression on,
      List<MergeClause> matched,
      List<MergeClause> notMatched,
      List<MergeClause> notMatchedBySource,
      List<QueryBody.SelectItem> returning)
      implements Change {}

  record SetClause(String column, Expression value) {}

  record MergeClause(Expression condition, MergeAction action) {}

  sealed interface MergeAction {}

  record UpdateRow(List<SetClause> assignments) implements MergeAction {}

  record DeleteRow() implements MergeAction {}

  record InsertRow(List<String> columns, List<Expression> values) implements MergeAction {}

  record DoNothing() implements MergeAction {}
}
