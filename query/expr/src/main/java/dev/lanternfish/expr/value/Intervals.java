package dev.lanternfish.expr.value;

import dev.lanternfish.core.type.Interval;
import java.util.Comparator;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on intervals. An overflow throws ArithmeticException. */
public final class Intervals {
  public static final Interval ZERO = new Interval(0, 0, 0);
  public static final int DAYS_PER_MONTH = 30;

  /** By length, with months of 30 days and days of 24 hours. */
  public static final Comparator<Interval> ORDER =
      Comparator.comparingLong(Intervals::wholeDays)
          .thenComparingLong(interval -> Times.timeOfDay(interval.micros()));

  private Intervals() {}

  public static long wholeDays(Interval interval) {
    return (long) interval.months() * DAYS_PER_MONTH
        + interval.days()
        + Times.day(interval.micros());
  }

  public static Interval add(Interval a, Interval b) {
    return new Interval(
        Math.addExact(a.months(), b.months()),
        Math.addExact(a.days(), b.days()),
        Math.addExact(a.micros(), b.micros()));
  }

  public static Interval negate(Interval interval) {
    return new Interval(
        Math.negateExact(interval.months()),
        Math.negateExact(interval.days()),
        Math.negateExact(interval.micros()));
  }

  public static Interval between(long start, long end) {
    if (Times.isInfinite(start) || Times.isInfinite(end)) {
      throw Errors.infiniteDifference();
    }
    long micros = Math.subtractExact(end, start);
    return new Interval(0, (int) (micros / Times.MICROS_PER_DAY), micros % Times.MICROS_PER_DAY);
  }

  public static Interval divide(Interval interval, double divisor) {
    if (divisor == 0) {
      throw Errors.divisionByZero();
    }
    return scale(interval, part -> part / divisor);
  }

  /**
   * Scales each part. A fraction of a month spills into days, and a fraction of a day into time.
   */
  public static Interval scale(Interval interval, DoubleUnaryOperator scale) {
    double months = scale.applyAsDouble(interval.months());
    double days = scale.applyAsDouble(interval.days());
    double spiltDays = roundToMillionths(months % 1 * DAYS_PER_MONTH);
    double spiltSeconds = roundToMillionths((days % 1 + spiltDays % 1) * 86_400);
    return new Interval(
        truncate(months),
        Math.addExact(truncate(days), truncate(spiltDays) + truncate(spiltSeconds / 86_400)),
        Floats.toLong(
            scale.applyAsDouble(interval.micros())
                + spiltSeconds % 86_400 * Times.MICROS_PER_SECOND));
  }

  /** Turns each 24 hours into a day. */
  public static Interval justifyHours(Interval interval) {
    long days = interval.days() + interval.micros() / Times.MICROS_PER_DAY;
    long micros = interval.micros() % Times.MICROS_PER_DAY;
    int borrow = borrow(days, micros);
    return new Interval(
        interval.months(), Math.toIntExact(days - borrow), micros + borrow * Times.MICROS_PER_DAY);
  }

  /** Turns each 30 days into a month. */
  public static Interval justifyDays(Interval interval) {
    int months = Math.addExact(interval.months(), interval.days() / DAYS_PER_MONTH);
    int days = interval.days() % DAYS_PER_MONTH;
    int borrow = borrow(months, days);
    return new Interval(months - borrow, days + borrow * DAYS_PER_MONTH, interval.micros());
  }

  public static Interval justify(Interval interval) {
    int days = Math.toIntExact((long) interval.months() * DAYS_PER_MONTH + interval.days());
    return justifyDays(justifyHours(new Interval(0, days, interval.micros())));
  }

  /** What the smaller part must take from the larger for their signs to agree. */
  private static int borrow(long larger, long smaller) {
    return Long.signum(larger) * Long.signum(smaller) < 0 ? Long.signum(larger) : 0;
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  private static int truncate(double value) {
    return Math.toIntExact(Floats.toLong(value - value % 1));
  }
}
