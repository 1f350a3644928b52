package dev.lanternfish.expr.library;

import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.value.Integers;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.Vector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The five arithmetic operators on integers, floats and numerics. */
enum Arithmetic {
  ADD("+"),
  SUBTRACT("-"),
  MULTIPLY("*"),
  DIVIDE("/"),
  REMAINDER("%");

  static final List<String> INTEGER_TYPES = List.of("int2", "int4", "int8");

  private final String symbol;

  Arithmetic(String symbol) {
    this.symbol = symbol;
  }

  static void declare(Library library) {
    for (Arithmetic operator : values()) {
      INTEGER_TYPES.forEach(
          type ->
              library.addKernel(
                  operator.symbol + "(T, T) T".replace("T", type), operator::integers));
      library.addKernel(operator.symbol + "(numeric, numeric) numeric", operator::numerics);
      if (operator != REMAINDER) {
        for (String types :
            List.of(
                "(float4, float4) float4",
                "(float8, float8) float8",
                "(float4, float8) float8",
                "(float8, float4) float8")) {
          library.addKernel(operator.symbol + types, operator::floats);
        }
      }
    }
    library.alias("mod", "%");
    for (String type : List.of("int2", "int4", "int8", "float4", "float8", "numeric")) {
      library.addKernel("+(T) T".replace("T", type), batch -> batch.argument(0));
      library.add(
          "-(T) T".replace("T", type),
          row ->
              switch (row.value(0)) {
                case Long whole -> Integers.check(Math.negateExact(whole), row.type(0));
                case BigDecimal number -> number.negate();
                default -> -row.real(0);
              });
    }
  }

  private Vector integers(Kernel.Batch batch) {
    long[] result = exact(batch.argument(0).longs(), batch.argument(1).longs(), batch.size());
    if (batch.type().kind() != Kind.BIGINT) {
      for (long value : result) {
        Integers.check(value, batch.type());
      }
    }
    return batch.result(result);
  }

  private long[] exact(long[] left, long[] right, int size) {
    long[] result = new long[size];
    for (int row = 0; row < size; row++) {
      long a = left[row];
      long b = right[row];
      if (this == ADD) {
        result[row] = Math.addExact(a, b);
      } else if (this == SUBTRACT) {
        result[row] = Math.subtractExact(a, b);
      } else if (this == MULTIPLY) {
        result[row] = Math.multiplyExact(a, b);
      } else if (b == 0) {
        throw Errors.divisionByZero();
      } else {
        result[row] = this == DIVIDE ? Math.divideExact(a, b) : a % b;
      }
    }
    return result;
  }

  private Vector floats(Kernel.Batch batch) {
    long[] left = batch.argument(0).longs();
    long[] right = batch.argument(1).longs();
    boolean single = batch.type().kind() == Kind.REAL;
    long[] result = new long[batch.size()];
    for (int row = 0; row < result.length; row++) {
      double a = Double.longBitsToDouble(left[row]);
      double b = Double.longBitsToDouble(right[row]);
      double value =
          this == ADD ? a + b : this == SUBTRACT ? a - b : this == MULTIPLY ? a * b : a / b;
      value = single ? (float) value : value;
      if (value == 0 || !Double.isFinite(value)) {
        checkExtreme(value, a, b);
      }
      result[row] = Double.doubleToRawLongBits(value);
    }
    return batch.result(result);
  }

  private void checkExtreme(double result, double a, double b) {
    if (this == DIVIDE && b == 0 && !Double.isNaN(a)) {
      throw Errors.divisionByZero();
    }
    Floats.check(
        result,
        Double.isInfinite(a) || Double.isInfinite(b),
        this == ADD || this == SUBTRACT || a == 0 || b == 0 || Double.isInfinite(b));
  }

  private Vector numerics(Kernel.Batch batch) {
    Vector compact =
        this == DIVIDE ? null : compact(batch.argument(0).decimals(), batch.argument(1).decimals());
    return compact != null
        ? compact
        : Kernel.byRow(row -> wide(row.numeric(0), row.numeric(1))).apply(batch);
  }

  /** Null if an operand or a result does not fit a long. */
  private @Nullable Vector compact(@Nullable DecimalVector left, @Nullable DecimalVector right) {
    if (left == null || right == null) {
      return null;
    }
    int size = left.size();
    Aligned operands = this == MULTIPLY ? forProduct(left, right) : Aligned.of(left, right);
    try {
      return operands == null
          ? null
          : new DecimalVector(
              SqlType.NUMERIC,
              size,
              exact(operands.left(), operands.right(), size),
              operands.scales(),
              null);
    } catch (ArithmeticException e) {
      return null;
    }
  }

  private static @Nullable Aligned forProduct(DecimalVector left, DecimalVector right) {
    short[] scales = new short[left.size()];
    int all = 0;
    for (int row = 0; row < scales.length; row++) {
      scales[row] = (short) (left.scales()[row] + right.scales()[row]);
      all |= scales[row];
    }
    return all > Decimals.MAX_SCALE ? null : new Aligned(left.unscaled(), right.unscaled(), scales);
  }

  private BigDecimal wide(BigDecimal a, BigDecimal b) {
    return Decimals.check(
        switch (this) {
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          case MULTIPLY -> a.multiply(b);
          case DIVIDE -> Decimals.divide(a, b);
          case REMAINDER ->
              a.remainder(Decimals.nonZero(b))
                  .setScale(Math.max(a.scale(), b.scale()), RoundingMode.UNNECESSARY);
        });
  }
}
