package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.expr.value.Intervals;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** percentile_cont and percentile_disc of values in order, of which they need only a few. */
public enum Percentile {
  CONTINUOUS,
  DISCRETE;

  public static @Nullable Percentile named(String function) {
    return switch (function) {
      case "percentile_cont" -> CONTINUOUS;
      case "percentile_disc" -> DISCRETE;
      default -> null;
    };
  }

  /** The ranks that are needed, from 0 and in order, for a fraction or an array of them. */
  public long[] ranks(@Nullable Object fractions, long size) {
    LongSortedSet ranks = new LongAVLTreeSet();
    for (Object fraction :
        fractions instanceof List<?> several ? several : Collections.singletonList(fractions)) {
      if (fraction instanceof Double wanted) {
        ranks.add((long) Math.floor(position(wanted, size)));
        ranks.add((long) Math.ceil(position(wanted, size)));
      }
    }
    return ranks.toLongArray();
  }

  private double position(double fraction, long size) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
    return this == CONTINUOUS ? fraction * (size - 1) : Math.max(0, Math.ceil(fraction * size) - 1);
  }

  public @Nullable Object of(@Nullable Object fractions, long size, LongFunction<Object> atRank) {
    if (fractions instanceof List<?> several) {
      return several.stream().map(fraction -> of(fraction, size, atRank)).toList();
    }
    if (fractions == null) {
      return null;
    }
    double position = position((Double) fractions, size);
    Object low = atRank.apply((long) Math.floor(position));
    Object high = atRank.apply((long) Math.ceil(position));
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
