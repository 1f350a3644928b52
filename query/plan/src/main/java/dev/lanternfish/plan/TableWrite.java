package dev.lanternfish.plan;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Writes its input, which has the target's columns, to new data files and commits nothing. It puts
 * out one row a file: its row count, and the writer's description of it. When a plan has this node,
 * those rows are the plan's result.
 */
public record TableWrite(PlanNode input, WriteTarget target) implements PlanNode.Unary {
  public static final List<Column> COLUMNS =
      List.of(new Column("rows", SqlType.BIGINT), new Column("file", SqlType.BYTEA));

  @Override
  public List<SqlType> types() {
    return COLUMNS.stream().map(Column::type).toList();
  }
}
