package dev.lanternfish.expr.value;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** PostgreSQL's floats: overflow is an error, the zeros are equal, and NaN is the largest value. */
public final class Floats {
  private Floats() {}

  /** A long that sorts as the double with these bits does. */
  public static long sortKey(long bits) {
    long canonical = Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0.0);
    return canonical ^ ((canonical >> 63) >>> 1);
  }

  /** Refuses a result that is infinite or zero unless the operands explain that. */
  public static double check(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if (Double.isInfinite(result) && !mayBeInfinite) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    if (result == 0 && !mayBeZero) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    return result;
  }

  public static double toReal(double value) {
    return check((float) value, Double.isInfinite(value), value == 0);
  }

  /** Rounds half to even, and throws ArithmeticException beyond a long. */
  public static long toLong(double value) {
    double rounded = Math.rint(value);
    if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
      throw new ArithmeticException("beyond a long");
    }
    return (long) rounded;
  }

  /** Keeps the digits that the type is sure of, as PostgreSQL does. */
  public static BigDecimal toNumeric(double value, Kind kind) {
    if (!Double.isFinite(value)) {
      throw Decimals.notFinite();
    }
    return Decimals.check(
        new BigDecimal(value)
            .round(new MathContext(kind == Kind.REAL ? 6 : 15, RoundingMode.HALF_EVEN))
            .stripTrailingZeros());
  }
}
