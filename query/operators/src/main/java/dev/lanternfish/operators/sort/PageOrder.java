package dev.lanternfish.operators.sort;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Canonical;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Orders the rows of one page. It flattens each key first, so a comparison reads only arrays. */
public final class PageOrder {
  private PageOrder() {}

  /** The rows' numbers in order. Equal rows keep their order. */
  static int[] sort(Page page, List<SqlType> types, List<SortKey> keys) {
    int[] rows = Blocks.sequence(page.getPositionCount());
    IntArrays.stableSort(rows, of(page, types, keys));
    return rows;
  }

  public static IntComparator of(Page page, List<SqlType> types, List<SortKey> keys) {
    return keys.stream()
        .map(key -> of(Vector.of(types.get(key.column()), page.getBlock(key.column())), key))
        .reduce(IntComparator::thenComparing)
        .orElse((_, _) -> 0);
  }

  private static IntComparator of(Vector column, SortKey key) {
    IntComparator ascending = ofValues(column);
    IntComparator values = key.descending() ? ascending.reversed() : ascending;
    boolean[] nulls = column.nulls();
    if (nulls == null) {
      return values;
    }
    int nullSide = key.nullsFirst() ? -1 : 1;
    return (a, b) ->
        nulls[a] ? (nulls[b] ? 0 : nullSide) : nulls[b] ? -nullSide : values.compare(a, b);
  }

  private static IntComparator ofValues(Vector column) {
    SqlType type = column.type();
    if (Ordering.isBytewise(type)) {
      ByteRanges bytes = column.bytes();
      return (a, b) -> bytes.compare(a, bytes, b);
    }
    long[] longs =
        switch (type.layout()) {
          case BOOLEAN, LONG, DOUBLE -> Canonical.of(column).longs();
          case BYTES, ARRAY ->
              type.kind() == Kind.NUMERIC ? digitsAtOneScale(column.decimals()) : null;
        };
    if (longs != null) {
      return (a, b) -> Long.compare(longs[a], longs[b]);
    }
    Object[] values = IntStream.range(0, column.size()).mapToObj(column::get).toArray();
    Comparator<Object> order = Ordering.ofValues(type);
    return (a, b) -> order.compare(values[a], values[b]);
  }

  private static long @Nullable [] digitsAtOneScale(@Nullable DecimalVector decimals) {
    if (decimals == null) {
      return null;
    }
    int scale =
        IntStream.range(0, decimals.size()).map(row -> decimals.scales()[row]).max().orElse(0);
    try {
      return IntStream.range(0, decimals.size())
          .mapToLong(
              row -> Decimals.shift(decimals.unscaled()[row], scale - decimals.scales()[row]))
          .toArray();
    } catch (ArithmeticException e) {
      return null;
    }
  }
}
