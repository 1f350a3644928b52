package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.vector.Vector;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** min and max of integers, floats, dates and times. */
final class LongExtreme implements Accumulator {
  private final boolean max;
  private final boolean floats;
  private long[] extremes = {};
  private boolean[] seen = {};

  LongExtreme(boolean max, boolean floats) {
    this.floats = floats;
    this.max = max;
  }

  @Override
  public void growTo(int groupCount) {
    extremes = LongArrays.grow(extremes, groupCount);
    seen = BooleanArrays.grow(seen, groupCount);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments, int from, int to) {
    long[] values = arguments.getFirst().longs();
    boolean[] nulls = arguments.getFirst().nulls();
    for (int row = from; row < to; row++) {
      int group = groups[row];
      if ((nulls == null || !nulls[row])
          && (!seen[group] || replaces(values[row], extremes[group]))) {
        extremes[group] = values[row];
        seen[group] = true;
      }
    }
  }

  @Override
  public boolean remove(List<Vector> arguments, int row) {
    boolean[] nulls = arguments.getFirst().nulls();
    return (nulls != null && nulls[row]) || arguments.getFirst().longs()[row] != extremes[0];
  }

  /** Of equal floats the later wins, and NaN is above all. */
  private boolean replaces(long next, long kept) {
    if (!floats) {
      return (next > kept) == max;
    }
    int order =
        Double.compare(Double.longBitsToDouble(next) + 0.0, Double.longBitsToDouble(kept) + 0.0);
    return max ? order >= 0 : order <= 0;
  }

  @Override
  public @Nullable Object result(int group) {
    return !seen[group]
        ? null
        : floats ? (Object) Double.longBitsToDouble(extremes[group]) : (Object) extremes[group];
  }

  @Override
  public long bytes() {
    return extremes.length * (Long.BYTES + 1L);
  }
}
