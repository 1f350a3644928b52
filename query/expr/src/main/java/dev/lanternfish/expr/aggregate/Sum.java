package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.VariableWidthBlock;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What sum and avg share. A state is the result if that can be merged, and else the count and then
 * the sum.
 */
abstract class Sum implements Accumulator {
  private static final int STATE_BYTES = 25;

  final boolean average;
  long[] counts = {};

  Sum(boolean average) {
    this.average = average;
  }

  abstract Object total(int group);

  abstract Object mean(int group);

  abstract boolean mergesResults();

  abstract void saveTotal(int group, SliceOutput out);

  abstract void mergeTotal(int group, SliceInput saved, int length);

  @Override
  public final @Nullable Object result(int group) {
    return counts[group] == 0 ? null : average ? mean(group) : total(group);
  }

  @Override
  public final @Nullable Object state(int group) {
    if (mergesResults()) {
      return result(group);
    }
    SliceOutput out = new DynamicSliceOutput(STATE_BYTES);
    saveTotal(group, out.appendLong(counts[group]));
    return out.slice();
  }

  @Override
  public final Block states(SqlType type, int from, int to) {
    if (mergesResults()) {
      return results(type, from, to);
    }
    SliceOutput out = new DynamicSliceOutput((to - from) * STATE_BYTES);
    int[] offsets = new int[to - from + 1];
    for (int group = from; group < to; group++) {
      saveTotal(group, out.appendLong(counts[group]));
      offsets[group - from + 1] = out.size();
    }
    return new VariableWidthBlock(to - from, out.slice(), offsets, Optional.empty());
  }

  @Override
  public final void merge(int[] groups, Vector states) {
    if (mergesResults()) {
      Accumulator.super.merge(groups, states);
      return;
    }
    ByteRanges bytes = states.bytes();
    SliceInput saved = Slices.wrappedBuffer(bytes.data()).getInput();
    for (int row = 0; row < states.size(); row++) {
      saved.setPosition(bytes.starts()[row]);
      counts[groups[row]] += saved.readLong();
      mergeTotal(groups[row], saved, bytes.length(row) - Long.BYTES);
    }
  }
}
