package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.vector.Vector;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** min and max of integers, dates and times. */
final class LongExtreme implements Accumulator {
  private final boolean max;
  private long[] extremes = {};
  private boolean[] seen = {};

  LongExtreme(boolean max) {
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
          && (!seen[group] || (values[row] > extremes[group]) == max)) {
        extremes[group] = values[row];
        seen[group] = true;
      }
    }
  }

  @Override
  public @Nullable Object result(int group) {
    return seen[group] ? extremes[group] : null;
  }

  @Override
  public long bytes() {
    return extremes.length * (Long.BYTES + 1L);
  }
}
