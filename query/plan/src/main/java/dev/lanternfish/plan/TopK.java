package dev.lanternfish.plan;

import java.util.List;

/** The first {@code count} rows that a {@link Sort} would give, in order. The count is small. */
public record TopK(PlanNode input, List<SortKey> keys, int count) implements PlanNode.SameColumns {
  /** A longer top-k is a sort, which can spill. */
  public static final long MOST_ROWS = 10_000;
}
