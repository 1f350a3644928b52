package dev.lanternfish.operators.accumulator;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.value.Intervals;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Finds the accumulator for an aggregate function. */
public final class Accumulators {
  private Accumulators() {}

  public static Accumulator create(
      String function, List<SqlType> arguments, SqlType result, ZoneId zone) {
    if (result.kind() == Kind.BYTEA && function.equals("string_agg")) {
      throw SqlException.unsupported("string_agg of bytea");
    }
    SqlType input = arguments.isEmpty() ? result : arguments.getFirst();
    return switch (function) {
      case "count" -> new Count();
      case "sum", "avg" -> sum(input, result, function.equals("avg"));
      case "min", "bool_and", "every" -> extreme(input, -1);
      case "max", "bool_or" -> extreme(input, 1);
      case "any_value" -> new Reduction((first, _) -> first);
      case "bit_and" -> new Reduction((a, b) -> (Long) a & (Long) b);
      case "bit_or" -> new Reduction((a, b) -> (Long) a | (Long) b);
      case "bit_xor" -> new Reduction((a, b) -> (Long) a ^ (Long) b);
      case "array_agg" -> new Folds(_ -> new ArrayFold());
      case "string_agg",
          "json_agg",
          "json_agg_rows",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg" ->
          new Folds(_ -> TextFold.create(function, zone));
      default ->
          new Folds(
              result.kind() == Kind.NUMERIC
                  ? _ -> new ExactMoments(function)
                  : _ -> new Moments(function));
    };
  }

  /**
   * An ordered-set function. It must be given each group's values in order and without NULLs,
   * followed in each row by the direct argument.
   */
  public static Accumulator orderedSet(
      String function, SqlType input, IntToLongFunction groupSize) {
    return new Folds(
        group ->
            function.equals("mode")
                ? new Mode(input)
                : new Percentiles(
                    function.equals("percentile_cont"), groupSize.applyAsLong(group)));
  }

  private static Accumulator sum(SqlType input, SqlType result, boolean average) {
    return switch (input.kind()) {
      case REAL, DOUBLE -> new FloatSum(result.kind() == Kind.REAL, average);
      case INTERVAL ->
          average
              ? new Folds(_ -> new IntervalAverage())
              : new Reduction((a, b) -> Intervals.add((Interval) a, (Interval) b));
      default -> new ExactSum(result, average);
    };
  }

  private static Accumulator extreme(SqlType type, int sign) {
    if (type.layout() == Layout.LONG) {
      return new LongExtreme(sign > 0);
    }
    Comparator<Object> order =
        sign > 0 ? Ordering.ofValues(type) : Ordering.ofValues(type).reversed();
    return new Reduction((kept, next) -> order.compare(kept, next) > 0 ? kept : next);
  }
}
