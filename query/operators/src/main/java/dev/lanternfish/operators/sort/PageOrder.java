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
import dev.lanternfish.operators.hash.GroupTable;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Orders the rows of one page. It flattens each key first, so a comparison reads only arrays. */
public final class PageOrder {
  /** Fewer rows are compared sooner than their digits are counted. */
  private static final int RADIX_ROWS = 512;

  private static final int RANKED_AT_ONCE = 4096;
  private static final int ROWS_PER_RANK = 16;

  private PageOrder() {}

  /** The rows' numbers in order. Equal rows keep their order. */
  static int[] sort(Page page, List<SqlType> types, List<SortKey> keys) {
    int[] rows = Blocks.sequence(page.getPositionCount());
    List<long[]> words = rows.length < RADIX_ROWS ? null : words(page, types, keys);
    if (words == null) {
      IntArrays.stableSort(rows, of(page, types, keys));
      return rows;
    }
    RadixSort sort = new RadixSort(rows);
    words.reversed().forEach(sort::by);
    return sort.rows();
  }

  /** Columns of longs that order the rows as the keys do, if there are such. */
  private static @Nullable List<long[]> words(Page page, List<SqlType> types, List<SortKey> keys) {
    List<long[]> words = new ArrayList<>();
    for (SortKey key : keys) {
      Vector column = Vector.of(types.get(key.column()), page.getBlock(key.column()));
      long[] ascending = Ordering.isBytewise(column.type()) ? ranks(column) : longs(column);
      if (ascending == null) {
        return null;
      }
      boolean[] nulls = column.nulls();
      long[] values = new long[column.size()];
      long flip = key.descending() ? -1 : 0;
      Arrays.setAll(values, row -> nulls != null && nulls[row] ? 0 : ascending[row] ^ flip);
      if (nulls != null) {
        long[] sides = new long[column.size()];
        Arrays.setAll(sides, row -> nulls[row] == key.nullsFirst() ? 0 : 1);
        words.add(sides);
      }
      words.add(values);
    }
    return words;
  }

  /** Each text's place among the column's texts, if few of them differ. */
  private static long @Nullable [] ranks(Vector column) {
    GroupTable table = new GroupTable(List.of(column.type()));
    int[] groups = new int[column.size()];
    for (int from = 0; from < groups.length; from += RANKED_AT_ONCE) {
      int count = Math.min(RANKED_AT_ONCE, groups.length - from);
      int[] found = table.add(new Page(column.toBlock().getRegion(from, count)));
      System.arraycopy(found, 0, groups, from, count);
      if (table.size() > groups.length / ROWS_PER_RANK) {
        return null;
      }
    }
    int[] firstRows = GroupTable.firstRows(groups, 0, table.size()).rows();
    IntArrays.unstableSort(firstRows, of(column, new SortKey(0, false, false)));
    long[] ofGroup = new long[firstRows.length];
    for (int rank = 0; rank < firstRows.length; rank++) {
      ofGroup[groups[firstRows[rank]]] = rank;
    }
    return Arrays.stream(groups).mapToLong(group -> ofGroup[group]).toArray();
  }

  private static long @Nullable [] longs(Vector column) {
    return switch (column.type().layout()) {
      case BOOLEAN, LONG, DOUBLE -> Canonical.of(column).longs();
      case BYTES, ARRAY ->
          column.type().kind() == Kind.NUMERIC ? digitsAtOneScale(column.decimals()) : null;
    };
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
    long[] longs = longs(column);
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
