package dev.lanternfish.expr.library;

import dev.lanternfish.expr.aggregate.Aggregates;
import dev.lanternfish.expr.function.Library;

/** Every built-in function. */
public final class Builtins {
  public static final Library LIBRARY = new Library();

  static {
    Comparison.declare(LIBRARY);
    Arithmetic.declare(LIBRARY);
    MathFunctions.declare(LIBRARY);
    Buckets.declare(LIBRARY);
    Like.declare(LIBRARY);
    StringFunctions.declare(LIBRARY);
    Quoting.declare(LIBRARY);
    ByteFunctions.declare(LIBRARY);
    Bucketing.declare(LIBRARY);
    RegexFunctions.declare(LIBRARY);
    SearchFunctions.declare(LIBRARY);
    DateTimeOperators.declare(LIBRARY);
    DateTimeFunctions.declare(LIBRARY);
    Extraction.declare(LIBRARY);
    Truncation.declare(LIBRARY);
    TemplateFunctions.declare(LIBRARY);
    JsonReading.declare(LIBRARY);
    JsonBuilding.declare(LIBRARY);
    JsonEditing.declare(LIBRARY);
    JsonPath.declare(LIBRARY);
    ArrayFunctions.declare(LIBRARY);
    EnumFunctions.declare(LIBRARY);
    Series.declare(LIBRARY);
    Ranges.declare(LIBRARY);
    ModelHelpers.declare(LIBRARY);
    SystemFunctions.declare(LIBRARY);
    EstimateFunctions.declare(LIBRARY);
    Aggregates.declare(LIBRARY);
    LIBRARY.declareWindow(
        "row_number() int8",
        "rank() int8",
        "dense_rank() int8",
        "percent_rank() float8",
        "cume_dist() float8",
        "ntile(int4) int4",
        "lag(T, int4?, T?) T",
        "lead(T, int4?, T?) T",
        "first_value(T) T",
        "last_value(T) T",
        "nth_value(T, int4) T");
    Unsupported.declare(LIBRARY);
  }

  private Builtins() {}
}
