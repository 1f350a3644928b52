package dev.lanternfish.expr.library;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.Times;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Arithmetic on dates, times and intervals. */
final class DateTimeOperators {
  private DateTimeOperators() {}

  static void declare(Library library) {
    library.addKernel("+(date, int4) date", Loops.zip(DateTimeOperators::plusDays));
    library.addKernel("+(int4, date) date", Loops.zip((days, date) -> plusDays(date, days)));
    library.addKernel("-(date, int4) date", Loops.zip((date, days) -> plusDays(date, -days)));
    library.addKernel("-(date, date) int4", Loops.zip(DateTimeOperators::daysBetween));
    library.addKernel("+(date, time) timestamp", Loops.zip(DateTimeOperators::at));
    library.addKernel("+(time, date) timestamp", Loops.zip((time, date) -> at(date, time)));
    library.add("-(time, time) interval", row -> new Interval(0, 0, row.whole(0) - row.whole(1)));
    for (String type : List.of("timestamp", "timestamptz")) {
      library.add(
          "-(" + type + ", " + type + ") interval",
          row -> Intervals.between(row.whole(1), row.whole(0)));
    }
    for (String type : List.of("date", "time", "timestamp", "timestamptz")) {
      String result = ") " + (type.equals("date") ? "timestamp" : type);
      library.add("+(" + type + ", interval" + result, row -> plus(row, 0, row.interval(1)));
      library.add("+(interval, " + type + result, row -> plus(row, 1, row.interval(0)));
      library.add(
          "-(" + type + ", interval" + result,
          row -> plus(row, 0, Intervals.negate(row.interval(1))));
    }
    library.add(
        "+(interval, interval) interval", row -> Intervals.add(row.interval(0), row.interval(1)));
    library.add(
        "-(interval, interval) interval",
        row -> Intervals.add(row.interval(0), Intervals.negate(row.interval(1))));
    declareOverlaps(library);
    library.add(
        "date_add(timestamptz, interval, text?) timestamptz",
        row -> Times.plus(row.whole(0), row.interval(1), row.zone(2)));
    library.add(
        "date_subtract(timestamptz, interval, text?) timestamptz",
        row -> Times.plus(row.whole(0), Intervals.negate(row.interval(1)), row.zone(2)));
    library.add("-(interval) interval", row -> Intervals.negate(row.interval(0)));
    library.add(
        "*(interval, float8) interval",
        row -> Intervals.scale(row.interval(0), part -> part * row.real(1)));
    library.add(
        "*(float8, interval) interval",
        row -> Intervals.scale(row.interval(1), part -> part * row.real(0)));
    library.add(
        "/(interval, float8) interval", row -> Intervals.divide(row.interval(0), row.real(1)));
  }

  private static long plusDays(long date, long days) {
    return Times.isInfiniteDate(date) ? date : Times.checkDate(date + days);
  }

  private static long daysBetween(long later, long earlier) {
    if (Times.isInfiniteDate(later) || Times.isInfiniteDate(earlier)) {
      throw Errors.infiniteDifference();
    }
    return later - earlier;
  }

  private static long at(long date, long time) {
    return Times.isInfiniteDate(date)
        ? Times.midnight(date)
        : Times.checkTimestamp(Math.addExact(Times.midnight(date), time));
  }

  private static void declareOverlaps(Library library) {
    for (String type : List.of("time", "timestamp", "timestamptz")) {
      for (String ends :
          List.of(
              "T, T, T, T", "T, interval, T, T", "T, T, T, interval", "T, interval, T, interval")) {
        library
            .add(
                "overlaps(" + ends.replace("T", type) + ") bool",
                row -> overlap(period(row, 0), period(row, 2)))
            .seesNulls();
      }
    }
  }

  /** The known ends of a period, in order. */
  private static long[] period(Row row, int index) {
    Object start = row.nullable(index);
    Object end = row.nullable(index + 1);
    if (end instanceof Interval length) {
      end = start == null ? null : plus(row, index, length);
    }
    return Stream.of(start, end)
        .filter(Objects::nonNull)
        .mapToLong(Long.class::cast)
        .sorted()
        .toArray();
  }

  /** NULL where it depends on an end that is not known. */
  private static @Nullable Boolean overlap(long[] first, long[] second) {
    if (first.length == 0 || second.length == 0) {
      return null;
    }
    if (first[0] > second[0]) {
      return overlap(second, first);
    }
    if (first[0] < second[0] && first.length == 2 && second[0] < first[1]) {
      return true;
    }
    return first.length + second.length < 4 ? null : first[0] == second[0];
  }

  private static long plus(Row row, int index, Interval interval) {
    long value = row.whole(index);
    return switch (row.type(index).kind()) {
      case TIME -> Times.timeOfDay(value + Times.timeOfDay(interval.micros()));
      case DATE -> Times.plus(Times.midnight(value), interval, ZoneOffset.UTC);
      default -> Times.plus(value, interval, Times.zoneOf(row.type(index), row.zone()));
    };
  }
}
