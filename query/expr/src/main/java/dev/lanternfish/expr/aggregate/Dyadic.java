package dev.lanternfish.expr.aggregate;

import java.math.BigInteger;

/** An integer times a power of two. Sums and products of floats are such numbers. */
record Dyadic(BigInteger significand, int exponent) {
  /** More than a double has, and few enough for a long. */
  private static final int KEPT_BITS = 62;

  static Dyadic of(long value) {
    return new Dyadic(BigInteger.valueOf(value), 0);
  }

  private boolean isZero() {
    return significand.signum() == 0;
  }

  Dyadic plus(Dyadic other) {
    return exponent < other.exponent
        ? other.plus(this)
        : new Dyadic(
            significand.shiftLeft(exponent - other.exponent).add(other.significand),
            other.exponent);
  }

  Dyadic minus(Dyadic other) {
    return plus(new Dyadic(other.significand.negate(), other.exponent));
  }

  Dyadic times(Dyadic other) {
    return new Dyadic(significand.multiply(other.significand), exponent + other.exponent);
  }

  double toDouble() {
    return Math.scalb(leadingBits(), exponent + droppedBits());
  }

  /** The quotient, even where neither number is in a double's range. */
  double over(Dyadic divisor) {
    return Math.scalb(
        leadingBits() / divisor.leadingBits(),
        exponent + droppedBits() - divisor.exponent - divisor.droppedBits());
  }

  private int droppedBits() {
    return Math.max(0, significand.bitLength() - KEPT_BITS);
  }

  /** The last bit tells whether any dropped bit was set, so that a tie is rounded as a tie. */
  private double leadingBits() {
    boolean inexact = !isZero() && significand.getLowestSetBit() < droppedBits();
    return (double) (significand.shiftRight(droppedBits()).longValue() | (inexact ? 1 : 0));
  }
}
