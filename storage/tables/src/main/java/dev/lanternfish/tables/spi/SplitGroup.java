package dev.lanternfish.tables.spi;

import java.util.List;
import java.util.function.Supplier;

/**
 * Consecutive splits of a scan, which may be listed only when a reader gets to them. Until then,
 * the numbers are estimates.
 *
 * @param memoryBytes the most that {@link Split#memoryBytes} gives for one of them
 * @param splits blocks the first time, unless it is the scan's only group
 */
public record SplitGroup(int size, long rows, long memoryBytes, Supplier<List<Split>> splits) {
  public static SplitGroup of(List<Split> splits) {
    long rows = 0;
    long memoryBytes = 0;
    for (Split split : splits) {
      rows += split.rows();
      memoryBytes = Math.max(memoryBytes, split.memoryBytes());
    }
    return new SplitGroup(splits.size(), rows, memoryBytes, () -> splits);
  }
}
