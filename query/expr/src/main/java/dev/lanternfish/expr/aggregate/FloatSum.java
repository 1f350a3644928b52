package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** sum and avg of floats. The sum is exact, and rounded at the end. */
final class FloatSum extends Sum {
  private final boolean singlePrecision;
  private final FloatTotals sums = new FloatTotals();

  FloatSum(boolean singlePrecision, boolean average) {
    super(average);
    this.singlePrecision = singlePrecision;
  }

  @Override
  public void growTo(int groupCount) {
    counts = LongArrays.grow(counts, groupCount);
    sums.growTo(groupCount);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments, int from, int to) {
    long[] bits = arguments.getFirst().longs();
    boolean[] nulls = arguments.getFirst().nulls();
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        counts[groups[row]]++;
        sums.add(groups[row], Double.longBitsToDouble(bits[row]));
      }
    }
  }

  @Override
  public boolean remove(List<Vector> arguments, int row) {
    if (!(arguments.getFirst().get(row) instanceof Double value)) {
      return true;
    }
    counts[0]--;
    sums.add(0, -value);
    return Double.isFinite(value);
  }

  @Override
  boolean mergesResults() {
    return false;
  }

  @Override
  Object total(int group) {
    return singlePrecision ? Floats.toReal(sums.total(group)) : sums.total(group);
  }

  @Override
  Object mean(int group) {
    return (sums.total(group) + 0.0) / counts[group];
  }

  @Override
  void saveTotal(int group, SliceOutput out) {
    sums.save(group, out);
  }

  @Override
  void mergeTotal(int group, SliceInput saved, int length) {
    sums.merge(group, saved);
  }

  @Override
  public long bytes() {
    return (long) counts.length * Long.BYTES + sums.bytes();
  }
}
