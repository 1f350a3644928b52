package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** Puts out all of its task's input in order. */
public record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {
  @Override
  public List<SqlType> types() {
    return input.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
