package dev.lanternfish.expr.format;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.value.Integers;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;

/** The text of integers and floats. */
final class NumberText {

  private NumberText() {}

  static long parseInteger(String text, SqlType type) {
    String digits = text.trim();
    Long plain = Longs.tryParse(digits);
    try {
      return Integers.check(
          plain != null
              ? plain
              : Decimals.parseWhole(digits)
                  .orElseThrow(() -> Errors.invalidText(type))
                  .longValueExact(),
          type);
    } catch (ArithmeticException e) {
      throw Errors.outOfRange(type);
    }
  }

  static double parseFloat(String text, SqlType type) {
    String number = text.trim();
    Matcher parts = Decimals.SYNTAX.matcher(number);
    if (!parts.matches()) {
      return switch (number.toLowerCase(Locale.ROOT)) {
        case "nan", "+nan", "-nan" -> Double.NaN;
        case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
        default -> throw Errors.invalidText(type);
      };
    }
    double value = type.kind() == Kind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
    return Floats.check(
        value, false, value != 0 || CharMatcher.inRange('1', '9').matchesNoneOf(parts.group(1)));
  }

  /** The fewest digits that read back as the same value. */
  static String formatFloat(double value, Kind kind) {
    String shortest = kind == Kind.REAL ? Float.toString((float) value) : Double.toString(value);
    if (!Double.isFinite(value)) {
      return shortest;
    }
    if (shortest.indexOf('E') < 0 && Math.abs(value) < 1e6) {
      return shortest.endsWith(".0") ? shortest.substring(0, shortest.length() - 2) : shortest;
    }
    BigDecimal digits = withinGap(new BigDecimal(shortest), value, kind).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= -4 && exponent < (kind == Kind.REAL ? 6 : 15)) {
      return digits.toPlainString();
    }
    return digits.scaleByPowerOfTen(-exponent).toPlainString()
        + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  /**
   * Java may print the very midpoint between two large floats, and two digits of a tiny one where
   * one would do. PostgreSQL does neither.
   */
  private static BigDecimal withinGap(BigDecimal shortest, double value, Kind kind) {
    double size = Math.abs(value);
    double gap = kind == Kind.REAL ? Math.ulp((float) size) : Math.ulp(size);
    if (gap < 2 && gap < size / 1000) {
      return shortest;
    }
    BigDecimal exact = new BigDecimal(value);
    for (int precision = shortest.stripTrailingZeros().precision() == 2 ? 1 : 0; ; precision++) {
      BigDecimal digits =
          precision == 0
              ? shortest
              : exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
      double toNeighbour =
          digits.abs().compareTo(exact.abs()) >= 0
              ? gap
              : size - (kind == Kind.REAL ? Math.nextDown((float) size) : Math.nextDown(size));
      if (digits
              .subtract(exact)
              .abs()
              .multiply(BigDecimal.TWO)
              .compareTo(new BigDecimal(toNeighbour))
          < 0) {
        return digits;
      }
    }
  }
}
