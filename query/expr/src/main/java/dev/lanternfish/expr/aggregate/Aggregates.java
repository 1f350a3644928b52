package dev.lanternfish.expr.aggregate;

import static dev.lanternfish.expr.aggregate.AggregateFunction.Partial.BYTES;
import static dev.lanternfish.expr.aggregate.AggregateFunction.Partial.NONE;
import static dev.lanternfish.expr.aggregate.AggregateFunction.Partial.RESULT;
import static dev.lanternfish.expr.aggregate.AggregateFunction.RowOrder.IGNORED;
import static dev.lanternfish.expr.aggregate.AggregateFunction.RowOrder.INCIDENTAL;
import static dev.lanternfish.expr.aggregate.AggregateFunction.RowOrder.KEPT;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.aggregate.AggregateFunction.Factory;
import dev.lanternfish.expr.aggregate.AggregateFunction.Partial;
import dev.lanternfish.expr.aggregate.AggregateFunction.RowOrder;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.key.Ordering;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/** Every aggregate: its types, its code, how it splits, and whether the order of rows matters. */
public final class Aggregates {
  private static final List<String> INTEGERS = List.of("int2", "int4", "int8");
  private static final List<String> EXACT = List.of("int2", "int4", "int8", "numeric");

  private final Library library;

  private Aggregates(Library library) {
    this.library = library;
  }

  public static void declare(Library library) {
    Aggregates aggregates = new Aggregates(library);
    aggregates.sums();
    aggregates.reductions();
    aggregates.collections();
    aggregates.statistics();
    aggregates.orderedSets();
  }

  private void sums() {
    add("count(any?) int8", RESULT, IGNORED, _ -> new Count());
    for (String call :
        List.of("sum(int2) int8", "sum(int4) int8", "sum(int8) numeric", "sum(numeric) numeric")) {
      add(call, RESULT, IGNORED, use -> new ExactSum(use.result(), false));
    }
    for (String type : EXACT) {
      add("avg(" + type + ") numeric", BYTES, IGNORED, use -> new ExactSum(use.result(), true));
    }
    add("sum(float4) float4", BYTES, IGNORED, _ -> new FloatSum(true, false));
    add("sum(float8) float8", BYTES, IGNORED, _ -> new FloatSum(false, false));
    for (String type : List.of("float4", "float8")) {
      add("avg(" + type + ") float8", BYTES, IGNORED, _ -> new FloatSum(false, true));
      add(
          "avg(T[]) T[]".replace("T", type),
          BYTES,
          IGNORED,
          use -> new Folds(_ -> new VectorAverage(use.result())));
    }
    add(
        "sum(interval) interval",
        RESULT,
        IGNORED,
        _ -> new Reduction((a, b) -> IntervalAverage.plus((Interval) a, (Interval) b)));
    add("avg(interval) interval", BYTES, IGNORED, _ -> new Folds(_ -> new IntervalAverage()));
  }

  private void reductions() {
    add("nth_largest(float8, int8) float8", BYTES, IGNORED, _ -> new Folds(_ -> new NthLargest()));
    add("any_value(T) T", RESULT, INCIDENTAL, _ -> new Reduction((first, _) -> first));
    for (String type :
        List.of(
            "int2", "int4", "int8", "oid", "text", "date", "time", "timestamp", "timestamptz")) {
      extremes(type, IGNORED);
    }
    // Equal values of these types can differ, as 1.0 and 1.00 do.
    for (String type : List.of("float4", "float8", "numeric", "bpchar", "interval", "T[]")) {
      extremes(type, INCIDENTAL);
    }
    add("bool_and(bool) bool", RESULT, IGNORED, use -> extreme(use.input(), false));
    library.alias("every", "bool_and");
    add("bool_or(bool) bool", RESULT, IGNORED, use -> extreme(use.input(), true));
    bitwise("bit_and", (a, b) -> a & b);
    bitwise("bit_or", (a, b) -> a | b);
    bitwise("bit_xor", (a, b) -> a ^ b);
  }

  private void extremes(String type, RowOrder order) {
    String types = "(" + type + ") " + type;
    add("min" + types, RESULT, order, use -> extreme(use.input(), false));
    add("max" + types, RESULT, order, use -> extreme(use.input(), true));
  }

  private static Accumulator extreme(SqlType type, boolean max) {
    if (type.layout() == Layout.LONG || type.layout() == Layout.DOUBLE) {
      return new LongExtreme(max, type.layout() == Layout.DOUBLE);
    }
    Comparator<Object> order = max ? Ordering.ofValues(type) : Ordering.ofValues(type).reversed();
    return new Reduction((kept, next) -> order.compare(kept, next) > 0 ? kept : next);
  }

  private void bitwise(String name, LongBinaryOperator operator) {
    for (String type : INTEGERS) {
      add(
          name + "(" + type + ") " + type,
          RESULT,
          IGNORED,
          _ -> new Reduction((a, b) -> operator.applyAsLong((Long) a, (Long) b)));
    }
  }

