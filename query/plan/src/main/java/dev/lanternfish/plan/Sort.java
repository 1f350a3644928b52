package dev.lanternfish.plan;

import java.util.List;

/**
 * Puts out all of its task's input in order.
 *
 * @param presorted by how many of the keys the input is in order already, so that rows can leave
 *     before it ends. It is all of them only just above a join, which keeps the order of its left
 *     side unless it spills.
 */
public record Sort(PlanNode input, List<SortKey> keys, int presorted)
    implements PlanNode.SameColumns {
  public Sort(PlanNode input, List<SortKey> keys) {
    this(input, keys, 0);
  }
}
