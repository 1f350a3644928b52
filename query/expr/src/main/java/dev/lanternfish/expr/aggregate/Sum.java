package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import org.jspecify.annotations.Nullable;

/**
 * What sum and avg share. A sum merges as it adds; an average's state is its count and then its
 * sum.
 */
abstract class Sum implements Accumulator {
  final boolean average;
  long[] counts = {};

  Sum(boolean average) {
    this.average = average;
  }

  abstract Object total(int group);

  abstract Object mean(int group);

  abstract Slice encodeTotal(int group);

  abstract void addEncodedTotal(int group, Slice total);

  @Override
  public final @Nullable Object result(int group) {
    return counts[group] == 0 ? null : average ? mean(group) : total(group);
  }

  @Override
  public final @Nullable Object state(int group) {
    if (!average) {
      return result(group);
    }
    return new DynamicSliceOutput(3 * Long.BYTES)
        .appendLong(counts[group])
        .appendBytes(encodeTotal(group))
        .slice();
  }

  @Override
  public final void merge(int[] groups, Vector states) {
    if (!average) {
      Accumulator.super.merge(groups, states);
      return;
    }
    ByteRanges bytes = states.bytes();
    for (int row = 0; row < states.size(); row++) {
      Slice state = bytes.slice(row);
      counts[groups[row]] += state.getLong(0);
      addEncodedTotal(groups[row], state.slice(Long.BYTES, state.length() - Long.BYTES));
    }
  }
}
