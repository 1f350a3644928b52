package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** avg of intervals. */
final class IntervalAverage implements Fold.Mergeable {
  private long count;
  private Interval sum = Intervals.ZERO;

  @Override
  public long add(List<Vector> arguments, int row) {
    if (arguments.getFirst().get(row) instanceof Interval value) {
      count++;
      sum = plus(sum, value);
    }
    return 0;
  }

  @Override
  public @Nullable Object result() {
    return count == 0 ? null : Intervals.divide(sum, count);
  }

  @Override
  public void save(SliceOutput out) {
    out.appendLong(count).appendBytes(sum.encode());
  }

  @Override
  public long merge(SliceInput saved) {
    count += saved.readLong();
    sum = plus(sum, Interval.decode(saved.readSlice(saved.available())));
    return 0;
  }

  static Interval plus(Interval a, Interval b) {
    try {
      return Intervals.add(a, b);
    } catch (ArithmeticException e) {
      throw Errors.outOfRange(SqlType.INTERVAL);
    }
  }
}
