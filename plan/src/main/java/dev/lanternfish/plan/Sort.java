package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Puts out all of its task's input in order.
 *
 * @param presorted by how many of the keys the input is in order already, so that rows can leave
 *     before it ends. It is all of them only just above a join, which keeps the order of its left
 *     side unless it spills.
 */
public record Sort(PlanNode input, List<SortKey> keys, int presorted) implements PlanNode {
  public Sort(PlanNode input, List<SortKey> keys) {
    this(input, keys, 0);
  }

  @Override
  public List<SqlType> types() {
    return input.types();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
