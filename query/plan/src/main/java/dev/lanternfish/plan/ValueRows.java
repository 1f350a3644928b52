package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** Rows of expressions that refer to no column, in order. Its fragment has a single task. */
public record ValueRows(List<SqlType> types, List<List<Expr>> rows) implements PlanNode {
  @Override
  public List<PlanNode> inputs() {
    return List.of();
  }
}
