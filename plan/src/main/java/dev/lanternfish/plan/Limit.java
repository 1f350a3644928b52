package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Skips the first {@code offset} rows of its task's input and passes the next {@code count}. Then
 * it closes all that feeds it, in other fragments too.
 */
public record Limit(PlanNode input, long offset, long count) implements PlanNode {
  public static final long ALL = Long.MAX_VALUE;

  @Override
  public List<SqlType> types() {
    return input.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
