package dev.lanternfish.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;

/** Keeps the rows for which the condition is true, in order. */
public record Filter(PlanNode input, Expr condition) implements PlanNode.SameColumns {
  private static final Expr KEEP_ALL = new Expr.Constant(SqlType.BOOLEAN, true);

  /**
   * Keeps every row, and keeps joins and top-ks above from telling the scan below which rows it may
   * skip. It stands on a view whose hidden rows may raise an error.
   */
  public static Filter barrier(PlanNode input) {
    return new Filter(input, KEEP_ALL);
  }

  @JsonIgnore
  public boolean isBarrier() {
    return condition.equals(KEEP_ALL);
  }
}
