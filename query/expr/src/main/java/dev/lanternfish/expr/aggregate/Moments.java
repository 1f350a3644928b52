package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Variance, covariance and regression over floats. The sums of the values and of their products are
 * exact, so neither cancellation nor the order of rows can show.
 */
final class Moments implements Fold.Mergeable {
  interface Statistic {
    @Nullable Object of(Moments moments);
  }

  private final Statistic statistic;

  /** Of x and xx. With two arguments, then of y, yy and xy. */
  private final LongAccumulator[] sums;

  private long bytes;
  long n;

  Moments(int arguments, Statistic statistic) {
    this.statistic = statistic;
    sums = new LongAccumulator[arguments == 1 ? 2 : 5];
    for (int i = 0; i < sums.length; i++) {
      sums[i] = new LongAccumulator();
    }
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    // The sums soon stop growing.
    return count(arguments, row, 1) && Long.bitCount(n) == 1 ? grownBytes() : 0;
  }

  @Override
  public boolean remove(List<Vector> arguments, int row) {
    count(arguments, row, -1);
    return sums[0].isFinite() && sums[sums.length - 1].isFinite();
  }

  /** Adds a row once or minus once, and says whether it had values. */
  private boolean count(List<Vector> arguments, int row, int times) {
    Vector ys = arguments.getFirst();
    Vector xs = arguments.getLast();
    if (isNull(ys, row) || isNull(xs, row)) {
      return false;
    }
    double x = Double.longBitsToDouble(xs.longs()[row]);
    n += times;
    sums[0].add(times * x);
    sums[1].addProduct(times * x, x);
    if (sums.length > 2) {
      double y = Double.longBitsToDouble(ys.longs()[row]);
      sums[2].add(times * y);
      sums[3].addProduct(times * y, y);
      sums[4].addProduct(times * x, y);
    }
    return true;
  }

  private static boolean isNull(Vector column, int row) {
    boolean[] nulls = column.nulls();
    return nulls != null && nulls[row];
  }

  private long grownBytes() {
    long before = bytes;
    bytes = 0;
    for (LongAccumulator sum : sums) {
      bytes += sum.bytes();
    }
    return bytes - before;
  }

  double sumX() {
    return sums[0].rounded(0, 0);
  }

  double sumY() {
    return sums[2].rounded(0, 0);
  }

  double xx() {
    return deviations(sums[1], sums[0], sums[0]);
  }

  double yy() {
    return deviations(sums[3], sums[2], sums[2]);
  }

  double xy() {
    return deviations(sums[4], sums[0], sums[2]);
  }

  /** The sum of the products of the deviations from the means. */
  private double deviations(LongAccumulator products, LongAccumulator a, LongAccumulator b) {
    Dyadic count = Dyadic.of(n);
    return products.isFinite()
        ? Floats.check(
            products.exact().times(count).minus(a.exact().times(b.exact())).over(count),
            false,
            true)
        : Double.NaN;
  }

  @Override
  public @Nullable Object result() {
    return statistic.of(this);
  }

  @Override
  public void save(SliceOutput out) {
    out.appendLong(n);
    for (LongAccumulator sum : sums) {
      sum.save(out);
    }
  }

  @Override
  public long merge(SliceInput saved) {
    n += saved.readLong();
    for (LongAccumulator sum : sums) {
      sum.merge(saved);
    }
    return grownBytes();
  }
}
