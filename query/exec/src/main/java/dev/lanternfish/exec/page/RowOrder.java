package dev.lanternfish.exec.page;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.BlockOrder;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import java.util.List;

/** Compares rows of pages by sort keys. */
public final class RowOrder {
  private final int[] columns;
  private final BlockOrder[] orders;

  public RowOrder(List<SqlType> types, List<SortKey> keys) {
    columns = keys.stream().mapToInt(SortKey::column).toArray();
    orders =
        keys.stream()
            .map(
                key ->
                    Ordering.ofBlocks(types.get(key.column()), key.descending(), key.nullsFirst()))
            .toArray(BlockOrder[]::new);
  }

  /** An order for telling whether rows are equal in these columns. */
  public static RowOrder ofKeys(List<SqlType> types, List<Integer> columns) {
    return new RowOrder(
        types, columns.stream().map(key -> new SortKey(key, false, false)).toList());
  }

  public int compare(Page left, int leftRow, Page right, int rightRow) {
    for (int i = 0; i < columns.length; i++) {
      int order =
          orders[i].compare(
              left.getBlock(columns[i]), leftRow, right.getBlock(columns[i]), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
