package dev.lanternfish.expr.library;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.Times;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** generate_series. */
final class Series {
  private Series() {}

  static void declare(Library library) {
    for (String type : List.of("int4", "int8")) {
      library.addSet(
          "generate_series(T, T, T?) T".replace("T", type),
          row -> {
            long step = row.count() > 2 ? row.whole(2) : 1;
            return series(
                row.whole(0), row.whole(1), Long.signum(step), value -> Math.addExact(value, step));
          });
    }
    library.addSet(
        "generate_series(numeric, numeric, numeric?) numeric",
        row -> {
          BigDecimal step = row.count() > 2 ? row.numeric(2) : BigDecimal.ONE;
          return series(row.numeric(0), row.numeric(1), step.signum(), step::add);
        });
    for (String declaration :
        List.of(
            "generate_series(timestamp, timestamp, interval) timestamp",
            "generate_series(timestamptz, timestamptz, interval, text?) timestamptz")) {
      library.addSet(
          declaration,
          row -> {
            Interval step = row.interval(2);
            ZoneId zone = Times.zoneOf(row.type(0), row.zone(3));
            return series(
                row.whole(0),
                row.whole(1),
                Integer.signum(Intervals.ORDER.compare(step, Intervals.ZERO)),
                value -> Times.plus(value, step, zone));
          });
    }
  }

  private static <T extends Comparable<T>> Stream<T> series(
      T first, T last, int direction, UnaryOperator<T> step) {
    if (direction == 0) {
      throw Errors.invalidParameter("step size cannot equal zero");
    }
    return Stream.iterate(
            Optional.of(first),
            value -> value.isPresent() && Integer.signum(value.get().compareTo(last)) != direction,
            value -> {
              try {
                return value.map(step);
              } catch (ArithmeticException e) {
                // A value beyond its type is beyond the end too.
                return Optional.empty();
              }
            })
        .map(Optional::orElseThrow);
  }
}
