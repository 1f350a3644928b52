package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.CalendarUnit;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Vector;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** date_trunc and date_bin. */
final class Truncation {
  private Truncation() {}

  static void declare(Library library) {
    library.addKernel("date_trunc(text, timestamp) timestamp", Truncation::timestamps);
    library.addKernel("date_trunc(text, timestamptz, text?) timestamptz", Truncation::timestamps);
    library.add(
        "date_trunc(text, interval) interval", row -> truncate(row.interval(1), unit(row.text(0))));
    for (String type : List.of("timestamp", "timestamptz")) {
      library.add(
          "date_bin(interval, T, T) T".replace("T", type),
          row -> bin(row.interval(0), row.whole(1), row.whole(2)));
    }
  }

  static CalendarUnit unit(String name) {
    return CalendarUnit.named(name)
        .orElseThrow(() -> Errors.invalidParameter("unit of time not recognized"));
  }

  static SqlException unsupported(String unit, SqlType type) {
    return SqlException.unsupported("unit \"" + unit + "\" for type " + type.unbounded());
  }

  private static Vector timestamps(Kernel.Batch batch) {
    long[] values = batch.argument(1).longs();
    long[] result = new long[batch.size()];
    boolean named = batch.arguments().size() > 2;
    boolean constant =
        batch.argument(0) instanceof ConstantVector
            && (!named || batch.argument(2) instanceof ConstantVector);
    LongUnaryOperator truncate = null;
    for (int position = 0; position < result.length; position++) {
      if (truncate == null || !constant) {
        Row row = new Row(batch, position);
        truncate = truncation(unit(row.text(0)), Times.zoneOf(batch.type(), row.zone(2)));
      }
      long value = values[position];
      result[position] = Times.isInfinite(value) ? value : truncate.applyAsLong(value);
    }
    return batch.result(result);
  }

  private static LongUnaryOperator truncation(CalendarUnit unit, ZoneId zone) {
    long micros = unit.length().micros();
    if (micros > 0) {
      return instant -> instant - Math.floorMod(Times.toLocal(instant, zone), micros);
    }
    LongUnaryOperator ofDay =
        Loops.onceForRuns(day -> Times.toInstant(Times.startOfDay(firstDay(day, unit)), zone));
    return instant -> ofDay.applyAsLong(Times.day(Times.toLocal(instant, zone)));
  }

  private static long firstDay(long day, CalendarUnit unit) {
    if (unit == CalendarUnit.DAY) {
      return day;
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    int years = unit.length().months() / 12;
    return switch (unit) {
      case WEEK -> date.with(DayOfWeek.MONDAY).toEpochDay();
      case MONTH -> day - date.getDayOfMonth() + 1;
      case QUARTER ->
          LocalDate.of(date.getYear(), date.getMonth().firstMonthOfQuarter(), 1).toEpochDay();
      case YEAR, DECADE ->
          LocalDate.ofYearDay(Math.floorDiv(date.getYear(), years) * years, 1).toEpochDay();
      default ->
          LocalDate.ofYearDay(Math.floorDiv(date.getYear() - 1, years) * years + 1, 1).toEpochDay();
    };
  }

  private static Interval truncate(Interval interval, CalendarUnit unit) {
    Interval step = unit.length();
    if (unit == CalendarUnit.WEEK) {
      throw unsupported("week", SqlType.INTERVAL);
    }
    if (step.months() > 0) {
      return new Interval(interval.months() / step.months() * step.months(), 0, 0);
    }
    return new Interval(
        interval.months(),
        interval.days(),
        step.micros() == 0 ? 0 : interval.micros() / step.micros() * step.micros());
  }

  private static long bin(Interval stride, long source, long origin) {
    if (Times.isInfinite(source)) {
      return source;
    }
    if (Times.isInfinite(origin)) {
      throw Errors.infiniteDifference();
    }
    if (stride.months() != 0) {
      throw SqlException.unsupported("binning into intervals that contain months or years");
    }
    long micros = Math.addExact(Times.startOfDay(stride.days()), stride.micros());
    if (micros <= 0) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    return source - Math.floorMod(Math.subtractExact(source, origin), micros);
  }
}
