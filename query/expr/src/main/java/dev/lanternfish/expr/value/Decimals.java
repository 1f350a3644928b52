package dev.lanternfish.expr.value;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  /** Digits in any of four bases, which single underscores may separate. */
  private static final Pattern WHOLE =
      Pattern.compile(
          "(?i)([+-]?)(?:0x((?:_?\\p{XDigit})++)|0o((?:_?[0-7])++)|0b((?:_?[01])++)|(\\d(?:_?\\d)*+))");

  private static final List<Integer> RADIXES = List.of(16, 8, 2, 10);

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
    String number =
        text.indexOf('_') < 0 ? text.trim() : text.trim().replaceAll("(?<=\\d)_(?=\\d)", "");
    if (!SYNTAX.matcher(number).matches()) {
      return new BigDecimal(
          parseWhole(number)
              .orElseThrow(
                  () ->
                      number.matches("(?i)nan|[+-]?inf(inity)?")
                          ? notFinite()
                          : Errors.invalidText(SqlType.NUMERIC)));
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

  public static Optional<BigInteger> parseWhole(String text) {
    Matcher parts = WHOLE.matcher(text);
    if (text.length() > MAX_SCALE || !parts.matches()) {
      return Optional.empty();
    }
    return IntStream.range(0, RADIXES.size())
        .filter(i -> parts.group(i + 2) != null)
        .mapToObj(
            i ->
                new BigInteger(
                    parts.group(1) + parts.group(i + 2).replace("_", ""), RADIXES.get(i)))
        .findFirst();
  }
}
