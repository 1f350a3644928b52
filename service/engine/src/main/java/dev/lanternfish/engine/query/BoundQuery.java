package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.logical.Query;
import java.util.Collection;
import java.util.List;

/**
 * A query whose user has all the privileges that it needs.
 *
 * @param relations the tables, views and functions that it uses
 * @param isRepeatablyBound false if binding took a value from the clock, the session or the past
 */
public record BoundQuery(
    Query query,
    List<Column> columns,
    Collection<RelationEntry> relations,
    boolean isRepeatablyBound) {
  public Result.Rows withRows(RowStream rows) {
    return new Result.Rows(columns, rows, "SELECT %d");
  }
}
