package dev.lanternfish.operators.window;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.sort.PageOrder;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Whole partitions in order, with the bounds of each row's partition and of its peers. Ends are
 * exclusive.
 */
final class SortedRows {
  /**
   * Frames can make one row cost as much as a partition, so a page is cut short after this many
   * values.
   */
  private static final long WORK_PER_PAGE = 1 << 20;

  private final List<Vector> columns;
  private final List<SortKey> orderBy;
  private final Runs partitions;
  private final Runs peers;
  private long work;

  /** Stretches of equal rows, numbered from 0. */
  private record Runs(int[] ofRow, IntArrayList starts) {
    static Runs find(int size, IntPredicate startsRun) {
      Runs runs = new Runs(new int[size], new IntArrayList());
      for (int row = 0; row < size; row++) {
        if (row == 0 || startsRun.test(row)) {
          runs.starts.add(row);
        }
        runs.ofRow[row] = runs.starts.size() - 1;
      }
      runs.starts.add(size);
      return runs;
    }

    int start(long run) {
      return starts.getInt(Math.clamp(run, 0, starts.size() - 1));
    }
  }

  SortedRows(Page page, List<SqlType> types, List<SortKey> partitionBy, List<SortKey> orderBy) {
    this.columns = Pages.vectors(page, types);
    this.orderBy = orderBy;
    IntComparator partitionOrder = PageOrder.of(page, types, partitionBy);
    IntComparator order = partitionOrder.thenComparing(PageOrder.of(page, types, orderBy));
    partitions =
        Runs.find(page.getPositionCount(), row -> partitionOrder.compare(row - 1, row) != 0);
    peers = Runs.find(page.getPositionCount(), row -> order.compare(row - 1, row) != 0);
  }

  int size() {
    return peers.ofRow().length;
  }

  Vector column(int index) {
    return columns.get(index);
  }

  SortKey firstOrderKey() {
    return orderBy.getFirst();
  }

  int partitionStart(int row) {
    return partitions.start(partitions.ofRow()[row]);
  }

  int partitionEnd(int row) {
    return partitions.start(partitions.ofRow()[row] + 1);
  }

  /**
   * Where the group of peers starts that is this many groups after the row's own. It may lie
   * outside the partition.
   */
  int peersStart(int row, long groups) {
    return peers.start(peers.ofRow()[row] + groups);
  }

  int denseRank(int row) {
    return peers.ofRow()[row] - peers.ofRow()[partitionStart(row)] + 1;
  }

  void addWork(long values) {
    work += values;
  }

  void resetWork() {
    work = 0;
  }

  boolean hasWorkedEnough() {
    return work >= WORK_PER_PAGE;
  }
}
