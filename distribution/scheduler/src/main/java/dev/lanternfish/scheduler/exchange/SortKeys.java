package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.plan.SortKey;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sort keys of single rows, as lists of values. */
public final class SortKeys implements Comparator<List<@Nullable Object>> {
  private final int[] columns;
  private final List<SqlType> types;
  private final List<Comparator<@Nullable Object>> orders;

  public SortKeys(List<SqlType> rowTypes, List<SortKey> keys) {
    columns = keys.stream().mapToInt(SortKey::column).toArray();
    types = keys.stream().map(key -> rowTypes.get(key.column())).toList();
    orders = keys.stream().map(key -> order(rowTypes.get(key.column()), key)).toList();
  }

  private static Comparator<@Nullable Object> order(SqlType type, SortKey key) {
    Comparator<Object> ascending = Ordering.ofValues(type);
    Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
    return key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values);
  }

  List<SqlType> types() {
    return types;
  }

  /** A copy, which does not hold on to the page. */
  List<@Nullable Object> of(Page page, int row) {
    return Values.rows(types, page.getColumns(columns).getSingleValuePage(row)).getFirst();
  }

  public byte[] encode(List<@Nullable Object> key) {
    return PageCodec.encode(Values.page(types, List.of(key))).getBytes();
  }

  List<@Nullable Object> decode(byte[] key) {
    return Values.rows(types, PageCodec.decode(Slices.wrappedBuffer(key))).getFirst();
  }

  @Override
  public int compare(List<@Nullable Object> one, List<@Nullable Object> other) {
    int order = 0;
    for (int i = 0; i < columns.length && order == 0; i++) {
      order = orders.get(i).compare(one.get(i), other.get(i));
    }
    return order;
  }
}
