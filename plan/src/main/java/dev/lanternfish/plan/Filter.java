package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** Keeps the rows for which the condition is true, in order. */
public record Filter(PlanNode input, Expr condition) implements PlanNode {
  @Override
  public List<SqlType> types() {
    return input.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