  private void collections() {
    collect("array_agg(T) T[]", _ -> new ArrayFold());
    collect("array_agg(T[]) T[]", _ -> new ArrayFold());
    collect("string_agg(text, text) text", _ -> TextFold.ofStrings());
    add(
        "string_agg(bytea, bytea) bytea",
        NONE,
        KEPT,
        _ -> {
          throw SqlException.unsupported("string_agg of bytea");
        });
    collect(
        "json_agg(typed) json", use -> TextFold.ofElements(use, use.input().kind() == Kind.ARRAY));
    collect("json_agg_rows(json) json", use -> TextFold.ofElements(use, true));
    collect("jsonb_agg(typed) jsonb", use -> TextFold.ofElements(use, false));
    collect("json_object_agg(any, any) json", TextFold::ofMembers);
    collect("jsonb_object_agg(any, any) jsonb", TextFold::ofMembers);
  }

  private void collect(String declaration, Function<AggregateFunction.Use, Fold> fold) {
    add(declaration, NONE, KEPT, use -> new Folds(_ -> fold.apply(use)));
  }

  private void statistics() {
    spread("var_pop", 0, false);
    spread("var_samp", 1, false);
    spread("stddev_pop", 0, true);
    spread("stddev_samp", 1, true);
    library.alias("variance", "var_samp");
    library.alias("stddev", "stddev_samp");
    add(
        "regr_count(float8, float8) int8",
        BYTES,
        IGNORED,
        _ -> new Folds(_ -> new Moments(2, m -> m.n)));
    ofPairs("covar_pop", m -> m.xy() / m.n);
    ofPairs("covar_samp", m -> m.n < 2 ? null : m.xy() / (m.n - 1));
    ofPairs("corr", m -> m.xx() == 0 || m.yy() == 0 ? null : m.xy() / Math.sqrt(m.xx() * m.yy()));
    ofPairs("regr_slope", m -> m.xx() == 0 ? null : m.xy() / m.xx());
    ofPairs(
        "regr_intercept", m -> m.xx() == 0 ? null : (m.sumY() - m.sumX() * m.xy() / m.xx()) / m.n);
    ofPairs(
        "regr_r2", m -> m.xx() == 0 ? null : m.yy() == 0 ? 1 : m.xy() * m.xy() / (m.xx() * m.yy()));
    ofPairs("regr_avgx", m -> m.sumX() / m.n);
    ofPairs("regr_avgy", m -> m.sumY() / m.n);
    ofPairs("regr_sxx", m -> m.xx());
    ofPairs("regr_syy", m -> m.yy());
    ofPairs("regr_sxy", m -> m.xy());
  }

  /** A variance or its root, where the mean takes up {@code lost} degrees of freedom. */
  private void spread(String name, int lost, boolean root) {
    for (String type : EXACT) {
      add(
          name + "(" + type + ") numeric",
          BYTES,
          IGNORED,
          _ -> new Folds(_ -> new ExactMoments(lost, root)));
    }
    ofMoments(
        name + "(float8) float8",
        m -> m.n <= lost ? null : root ? Math.sqrt(m.xx() / (m.n - lost)) : m.xx() / (m.n - lost));
  }

  private void ofPairs(String name, Moments.Statistic statistic) {
    ofMoments(name + "(float8, float8) float8", statistic);
  }

  private void ofMoments(String declaration, Moments.Statistic statistic) {
    add(
        declaration,
        BYTES,
        IGNORED,
        use ->
            new Folds(
                _ -> new Moments(use.arguments().size(), m -> m.n == 0 ? null : statistic.of(m))));
  }

  /** These get each group's values in order and without NULLs, and then the direct argument. */
  private void orderedSets() {
    orderedSet("mode(O) O", use -> new Folds(_ -> new Mode(use.input())));
    for (String types : List.of("(float8, O) O", "(float8[], O) T[]")) {
      orderedSet("percentile_disc" + types, percentiles(Percentile.DISCRETE));
    }
    for (String type : List.of("float8", "interval")) {
      orderedSet(
          "percentile_cont(float8, T) T".replace("T", type), percentiles(Percentile.CONTINUOUS));
      orderedSet(
          "percentile_cont(float8[], T) T[]".replace("T", type),
          percentiles(Percentile.CONTINUOUS));
    }
  }

  private static Factory percentiles(Percentile percentile) {
    return use ->
        new Folds(group -> new Percentiles(percentile, use.groupSize().applyAsLong(group)));
  }

  private void orderedSet(String declaration, Factory factory) {
    library.addAggregate(
        FunctionKind.ORDERED_SET, declaration, new AggregateFunction(factory, NONE, INCIDENTAL));
  }

  private void add(String declaration, Partial partial, RowOrder order, Factory factory) {
    library.addAggregate(
        FunctionKind.AGGREGATE, declaration, new AggregateFunction(factory, partial, order));
  }
}
