package dev.lanternfish.expr.format;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.CalendarUnit;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.Times;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Prints intervals in PostgreSQL's style, and reads that style, the SQL standard's and ISO 8601.
 */
final class IntervalText {
  private static final int MAX_LENGTH = 256;
  private static final String NUMBER = "[+-]? *(?:\\d+\\.?\\d*|\\.\\d+)";
  private static final Pattern PART =
      Pattern.compile(
          "\\G[ ,@]*(?:(?<sign>[+-])? *(?:(?:(?<hours>\\d+):(?!\\d+\\.))?(?<minutes>\\d+(?=:)|(?<=:)\\d+)(?::(?<seconds>\\d+(?:\\.\\d*)?))?"
              + "|(?<years>\\d+)-(?<months>\\d+))|(?<amount>"
              + NUMBER
              + ") *(?<unit>[a-z]+)?)");
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(N)y)?(?:(N)m)?(?:(N)w)?(?:(N)d)?(?:t(?:(N)h)?(?:(N)m)?(?:(N)s)?)?"
              .replace("N", NUMBER));

  /** A number with no unit counts days if hours follow it. */
  private static final Pattern BEFORE_HOURS = Pattern.compile("[ ,@]*" + NUMBER + "(:| *h)");

  private final Set<CalendarUnit> seen = EnumSet.noneOf(CalendarUnit.class);
  private Interval sum = Intervals.ZERO;
  private boolean afterClock;

  private IntervalText() {}

  static String format(Interval interval) {
    StringJoiner out = new StringJoiner(" ");
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    boolean afterNegative = false;
    for (int i = 0; i < amounts.length; i++) {
      if (amounts[i] != 0) {
        out.add(
            (afterNegative && amounts[i] > 0 ? "+" : "")
                + amounts[i]
                + units[i]
                + (amounts[i] == 1 ? "" : "s"));
        afterNegative = amounts[i] < 0;
      }
    }
    if (interval.micros() != 0 || out.length() == 0) {
      out.add(
          DateTimePrinter.appendClock(
              new StringBuilder(interval.micros() < 0 ? "-" : afterNegative ? "+" : ""),
              interval.micros()));
    }
    return out.toString();
  }

  static Interval parse(String text) {
    String lower = text.trim().toLowerCase(Locale.ROOT);
    if (lower.isEmpty() || lower.length() > MAX_LENGTH) {
      throw Errors.invalidText(SqlType.INTERVAL);
    }
    try {
      Matcher iso = ISO.matcher(lower);
      if (iso.matches()) {
        return new IntervalText().readIso(iso);
      }
      if (lower.matches("p\\d+-\\d.*|pt\\d+:.*")) {
        throw SqlException.unsupported("ISO 8601's alternative form of an interval");
      }
      return lower.endsWith(" ago")
          ? Intervals.negate(new IntervalText().read(lower.substring(0, lower.length() - 4).trim()))
          : new IntervalText().read(lower);
    } catch (ArithmeticException e) {
      throw fieldOverflow();
    }
  }

  private Interval readIso(Matcher iso) {
    for (int i = 0; i < CalendarUnit.USUAL.size(); i++) {
      if (iso.group(i + 1) != null) {
        add(iso.group(i + 1), CalendarUnit.USUAL.get(i));
      }
    }
    return sum;
  }

  private Interval read(String text) {
    Matcher part = PART.matcher(text);
    int end = 0;
    while (part.find()) {
      end = part.end();
      String sign = Objects.requireNonNullElse(part.group("sign"), "");
      if (part.group("minutes") != null) {
        afterClock = true;
        add(sign + Objects.requireNonNullElse(part.group("hours"), "0"), CalendarUnit.HOUR);
        add(sign + below(part.group("minutes"), 60), CalendarUnit.MINUTE);
        add(
            sign + below(Objects.requireNonNullElse(part.group("seconds"), "0"), 61),
            CalendarUnit.SECOND);
      } else if (part.group("years") != null) {
        add(sign + part.group("years"), CalendarUnit.YEAR);
        add(sign + below(part.group("months"), 12), CalendarUnit.MONTH);
      } else if (part.group("unit") != null) {
        add(
            part.group("amount"),
            CalendarUnit.named(part.group("unit"))
                .filter(unit -> unit != CalendarUnit.QUARTER)
                .orElseThrow(() -> Errors.invalidText(SqlType.INTERVAL)));
      } else if (end == text.length()) {
        add(part.group("amount"), CalendarUnit.SECOND);
      } else if (BEFORE_HOURS.matcher(text).region(end, text.length()).lookingAt()) {
        add(part.group("amount"), CalendarUnit.DAY);
      } else {
        throw Errors.invalidText(SqlType.INTERVAL);
      }
    }
    if (end != text.length()) {
      throw Errors.invalidText(SqlType.INTERVAL);
    }
    return sum;
  }

  /** A fraction of a year is rounded to months. A fraction of anything shorter spills downward. */
  private void add(String number, CalendarUnit unit) {
    if (!seen.add(unit)) {
      throw Errors.invalidText(SqlType.INTERVAL);
    }
    BigDecimal amount = new BigDecimal(number.replace(" ", ""));
    BigDecimal months = times(amount, unit.length().months());
    if (unit != CalendarUnit.MONTH) {
      months = months.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal days =
        times(amount, unit.length().days())
            .add(times(months.remainder(BigDecimal.ONE), Intervals.DAYS_PER_MONTH));
    BigDecimal micros =
        times(amount, unit.length().micros())
            .add(times(days.remainder(BigDecimal.ONE), Times.MICROS_PER_DAY));
    // PostgreSQL loses this fraction.
    if (afterClock && days.remainder(BigDecimal.ONE).signum() != 0) {
      throw SqlException.unsupported("a fraction of a day after the time in an interval");
    }
    sum =
        Intervals.add(
            sum,
            new Interval(
                months.toBigInteger().intValueExact(),
                days.toBigInteger().intValueExact(),
                micros.setScale(0, RoundingMode.HALF_EVEN).longValueExact()));
  }

  private static BigDecimal times(BigDecimal amount, long factor) {
    return amount.multiply(BigDecimal.valueOf(factor));
  }

  private static String below(String number, int limit) {
    if (Double.parseDouble(number) >= limit) {
      throw fieldOverflow();
    }
    return number;
  }

  private static SqlException fieldOverflow() {
    return new SqlException(SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range");
  }
}
