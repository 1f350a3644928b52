package dev.lanternfish.plan;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** Computes one output column from each expression, keeping the order of rows. */
public record Project(PlanNode input, List<Expr> expressions) implements PlanNode.Unary {
  @Override
  public List<SqlType> types() {
    return expressions.stream().map(Expr::type).toList();
  }
}
