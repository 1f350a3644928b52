package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.aggregate.ConfidenceInterval;
import dev.lanternfish.expr.aggregate.ConfidenceInterval.Stop;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.key.DrawFilter;
import dev.lanternfish.expr.key.Hashing;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The functions that the binder and the planner write {@code estimate_share} and its kind with. */
final class EstimateFunctions {
  private static final long MOST_ROWS = 1L << 40;

  private EstimateFunctions() {}

  static void declare(Library library) {
    library.addAggregate(
        FunctionKind.AGGREGATE,
        "sample_estimate(any, int4, int4, float8, bool, float8, float8) float8",
        new AggregateFunction(
            _ -> {
              throw new IllegalStateException("the planner left an estimate in the plan");
            },
            AggregateFunction.Partial.NONE,
            AggregateFunction.RowOrder.IGNORED));

    library.addKernel("sample_group(any...) bigint", EstimateFunctions::hashes).seesNulls();
    // Takes a group, the sorted groups that have rates of their own, those, and the others' rate.
    library.addKernel(
        "sample_rate(bigint, int8[], float8[], float8) float8", EstimateFunctions::rates);
    library.addKernel("sample_listed(float8, bytea) bool", EstimateFunctions::listed);
    library.addKernel("sample_takes(float8, float8) bool", EstimateFunctions::belowRate);
    library.add("sample_suffices(bool) bool", EstimateFunctions::suffices);
    // The other arguments tell the planner how many rows pass.
    library.addKernel("expect_rows(bool, float8, bigint?) bool", batch -> batch.argument(0));
    library.add("within_bounds(float8, float8, float8) float8", EstimateFunctions::withinBounds);

    // Each takes the end that is wanted as -1, 0 or 1, the ordinal of a Stop, and the unknown rows.
    library.add(
        "share_interval(int4, int4, int8, int8, int8) float8",
        row ->
            end(
                row,
                ConfidenceInterval.ofShare(rows(row, 3), rows(row, 4), rows(row, 2), stop(row))));
    library.add(
        "count_interval(int4, int4, int8, int8, int8, int8) float8",
        row ->
            end(
                row,
                ConfidenceInterval.ofCount(
                    rows(row, 3), rows(row, 4), rows(row, 2), stop(row), row.whole(5))));
    library.add(
        "mean_interval(int4, int4, int8, float8, int8, float8, float8) float8",
        row ->
            end(
                row,
                ConfidenceInterval.ofMean(
                    row.real(3), rows(row, 4), rows(row, 2), stop(row), row.real(5), row.real(6))));
  }

  private static Vector hashes(Kernel.Batch batch) {
    return batch.result(
        Hashing.hashRows(
            batch.arguments().stream().map(Vector::type).toList(),
            new Page(
                batch.size(),
                batch.arguments().stream().map(Vector::toBlock).toArray(Block[]::new))));
  }

  private static Vector rates(Kernel.Batch batch) {
    long[] groups = batch.argument(0).longs();
    long[] rates = batch.argument(3).longs().clone();
    Comparator<Object> order =
        Comparator.nullsLast(Comparator.comparingLong(group -> (Long) group));
    for (int row = 0; row < batch.size(); row++) {
      List<?> listed = (List<?>) requireNonNull(batch.argument(1).get(row));
      List<?> own = (List<?>) requireNonNull(batch.argument(2).get(row));
      int index = Collections.binarySearch(listed, groups[row], order);
      if (index >= 0 && index < own.size() && own.get(index) instanceof Double rate) {
        rates[row] = Double.doubleToRawLongBits(rate);
      }
    }
    return batch.result(rates);
  }

  /** Neither is negative, so their bits compare as they do. */
  private static Vector belowRate(Kernel.Batch batch) {
    long[] draws = batch.argument(0).longs();
    long[] rates = batch.argument(1).longs();
    long[] passed = new long[batch.size()];
    for (int row = 0; row < passed.length; row++) {
      passed[row] = draws[row] < rates[row] ? 1 : 0;
    }
    return batch.result(passed);
  }

  private static Vector listed(Kernel.Batch batch) {
    long[] draws = batch.argument(0).longs();
    long[] passed = new long[batch.size()];
    for (int row = 0; row < passed.length; row++) {
      Slice filter = (Slice) requireNonNull(batch.argument(1).get(row));
      passed[row] = DrawFilter.mayHold(filter, Double.longBitsToDouble(draws[row])) ? 1 : 0;
    }
    return batch.result(passed);
  }

  private static boolean suffices(Row row) {
    if (!row.bool(0)) {
      throw new SqlException(SqlState.NO_DATA_FOUND, "too few of the sample's rows have a value");
    }
    return true;
  }

  private static double withinBounds(Row row) {
    if (row.real(0) >= row.real(1) && row.real(0) <= row.real(2)) {
      return row.real(0);
    }
    throw new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "estimate_avg met the value %s, which is outside its bounds of %s and %s"
            .formatted(row.real(0), row.real(1), row.real(2)));
  }

  private static double end(Row row, ConfidenceInterval interval) {
    return row.integer(0) < 0
        ? interval.low()
        : row.integer(0) > 0 ? interval.high() : interval.estimate();
  }

  private static Stop stop(Row row) {
    return Stop.values()[(int) below(Stop.values().length, row.whole(1))];
  }

  private static long rows(Row row, int index) {
    return below(MOST_ROWS, row.whole(index));
  }

  private static long below(long limit, long value) {
    if (value < 0 || value >= limit) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, value + " is out of range for a sample");
    }
    return value;
  }
}
