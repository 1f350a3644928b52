package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Variance, covariance and regression over floats. It sums squared deviations (Youngs and Cramer),
 * since squared values would cancel. A function of one argument has y equal to x.
 */
final class Moments implements Fold.Mergeable {
  interface Statistic {
    @Nullable Object of(Moments moments);
  }

  private final Statistic statistic;
  double n;
  double sumX;
  double sumY;
  double xx;
  double yy;
  double xy;

  Moments(Statistic statistic) {
    this.statistic = statistic;
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    if (arguments.getFirst().get(row) instanceof Double y
        && arguments.getLast().get(row) instanceof Double x) {
      n++;
      sumX += x;
      sumY += y;
      double dx = x * n - sumX;
      double dy = y * n - sumY;
      double weight = n == 1 ? 0 : 1 / (n * (n - 1));
      xx += dx * dx * weight;
      yy += dy * dy * weight;
      xy += dx * dy * weight;
      checkOverflow();
    }
    return 0;
  }

  /** An infinite input leaves an infinite sum, and NaN elsewhere. */
  private void checkOverflow() {
    Floats.check(xx + yy, !Double.isFinite(sumX + sumY), true);
  }

  @Override
  public @Nullable Object result() {
    return statistic.of(this);
  }

  @Override
  public void save(SliceOutput out) {
    out.appendDouble(n)
        .appendDouble(sumX)
        .appendDouble(sumY)
        .appendDouble(xx)
        .appendDouble(yy)
        .appendDouble(xy);
  }

  @Override
  public void merge(SliceInput saved) {
    double otherN = saved.readDouble();
    double otherX = saved.readDouble();
    double otherY = saved.readDouble();
    if (n > 0 && otherN > 0) {
      double dx = sumX / n - otherX / otherN;
      double dy = sumY / n - otherY / otherN;
      double weight = n * otherN / (n + otherN);
      xx += dx * dx * weight;
      yy += dy * dy * weight;
      xy += dx * dy * weight;
    }
    n += otherN;
    sumX += otherX;
    sumY += otherY;
    xx += saved.readDouble();
    yy += saved.readDouble();
    xy += saved.readDouble();
    checkOverflow();
  }
}
