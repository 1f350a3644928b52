package dev.lanternfish.operators.sort;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.expr.key.Canonical;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * A page with a long for each row and leading key, which orders as the key does but may tie where
 * the key does not. Most comparisons between pages end with these.
 */
final class SortWords {
  final Page page;
  private final long[][] words;
  private final RowOrder order;

  /** How many of the words are equal only for equal values, unless they stand where NULL does. */
  private final int exact;

  private final int keyCount;

  SortWords(Page page, List<SqlType> types, List<SortKey> keys, RowOrder order) {
    this.page = page;
    this.order = order;
    keyCount = keys.size();
    exact = (int) keys.stream().takeWhile(key -> isFixedWidth(types.get(key.column()))).count();
    words =
        keys.stream()
            .limit(exact + 1L)
            .map(
                key ->
                    wordsOf(Vector.of(types.get(key.column()), page.getBlock(key.column())), key))
            .toArray(long[][]::new);
  }

  int compare(int row, SortWords other, int otherRow) {
    for (int key = 0; key < words.length; key++) {
      long word = words[key][row];
      if (word != other.words[key][otherRow]) {
        return Long.compare(word, other.words[key][otherRow]);
      }
      if (word == Long.MIN_VALUE || word == Long.MAX_VALUE) {
        return order.compare(page, row, other.page, otherRow);
      }
    }
    return exact == keyCount ? 0 : order.compare(page, row, other.page, otherRow);
  }

  private static boolean isFixedWidth(SqlType type) {
    return type.layout() != Layout.BYTES && type.layout() != Layout.ARRAY;
  }

  private static long[] wordsOf(Vector column, SortKey key) {
    long[] ascending =
        isFixedWidth(column.type()) ? Canonical.of(column).longs() : approximate(column);
    boolean[] nulls = column.nulls();
    long forNull = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    long[] words = new long[column.size()];
    Arrays.setAll(
        words,
        row ->
            nulls != null && nulls[row]
                ? forNull
                : key.descending() ? ~ascending[row] : ascending[row]);
    return words;
  }

  private static long[] approximate(Vector column) {
    long[] words = new long[column.size()];
    if (Ordering.isBytewise(column.type())) {
      ByteRanges bytes = column.bytes();
      Arrays.setAll(words, row -> firstBytes(bytes, row));
    } else if (column.type().kind() == Kind.NUMERIC) {
      Arrays.setAll(
          words,
          row ->
              column.get(row) instanceof BigDecimal value
                  ? Floats.sortKey(LongVector.bits(value.doubleValue()))
                  : 0);
    }
    return words;
  }

  private static long firstBytes(ByteRanges bytes, int row) {
    long word = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      word =
          word << Byte.SIZE
              | (i < bytes.length(row) ? bytes.data()[bytes.starts()[row] + i] & 0xFF : 0);
    }
    return word ^ Long.MIN_VALUE;
  }
}
