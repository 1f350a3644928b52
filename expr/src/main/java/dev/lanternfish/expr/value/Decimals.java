package dev.lanternfish.expr.value;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** PostgreSQL's rules for the scale and size of a numeric. */
public final class Decimals {
  public static final int MAX_SCALE = 16_383;
  public static final int MAX_DISPLAY_SCALE = 1000;
  public static final int MAX_WHOLE_DIGITS = 131_072;

  /** The significant digits that an inexact result has at least. */
  public static final int MIN_DIGITS = 16;

  /** A number in decimal or scientific notation. Group 1 is what comes before the exponent. */
  public static final Pattern SYNTAX =
      Pattern.compile("([+-]?(?:\\d++\\.?\\d*+|\\.\\d++))(?:[eE][+-]?\\d++)?");

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private Decimals() {}

  /** Multiplies by a power of ten, and throws ArithmeticException beyond a long. */
  public static long shift(long unscaled, int digits) {
    if (digits >= POWERS_OF_TEN.length) {
      throw new ArithmeticException("beyond a long");
    }
    return Math.multiplyExact(unscaled, POWERS_OF_TEN[digits]);
  }

  /** The value with a scale that can be stored. */
  public static BigDecimal check(BigDecimal value) {
    if (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_WHOLE_DIGITS) {
      throw Errors.outOfRange(SqlType.NUMERIC);
    }
    return value.setScale(Math.clamp(value.scale(), 0, MAX_SCALE), RoundingMode.HALF_UP);
  }

  public static BigDecimal round(BigDecimal value, int scale, RoundingMode mode) {
    return check(value.setScale(Math.clamp(scale, -MAX_WHOLE_DIGITS - 1, MAX_SCALE), mode));
  }

  /** Rounds to a type's scale, and refuses a value beyond its precision. */
  public static BigDecimal fit(BigDecimal value, SqlType type) {
    if (type.precision() == SqlType.UNBOUNDED) {
      return value;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
    }
    return check(rounded);
  }

  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    int weight = weight(dividend) - weight(nonZero(divisor));
    if (leadingGroup(dividend) <= leadingGroup(divisor)) {
      weight--;
    }
    int scale = resultScale(weight * 4, Math.max(dividend.scale(), divisor.scale()));
    return check(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
  }

  /** The scale of an inexact result that has about this many digits before the point. */
  public static int resultScale(int wholeDigits, int operandScale) {
    return Math.clamp(Math.max(MIN_DIGITS - wholeDigits, operandScale), 0, MAX_DISPLAY_SCALE);
  }

  public static BigDecimal nonZero(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Errors.divisionByZero();
    }
    return divisor;
  }

  /** The power of 10,000 of the first digit group, which is the unit of PostgreSQL's estimates. */
  public static int weight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
  }

  private static int leadingGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-4 * weight(value)).intValue();
  }

  public static SqlException notFinite() {
    return SqlException.unsupported("NaN or infinity as a numeric");
  }

  public static BigDecimal parse(String text) {
    String number = text.trim();
    if (!SYNTAX.matcher(number).matches()) {
      throw number.matches("(?i)nan|[+-]?inf(inity)?")
          ? notFinite()
          : Errors.invalidText(SqlType.NUMERIC);
    }
    try {
      BigDecimal value =
          number.length() > MAX_WHOLE_DIGITS + MAX_SCALE ? null : new BigDecimal(number);
      if (value != null && value.scale() <= MAX_SCALE) {
        return check(value);
      }
      throw Errors.outOfRange(SqlType.NUMERIC);
    } catch (NumberFormatException e) {
      throw Errors.outOfRange(SqlType.NUMERIC);
    }
  }
}
