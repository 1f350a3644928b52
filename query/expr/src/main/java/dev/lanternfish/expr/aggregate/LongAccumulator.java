package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.value.Floats;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.math.BigInteger;

/**
 * Adds floats and their products with no rounding, in a fixed-point number that is as wide as they
 * need (Kulisch's accumulator). A digit counts 32 bits and lies in a long, so carries can wait.
 */
final class LongAccumulator {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
  private static final int ADDITIONS_BEFORE_CARRY = 1 << 30;
  private static final int FRACTION_BITS = Double.PRECISION - 1;
  private static final long FRACTION_MASK = (1L << FRACTION_BITS) - 1;

  private long[] digits = {};

  /** The first digit's weight, in digits. */
  private int lowest;

  private int additions;
  private double nonFinite;

  void add(double value) {
    if (!Double.isFinite(value)) {
      nonFinite += value;
    } else if (value != 0) {
      add(significand(value), exponent(value));
    }
  }

  void addProduct(double x, double y) {
    if (!Double.isFinite(x) || !Double.isFinite(y)) {
      nonFinite = Double.NaN;
    } else if (x != 0 && y != 0) {
      long low = significand(x) * significand(y);
      long high = Math.multiplyHigh(significand(x), significand(y));
      int exponent = exponent(x) + exponent(y);
      add(low & FRACTION_MASK, exponent);
      add(high << (Long.SIZE - FRACTION_BITS) | low >>> FRACTION_BITS, exponent + FRACTION_BITS);
    }
  }

  private static int exponent(double value) {
    return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
  }

  private static long significand(double value) {
    long magnitude = Double.doubleToRawLongBits(value) & FRACTION_MASK;
    magnitude |= Math.abs(value) < Double.MIN_NORMAL ? 0 : 1L << FRACTION_BITS;
    return value < 0 ? -magnitude : magnitude;
  }

  private void add(long significand, int exponent) {
    int digit = Math.floorDiv(exponent, DIGIT_BITS);
    int shift = Math.floorMod(exponent, DIGIT_BITS);
    cover(digit, digit + 3);
    long upper = significand >> (DIGIT_BITS - shift);
    digits[digit - lowest] += (significand << shift) & DIGIT_MASK;
    digits[digit - lowest + 1] += upper & DIGIT_MASK;
    digits[digit - lowest + 2] += upper >> DIGIT_BITS;
    counted();
  }

  private void counted() {
    if (++additions == ADDITIONS_BEFORE_CARRY) {
      carry();
    }
  }

  private void cover(int from, int to) {
    if (from < lowest || to > lowest + digits.length) {
      widen(from, to);
    }
  }

  private void widen(int from, int to) {
    lowest = digits.length == 0 ? from : lowest;
    int first = Math.min(from, lowest);
    long[] wider = new long[Math.max(to, lowest + digits.length) - first];
    System.arraycopy(digits, 0, wider, lowest - first, digits.length);
    digits = wider;
    lowest = first;
  }

  private void carry() {
    widen(lowest, lowest + digits.length + 1);
    for (int i = 0; i + 1 < digits.length; i++) {
      digits[i + 1] += digits[i] >> DIGIT_BITS;
      digits[i] &= DIGIT_MASK;
    }
    additions = 0;
  }

  /** The sum of the finite numbers. */
  Dyadic exact() {
    BigInteger sum = BigInteger.ZERO;
    for (int i = digits.length - 1; i >= 0; i--) {
      sum = sum.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[i]));
    }
    return new Dyadic(sum, lowest * DIGIT_BITS);
  }

  boolean isFinite() {
    return nonFinite == 0;
  }

  /** The float nearest to the sum of all the numbers and two more. */
  double rounded(double high, double low) {
    return isFinite()
        ? Floats.check(exact().plus(of(high)).plus(of(low)).toDouble(), false, true)
        : nonFinite;
  }

  private static Dyadic of(double value) {
    return value == 0
        ? Dyadic.of(0)
        : new Dyadic(BigInteger.valueOf(significand(value)), exponent(value));
  }

  void save(SliceOutput out) {
    out.appendDouble(nonFinite).appendShort(lowest).appendShort(digits.length);
    out.writeLongs(digits, 0, digits.length);
  }

  void merge(SliceInput saved) {
    nonFinite += saved.readDouble();
    int first = saved.readShort();
    int count = saved.readShort();
    for (int digit = first; digit < first + count; digit++) {
      long value = saved.readLong();
      int low = (int) value;
      addDigit(digit, low);
      addDigit(digit + 1, (value - low) >> DIGIT_BITS);
    }
    counted();
  }

  private void addDigit(int digit, long value) {
    if (value != 0) {
      cover(digit, digit + 1);
      digits[digit - lowest] += value;
    }
  }

  long bytes() {
    return 48 + (long) digits.length * Long.BYTES;
  }
}
