package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** sum and avg of floats. */
final class FloatSum extends Sum {
  private final boolean singlePrecision;
  private double[] sums = {};

  FloatSum(boolean singlePrecision, boolean average) {
    super(average);
    this.singlePrecision = singlePrecision;
  }

  @Override
  public void growTo(int groupCount) {
    counts = LongArrays.grow(counts, groupCount);
    sums = DoubleArrays.grow(sums, groupCount);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments, int from, int to) {
    long[] bits = arguments.getFirst().longs();
    boolean[] nulls = arguments.getFirst().nulls();
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        counts[groups[row]]++;
        add(groups[row], Double.longBitsToDouble(bits[row]));
      }
    }
  }

  private void add(int group, double value) {
    double sum = singlePrecision ? (float) (sums[group] + value) : sums[group] + value;
    sums[group] =
        Floats.check(sum, Double.isInfinite(sums[group]) || Double.isInfinite(value), true);
  }

  @Override
  Object total(int group) {
    return sums[group];
  }

  @Override
  Object mean(int group) {
    return sums[group] / counts[group];
  }

  @Override
  Slice encodeTotal(int group) {
    return new DynamicSliceOutput(Double.BYTES).appendDouble(sums[group]).slice();
  }

  @Override
  void addEncodedTotal(int group, Slice total) {
    add(group, total.getDouble(0));
  }

  @Override
  public long bytes() {
    return sums.length * 2L * Long.BYTES;
  }
}
