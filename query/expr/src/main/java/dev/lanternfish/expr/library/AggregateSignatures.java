package dev.lanternfish.expr.library;

import com.google.common.base.Splitter;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.FunctionKind;
import dev.lanternfish.expr.Signature;
import dev.lanternfish.expr.function.Library;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The types of the aggregate and window functions. The operators module computes them. */
public final class AggregateSignatures {
  private AggregateSignatures() {}

  static void declare(Library library) {
    library.declare(
        FunctionKind.AGGREGATE,
        "count(any?) int8",
        "any_value(T) T",
        "sum(int2) int8",
        "sum(int4) int8",
        "sum(int8) numeric",
        "sum(numeric) numeric",
        "sum(float4) float4",
        "sum(float8) float8",
        "sum(interval) interval",
        "avg(float4) float8",
        "avg(interval) interval",
        "min(T[]) T[]",
        "max(T[]) T[]",
        "bool_and(bool) bool",
        "bool_or(bool) bool",
        "every(bool) bool",
        "array_agg(T) T[]",
        "array_agg(T[]) T[]",
        "string_agg(text, text) text",
        "string_agg(bytea, bytea) bytea",
        "json_agg(typed) json",
        "json_agg_rows(json) json",
        "jsonb_agg(typed) jsonb",
        "json_object_agg(any, any) json",
        "jsonb_object_agg(any, any) jsonb",
        "regr_count(float8, float8) int8");
    for (String name :
        List.of("avg", "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop")) {
      library.declare(FunctionKind.AGGREGATE, name + "(numeric) numeric", name + "(float8) float8");
      Arithmetic.INTEGER_TYPES.forEach(
          type -> library.declare(FunctionKind.AGGREGATE, name + "(" + type + ") numeric"));
    }
    for (String type :
        Splitter.on(' ')
            .split(
                "int2 int4 int8 oid float4 float8 numeric text bpchar date time timestamp timestamptz interval")) {
      library.declare(
          FunctionKind.AGGREGATE, "min(T) T".replace("T", type), "max(T) T".replace("T", type));
    }
    for (String name : List.of("bit_and", "bit_or", "bit_xor")) {
      Arithmetic.INTEGER_TYPES.forEach(
          type -> library.declare(FunctionKind.AGGREGATE, name + "(T) T".replace("T", type)));
    }
    for (String name :
        List.of(
            "corr",
            "covar_pop",
            "covar_samp",
            "regr_slope",
            "regr_intercept",
            "regr_r2",
            "regr_avgx",
            "regr_avgy",
            "regr_sxx",
            "regr_syy",
            "regr_sxy")) {
      library.declare(FunctionKind.AGGREGATE, name + "(float8, float8) float8");
    }
    library.declare(
        FunctionKind.ORDERED_SET,
        "mode(O) O",
        "percentile_disc(float8, O) O",
        "percentile_disc(float8[], O) T[]",
        "percentile_cont(float8, float8) float8",
        "percentile_cont(float8[], float8) float8[]",
        "percentile_cont(float8, interval) interval",
        "percentile_cont(float8[], interval) interval[]");
    library.declare(
        FunctionKind.WINDOW,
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
  }

  /**
   * An aggregate that merges its own results uses their type. One that collects rows gains nothing
   * from a split.
   */
  public static @Nullable SqlType stateType(Signature aggregate) {
    return switch (aggregate.name()) {
      case "count",
          "sum",
          "min",
          "max",
          "any_value",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "bit_xor" ->
          aggregate.result();
      case "array_agg",
          "string_agg",
          "json_agg",
          "json_agg_rows",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg" ->
          null;
      default -> SqlType.BYTEA;
    };
  }
}
