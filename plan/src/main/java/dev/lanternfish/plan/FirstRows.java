package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Passes its rows on, and closes the {@link GroupGate} below to the rest of a group once {@code
 * count} of its rows have passed a costly test.
 *
 * @param input the group's number, the test, and any other columns
 */
public record FirstRows(PlanNode input, long count) implements PlanNode {
  @Override
  public List<SqlType> types() {
    return input.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
