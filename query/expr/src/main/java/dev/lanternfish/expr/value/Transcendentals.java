package dev.lanternfish.expr.value;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** Roots, powers and logarithms of numerics, each to the scale that PostgreSQL chooses for it. */
public final class Transcendentals {
  private static final int GUARD_DIGITS = 20;

  /** Longer results would hold a thread for seconds. */
  private static final int MAX_DIGITS = 3000;

  private static final BigDecimal NEAR = new BigDecimal("0.00001");
  private static final BigDecimal MOST_MULTIPLICATIONS = BigDecimal.valueOf(1_000_000);

  private Transcendentals() {}

  public static BigDecimal sqrt(BigDecimal value) {
    if (value.signum() < 0) {
      throw negativeRoot();
    }
    return sqrt(value, Decimals.resultScale(Decimals.weight(value) * 2 + 1, value.scale()));
  }

  public static BigDecimal sqrt(BigDecimal value, int scale) {
    checkDigits(magnitude(value) / 2 + scale);
    // The root is cut off one digit further on, so that it is rounded only once.
    BigInteger root = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal exp(BigDecimal value) {
    double digits =
        Math.clamp(value.doubleValue() / Math.log(10), -2000, Decimals.MAX_WHOLE_DIGITS);
    return compute(
        context -> exp(value, context), digits, Decimals.resultScale((int) digits, value.scale()));
  }

  public static BigDecimal ln(BigDecimal value) {
    int digits = lnDigits(value);
    return compute(
        context -> ln(value, context), digits, Decimals.resultScale(digits, value.scale()));
  }

  public static BigDecimal log(BigDecimal base, BigDecimal value) {
    int digits = lnDigits(value) - lnDigits(base);
    return compute(
        context -> ln(value, context).divide(Decimals.nonZero(ln(base, context)), context),
        Math.max(0, digits),
        Decimals.resultScale(digits, Math.max(base.scale(), value.scale())));
  }

  public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean whole = exponent.stripTrailingZeros().scale() <= 0;
    checkPower(base.signum(), exponent.signum(), whole);
    if (base.signum() == 0 || exponent.signum() == 0) {
      return (exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO)
          .setScale(
              exponent.signum() == 0 || whole
                  ? Decimals.resultScale(0, Math.max(base.scale(), exponent.scale()))
                  : Decimals.MIN_DIGITS);
    }
    boolean nearOne = base.abs().subtract(BigDecimal.ONE).abs().compareTo(NEAR) < 0;
    double digits =
        Math.clamp(
            nearOne
                ? ln(base.abs(), MathContext.DECIMAL64).multiply(exponent).doubleValue()
                    / Math.log(10)
                : magnitude(base) * exponent.doubleValue(),
            -2000,
            Decimals.MAX_WHOLE_DIGITS);
    int scale = Decimals.resultScale((int) digits, Math.max(base.scale(), exponent.scale()));
    if (whole && exponent.abs().compareTo(MOST_MULTIPLICATIONS) <= 0) {
      return compute(
          context -> BigDecimalMath.pow(base.round(wider(context)), exponent.longValue(), context),
          digits,
          scale);
    }
    BigDecimal size =
        compute(
            context -> exp(ln(base.abs(), wider(context)).multiply(exponent), context),
            digits,
            scale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? size.negate() : size;
  }

  private static BigDecimal exp(BigDecimal value, MathContext context) {
    return BigDecimalMath.exp(
        value.setScale(wider(context).getPrecision(), RoundingMode.HALF_UP), context);
  }

  /** The library is given only values of moderate size, since for others it can take minutes. */
  private static BigDecimal ln(BigDecimal value, MathContext context) {
    MathContext wider = wider(context);
    BigDecimal fromOne = value.subtract(BigDecimal.ONE).round(wider);
    if (fromOne.abs().compareTo(NEAR) < 0) {
      BigDecimal sum = fromOne;
      BigDecimal power = fromOne;
      for (int n = 2; n <= wider.getPrecision() / NEAR.scale() + 1; n++) {
        power = power.multiply(fromOne.negate(), wider);
        sum = sum.add(power.divide(BigDecimal.valueOf(n), wider), wider);
      }
      return sum;
    }
    int exponent = value.precision() - value.scale() - 1;
    BigDecimal rest = BigDecimalMath.log(value.round(wider).scaleByPowerOfTen(-exponent), wider);
    CancellationCheck.spend(1);
    return exponent == 0
        ? rest
        : rest.add(
            BigDecimalMath.log(BigDecimal.TEN, wider).multiply(BigDecimal.valueOf(exponent)),
            wider);
  }

  private static MathContext wider(MathContext context) {
    return new MathContext(context.getPrecision() + GUARD_DIGITS);
  }

  public static void checkPower(double base, double exponent, boolean wholeExponent) {
    if (base == 0 && exponent < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (base < 0 && !wholeExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  public static double checkLogarithm(double value) {
    if (value <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  public static SqlException negativeRoot() {
    return new SqlException(
        SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
        "cannot take square root of a negative number");
  }

  /** About the power of ten of the value's natural logarithm. */
  private static int lnDigits(BigDecimal value) {
    checkLogarithm(value.signum());
    BigDecimal fromOne = value.subtract(BigDecimal.ONE);
    if (fromOne.abs().compareTo(new BigDecimal("0.1")) <= 0) {
      return fromOne.signum() == 0 ? 0 : fromOne.precision() - fromOne.scale() - 1;
    }
    return (int) Math.log10(Math.abs(magnitude(value) * Math.log(10)));
  }

  /** The decimal logarithm of the absolute value, for values beyond a double's range too. */
  private static double magnitude(BigDecimal value) {
    int exponent = value.precision() - value.scale() - 1;
    return value.signum() == 0
        ? 0
        : exponent + Math.log10(value.abs().scaleByPowerOfTen(-exponent).doubleValue());
  }

  private static BigDecimal compute(
      Function<MathContext, BigDecimal> function, double wholeDigits, int scale) {
    checkDigits(wholeDigits + scale);
    if (wholeDigits + scale < -GUARD_DIGITS) {
      return BigDecimal.ZERO.setScale(scale);
    }
    return function
        .apply(new MathContext((int) Math.max(0, wholeDigits + scale) + GUARD_DIGITS))
        .setScale(scale, RoundingMode.HALF_UP);
  }

  private static void checkDigits(double digits) {
    if (digits > MAX_DIGITS) {
      throw Errors.outOfRange(SqlType.NUMERIC);
    }
  }
}
