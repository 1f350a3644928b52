package dev.lanternfish.expr.library;

import com.google.common.collect.Comparators;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.key.Ordering;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** width_bucket. */
final class Buckets {
  private Buckets() {}

  static void declare(Library library) {
    library.add(
        "width_bucket(numeric, numeric, numeric, int4) int4",
        row -> bucket(row.numeric(0), row.numeric(1), row.numeric(2), row.integer(3)));
    library.add(
        "width_bucket(float8, float8, float8, int4) int4",
        row -> bucket(row.real(0), row.real(1), row.real(2), row.integer(3)));
    library.add("width_bucket(O, T[]) int4", Buckets::bucket);
  }

  /** Inside the bounds, the bucket follows from the rounding of floats. */
  private static int bucket(double value, double first, double last, int count) {
    if (Double.isNaN(value) || !Double.isFinite(first) || !Double.isFinite(last)) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          "the operand must be a number, and the bounds finite");
    }
    int exact =
        bucket(
            new BigDecimal(Math.clamp(value, -Double.MAX_VALUE, Double.MAX_VALUE)),
            new BigDecimal(first),
            new BigDecimal(last),
            count);
    return exact < 1 || exact > count
        ? exact
        : 1
            + Math.min(
                count - 1, (int) (count * ((value / 2 - first / 2) / (last / 2 - first / 2))));
  }

  private static int bucket(BigDecimal value, BigDecimal first, BigDecimal last, int count) {
    if (count <= 0 || first.compareTo(last) == 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          count <= 0 ? "count must be greater than zero" : "lower bound cannot equal upper bound");
    }
    BigDecimal buckets = BigDecimal.valueOf(count);
    return Math.addExact(
        1,
        value
            .subtract(first)
            .multiply(buckets)
            .divide(last.subtract(first), 0, RoundingMode.FLOOR)
            .max(BigDecimal.ONE.negate())
            .min(buckets)
            .intValueExact());
  }

  /** How many of the ascending thresholds the value reaches. */
  private static int bucket(Row row) {
    List<?> thresholds = row.array(1);
    if (thresholds.stream().anyMatch(Objects::isNull)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
    }
    Comparator<Object> order = Ordering.ofValues(row.type(0));
    if (!Comparators.isInOrder(thresholds, order)) {
      throw SqlException.unsupported("width_bucket with thresholds that are not sorted");
    }
    return (int)
        thresholds.stream()
            .filter(threshold -> order.compare(threshold, row.value(0)) <= 0)
            .count();
  }
}
