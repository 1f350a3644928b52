package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/** All rows of the first input, then all of the second, and so on. Its fragment has one task. */
public record Concatenation(List<PlanNode> inputs) implements PlanNode {
  @Override
  public List<SqlType> types() {
    return inputs.getFirst().types();
  }
}
