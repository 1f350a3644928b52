package dev.lanternfish.expr.library;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.CalendarUnit;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Floats;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.value.Zones;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/** The current time, time zones, ages, and building dates from their parts. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void declare(Library library) {
    for (String name : List.of("now", "current_timestamp", "transaction_timestamp")) {
      library.add(name + "() timestamptz", row -> Times.micros(row.batch().context().now()));
    }
    library.add("localtimestamp() timestamp", DateTimeFunctions::localNow);
    library.add("current_date() date", row -> Times.day(localNow(row)));
    library.add("localtime() time", row -> Times.timeOfDay(localNow(row)));
    library.add("clock_timestamp() timestamptz", _ -> Times.micros(Instant.now())).volatileResult();
    for (String zone : List.of("text", "interval")) {
      library.add(
          "timezone(" + zone + ", timestamptz) timestamp",
          row -> Times.toLocal(row.whole(1), zone(row.value(0))));
      library.add(
          "timezone(" + zone + ", timestamp) timestamptz",
          row -> Times.toInstant(row.whole(1), zone(row.value(0))));
    }
    for (String type : List.of("timestamp", "timestamptz")) {
      library.add(
          "age(" + type + ", " + type + ") interval", row -> age(local(row, 0), local(row, 1)));
      library.add(
          "age(" + type + ") interval",
          row -> age(Times.startOfDay(Times.day(localNow(row))), local(row, 0)));
    }
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      library.add(
          "isfinite(" + type + ") bool",
          row -> !Times.isInfinite(row.whole(0), row.type(0).kind()));
    }
    library.add("isfinite(interval) bool", _ -> true);
    library.add("justify_hours(interval) interval", row -> Intervals.justifyHours(row.interval(0)));
    library.add("justify_days(interval) interval", row -> Intervals.justifyDays(row.interval(0)));
    library.add("justify_interval(interval) interval", row -> Intervals.justify(row.interval(0)));
    library.add("to_timestamp(float8) timestamptz", row -> ofSeconds(row.real(0)));
    library.add("make_date(int4, int4, int4) date", DateTimeFunctions::makeDate);
    library.add(
        "make_time(int4, int4, float8) time",
        row -> Times.clock(row.integer(0), row.integer(1), row.real(2)));
    library.add(
        "make_timestamp(int4, int4, int4, int4, int4, float8) timestamp",
        DateTimeFunctions::makeTimestamp);
    library.add(
        "make_timestamptz(int4, int4, int4, int4, int4, float8, text?) timestamptz",
        row ->
            Times.toInstant(
                makeTimestamp(row),
                row.count() > 6
                    ? Zones.ofLiteral(row.text(6)).orElseGet(() -> Zones.ofArgument(row.text(6)))
                    : row.zone()));
    library.add(
        "make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) interval",
        DateTimeFunctions::makeInterval);
  }

  /** A timestamp argument as the session's clocks show it. */
  private static long local(Row row, int index) {
    return Times.toLocal(row.whole(index), Times.zoneOf(row.type(index), row.zone()));
  }

  private static long ofSeconds(double seconds) {
    return Double.isInfinite(seconds)
        ? Times.infinity(seconds > 0 ? 1 : -1, Kind.TIMESTAMPTZ)
        : Times.checkTimestamp(Floats.toLong(seconds * Times.MICROS_PER_SECOND));
  }

  private static long localNow(Row row) {
    return Times.toLocal(Times.micros(row.batch().context().now()), row.zone());
  }

  private static ZoneId zone(Object name) {
    if (!(name instanceof Interval offset)) {
      return Zones.ofArgument((String) name);
    }
    if (offset.months() != 0 || offset.days() != 0) {
      throw Errors.invalidParameter("interval time zone must not include months or days");
    }
    return ZoneOffset.ofTotalSeconds(Math.toIntExact(offset.micros() / Times.MICROS_PER_SECOND));
  }

  /** Subtracts field by field. Days are borrowed at the length of the earlier date's month. */
  private static Interval age(long later, long earlier) {
    if (Times.isInfinite(later) || Times.isInfinite(earlier)) {
      throw Errors.infiniteDifference();
    }
    if (later < earlier) {
      return Intervals.negate(age(earlier, later));
    }
    LocalDate end = Times.date(later);
    LocalDate start = Times.date(earlier);
    long micros = Times.timeOfDay(later) - Times.timeOfDay(earlier);
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (end.getYear() - start.getYear()) * 12 + end.getMonthValue() - start.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + start.lengthOfMonth() : days,
        Times.timeOfDay(micros));
  }

  private static long makeDate(Row row) {
    int year = row.integer(0);
    if (year == 0) {
      throw Errors.fieldOutOfRange();
    }
    return Times.checkDate(
        LocalDate.of(year < 0 ? year + 1 : year, row.integer(1), row.integer(2)).toEpochDay());
  }

  private static long makeTimestamp(Row row) {
    return Times.startOfDay(makeDate(row))
        + Times.clock(row.integer(3), row.integer(4), row.real(5));
  }

  private static Interval makeInterval(Row row) {
    Interval sum = Intervals.ZERO;
    for (int i = 0; i < row.count(); i++) {
      double amount = ((Number) row.value(i)).doubleValue();
      sum =
          Intervals.add(
              sum, Intervals.scale(CalendarUnit.USUAL.get(i).length(), part -> part * amount));
    }
    return sum;
  }
}
