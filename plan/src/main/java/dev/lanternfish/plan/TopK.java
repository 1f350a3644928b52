package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** The first {@code count} rows that a {@link Sort} would give, in order. The count is small. */
public record TopK(PlanNode input, List<SortKey> keys, int count) implements PlanNode {
  @Override
  public List<SqlType> types() {
    return input.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
