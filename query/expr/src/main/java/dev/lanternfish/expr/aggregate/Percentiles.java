package dev.lanternfish.expr.aggregate;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.vector.Vector;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * percentile_cont and percentile_disc. It knows the group's size, so it keeps only the values at
 * the wanted ranks.
 */
final class Percentiles implements Fold {
  private final boolean continuous;
  private final long size;
  private final Map<Long, @Nullable Object> kept = new HashMap<>();
  private @Nullable Object fractions;
  private long rank;

  Percentiles(boolean continuous, long size) {
    this.continuous = continuous;
    this.size = size;
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    if (rank == 0) {
      fractions = arguments.get(1).get(row);
      for (Object fraction :
          fractions instanceof List<?> several ? several : Collections.singletonList(fractions)) {
        if (fraction instanceof Double wanted) {
          kept.put((long) Math.floor(position(wanted)), null);
          kept.put((long) Math.ceil(position(wanted)), null);
        }
      }
    }
    if (kept.containsKey(rank)) {
      kept.put(rank, arguments.getFirst().get(row));
    }
    rank++;
    return 0;
  }

  private double position(double fraction) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
    return continuous ? fraction * (size - 1) : Math.max(0, Math.ceil(fraction * size) - 1);
  }

  @Override
  public @Nullable Object result() {
    return fractions instanceof List<?> several
        ? several.stream().map(this::at).toList()
        : at(fractions);
  }

  private @Nullable Object at(@Nullable Object fraction) {
    if (fraction == null) {
      return null;
    }
    double position = position((Double) fraction);
    Object low = requireNonNull(kept.get((long) Math.floor(position)));
    Object high = requireNonNull(kept.get((long) Math.ceil(position)));
    double share = position % 1;
    if (share == 0) {
      return low;
    }
    return low instanceof Interval start
        ? Intervals.add(
            start,
            Intervals.scale(
                Intervals.add((Interval) high, Intervals.negate(start)), part -> part * share))
        : (Object) ((Double) low + share * ((Double) high - (Double) low));
  }
}
