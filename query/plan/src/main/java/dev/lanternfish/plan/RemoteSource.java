package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * The rows that all tasks of some other fragments send to this task. With several fragments it is
 * UNION ALL.
 *
 * @param mergeKeys if not empty, each sending task's rows are in this order, and are merged to keep
 *     it. Even without keys, the rows of any one sender stay in order.
 */
public record RemoteSource(List<Integer> fragments, List<SqlType> types, List<SortKey> mergeKeys)
    implements PlanNode {
  @Override
  public List<PlanNode> inputs() {
    return List.of();
  }
}
