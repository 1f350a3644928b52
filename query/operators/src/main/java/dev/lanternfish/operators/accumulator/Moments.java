package dev.lanternfish.operators.accumulator;

import dev.lanternfish.core.SqlException;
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
  private final String function;
  private double n;
  private double sumX;
  private double sumY;
  private double xx;
  private double yy;
  private double xy;

  Moments(String function) {
    this.function = function;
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
    if (function.equals("regr_count")) {
      return (long) n;
    }
    return n == 0 ? null : statistic();
  }

  private @Nullable Double statistic() {
    return switch (function) {
      case "var_pop", "covar_pop" -> xy / n;
      case "variance", "var_samp", "covar_samp" -> n < 2 ? null : xy / (n - 1);
      case "stddev_pop" -> Math.sqrt(xx / n);
      case "stddev", "stddev_samp" -> n < 2 ? null : Math.sqrt(xx / (n - 1));
      case "corr" -> xx == 0 || yy == 0 ? null : xy / Math.sqrt(xx * yy);
      case "regr_slope" -> xx == 0 ? null : xy / xx;
      case "regr_intercept" -> xx == 0 ? null : (sumY - sumX * xy / xx) / n;
      case "regr_r2" -> xx == 0 ? null : yy == 0 ? 1 : xy * xy / (xx * yy);
      case "regr_avgx" -> sumX / n;
      case "regr_avgy" -> sumY / n;
      case "regr_sxx" -> xx;
      case "regr_syy" -> yy;
      case "regr_sxy" -> xy;
      default -> throw SqlException.unsupported("aggregate " + function);
    };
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
