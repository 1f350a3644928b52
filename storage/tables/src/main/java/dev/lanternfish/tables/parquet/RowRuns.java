package dev.lanternfish.tables.parquet;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Ascending ranges of a row group's rows, each of which is decoded in one go. */
final class RowRuns {
  private final long base;

  /** The start and the end of each, from the base. */
  private final IntArrayList edges = new IntArrayList(2);

  private RowRuns(long base) {
    this.base = base;
  }

  /**
   * Covers some rows, together with the gaps of up to {@code longestGap} rows between them.
   *
   * @param rows ascending and counted from the base, or null for the first {@code count}
   */
  static RowRuns covering(long base, int @Nullable [] rows, int count, int longestGap) {
    RowRuns runs = new RowRuns(base);
    int start = rows == null ? 0 : rows[0];
    int end = rows == null ? count : rows[count - 1] + 1;
    runs.edges.add(start);
    // Runs must be copied together afterwards, which pays only if most rows are left out.
    if (rows != null && end - start > 2L * count + longestGap) {
      for (int i = 1; i < count; i++) {
        if (rows[i] - rows[i - 1] - 1 > longestGap) {
          runs.edges.add(rows[i - 1] + 1);
          runs.edges.add(rows[i]);
        }
      }
    }
    runs.edges.add(end);
    return runs;
  }

  int count() {
    return edges.size() / 2;
  }

  long start(int run) {
    return base + edges.getInt(2 * run);
  }

  long end(int run) {
    return base + edges.getInt(2 * run + 1);
  }

  /** The most rows that a reader, now at a given row, passes over at once. */
  long longestGap(long from) {
    long longest = start(0) - from;
    for (int run = 1; run < count(); run++) {
      longest = Math.max(longest, start(run) - end(run - 1));
    }
    return longest;
  }
}
