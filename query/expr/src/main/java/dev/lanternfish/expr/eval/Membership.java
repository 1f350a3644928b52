package dev.lanternfish.expr.eval;

import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** IN with constant candidates, by binary search. */
final class Membership implements Kernel {
  private final SqlType type;
  private final Comparator<Object> order;
  private final Object[] sorted;
  private final long[] sortedLongs;
  private final boolean hasNull;

  Membership(SqlType type, List<?> candidates) {
    this.type = type;
    this.order = Ordering.ofValues(type);
    this.sorted = candidates.stream().filter(Objects::nonNull).sorted(order).toArray();
    this.sortedLongs =
        type.layout() == Layout.LONG
            ? Arrays.stream(sorted).mapToLong(Long.class::cast).toArray()
            : new long[0];
    this.hasNull = sorted.length < candidates.size();
  }

  @Override
  public Vector apply(Batch batch) {
    Vector values = batch.argument(0);
    long[] longs = type.layout() == Layout.LONG ? values.longs() : null;
    long[] found = new long[batch.size()];
    boolean[] unknown = hasNull ? new boolean[found.length] : null;
    for (int row = 0; row < found.length; row++) {
      int index =
          longs != null
              ? Arrays.binarySearch(sortedLongs, longs[row])
              : Arrays.binarySearch(sorted, values.get(row), order);
      found[row] = index >= 0 ? 1 : 0;
      if (unknown != null) {
        unknown[row] = index < 0;
      }
    }
    return new LongVector(SqlType.BOOLEAN, found.length, found, unknown);
  }
}
