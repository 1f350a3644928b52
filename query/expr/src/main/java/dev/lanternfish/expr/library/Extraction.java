package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** extract and date_part. */
final class Extraction {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final Set<String> OTHER_FIELDS =
      Set.of(
          "epoch",
          "dow",
          "isodow",
          "doy",
          "isoyear",
          "julian",
          "timezone",
          "timezone_hour",
          "timezone_minute");
  private static final Set<String> GROWING_FIELDS =
      Set.of("year", "decade", "century", "millennium", "isoyear", "julian", "epoch");
  private static final Set<String> CLOCK_FIELDS =
      Set.of("microsecond", "millisecond", "second", "minute", "hour");

  /**
   * A field of one type: its digits for a value, and how many of those come after the point.
   *
   * @param span the digits change only at multiples of this
   */
  private record Field(LongUnaryOperator digits, int scale, long span) {
    Field(LongUnaryOperator digits, int scale) {
      this(digits, scale, 1);
    }
  }

  private Extraction() {}

  static void declare(Library library) {
    for (String type : List.of("date", "time", "timestamp", "timestamptz")) {
      library.addKernel("extract(text, " + type + ") numeric", withInfinities(Extraction::extract));

      library.addKernel(
          "date_part(text, " + type + ") float8", withInfinities(Extraction::datePart));
    }
    library.add("extract(text, interval) numeric", Extraction::ofInterval);
    library.add("date_part(text, interval) float8", row -> ofInterval(row).doubleValue());
  }

  /** A batch that holds an infinite value goes a row at a time. */
  private static Kernel withInfinities(Kernel finite) {
    return batch -> {
      Kind kind = batch.argument(1).type().kind();
      long[] values = batch.argument(1).longs();
      for (int row = 0; row < batch.size(); row++) {
        if (Times.isInfinite(values[row], kind)) {
          return Kernel.byRow(each -> ofOne(each, finite)).apply(batch);
        }
      }
      return finite.apply(batch);
    };
  }

  private static @Nullable Object ofOne(Row row, Kernel finite) {
    SqlType result = row.batch().type();
    boolean infinite = Times.isInfinite(row.whole(1), row.type(1).kind());
    List<Vector> arguments =
        List.of(
            new ConstantVector(row.type(0), row.value(0), 1),
            new ConstantVector(row.type(1), infinite ? 0 : row.whole(1), 1));
    // For an infinite value this only checks that the type has the field.
    Object field =
        finite.apply(new Kernel.Batch(arguments, 1, result, row.batch().context())).get(0);
    if (!infinite) {
      return field;
    }
    if (!GROWING_FIELDS.contains(name(row.text(0)))) {
      return null;
    }
    if (result.kind() == Kind.NUMERIC) {
      throw Decimals.notFinite();
    }
    return row.whole(1) * Double.POSITIVE_INFINITY;
  }

  /** Computes a field once for each run of rows that must share it, as those of one day may. */
  private static Vector extract(Kernel.Batch batch) {
    SqlType type = batch.argument(1).type();
    long[] values = batch.argument(1).longs();
    LongArrayList digits = new LongArrayList();
    ShortArrayList scales = new ShortArrayList();
    int[] runOfRow = new int[batch.size()];
    int step = batch.argument(0) instanceof ConstantVector ? batch.size() : 1;
    for (int from = 0; from < batch.size(); from += step) {
      Field field =
          field(
              name((String) requireNonNull(batch.argument(0).get(from))),
              type,
              batch.context().timeZone());
      long span = field.span();
      for (int row = from; row < from + step; ) {
        int run = digits.size();
        digits.add(field.digits().applyAsLong(values[row]));
        scales.add((short) field.scale());
        long start = span == 1 ? values[row] : values[row] - Math.floorMod(values[row], span);
        do {
          runOfRow[row++] = run;
        } while (row < from + step && Long.compareUnsigned(values[row] - start, span) < 0);
      }
    }
    Vector runs =
        new DecimalVector(
            SqlType.NUMERIC, digits.size(), digits.elements(), scales.elements(), null);
    // Grouping by a dictionary's codes is much cheaper than by numerics.
    return (runs.size() <= batch.size() / 4 ? Vector.of(SqlType.NUMERIC, runs.toBlock()) : runs)
        .select(runOfRow, batch.size());
  }

  /** Unlike extract, it takes a date for its midnight. */
  private static Vector datePart(Kernel.Batch batch) {
    Vector values = batch.argument(1);
    if (values.type().kind() == Kind.DATE) {
      values =
          new LongVector(
              SqlType.TIMESTAMP,
              batch.size(),
              Arrays.stream(values.longs(), 0, batch.size()).map(Times::startOfDay).toArray(),
              null);
    }
    Vector decimals = extract(batch.withArguments(batch.argument(0), values));
    return CastKernels.of(SqlType.NUMERIC, SqlType.DOUBLE, true)
        .apply(batch.withArguments(decimals));
  }

  private static String name(String spelling) {
    String lower = spelling.toLowerCase(Locale.ROOT);
    return OTHER_FIELDS.contains(lower)
        ? lower
        : Truncation.unit(lower).name().toLowerCase(Locale.ROOT);
  }

  private static Field field(String name, SqlType type, ZoneId sessionZone) {
    Kind kind = type.kind();
    ZoneId zone = Times.zoneOf(type, sessionZone);
    if (name.equals("epoch")) {
      return kind == Kind.DATE
          ? new Field(days -> days * 86_400, 0)
          : new Field(micros -> micros, 6);
    }
    if (name.startsWith("timezone") && kind == Kind.TIMESTAMPTZ) {
      return new Field(
          instant -> {
            int seconds = Times.offsetAt(instant, zone).getTotalSeconds();
            return name.endsWith("hour")
                ? seconds / 3600
                : name.endsWith("minute") ? seconds / 60 % 60 : seconds;
          },
          0);
    }
    if (CLOCK_FIELDS.contains(name) && kind != Kind.DATE) {
      Field clock = clockField(name);
      return kind == Kind.TIME
          ? clock
          : new Field(
              micros -> clock.digits().applyAsLong(Times.timeOfDay(Times.toLocal(micros, zone))),
              clock.scale());
    }
    ToLongFunction<LocalDate> ofDate =
        kind == Kind.TIME || (name.equals("julian") && kind != Kind.DATE) ? null : dateField(name);
    if (ofDate == null) {
      throw Truncation.unsupported(name, type);
    }
    LongUnaryOperator ofDay =
        Loops.onceForRuns(day -> ofDate.applyAsLong(LocalDate.ofEpochDay(day)));
    return new Field(
        kind == Kind.DATE
            ? ofDay
            : micros -> ofDay.applyAsLong(Times.day(Times.toLocal(micros, zone))),
        0,
        kind != Kind.DATE && zone.normalized().equals(ZoneOffset.UTC) ? Times.startOfDay(1) : 1);
  }

  private static Field clockField(String name) {
    return switch (name) {
      case "hour" -> new Field(micros -> micros / Times.MICROS_PER_HOUR, 0);
      case "minute" -> new Field(micros -> micros / Times.MICROS_PER_MINUTE % 60, 0);
      default ->
          new Field(
              micros -> micros % Times.MICROS_PER_MINUTE,
              name.equals("second") ? 6 : name.equals("millisecond") ? 3 : 0);
    };
  }

  private static @Nullable ToLongFunction<LocalDate> dateField(String name) {
    return switch (name) {
      case "day" -> LocalDate::getDayOfMonth;
      case "week" -> date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "month" -> LocalDate::getMonthValue;
      case "quarter" -> date -> (date.getMonthValue() + 2) / 3;
      case "year" -> Times::calendarYear;
      case "decade" -> date -> Math.floorDiv(date.getYear(), 10);
      case "century" -> date -> Times.ordinal(date, 100);
      case "millennium" -> date -> Times.ordinal(date, 1000);
      case "dow" -> date -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date -> date.getDayOfWeek().getValue();
      case "doy" -> LocalDate::getDayOfYear;
      case "isoyear" ->
          date -> Times.calendarYear(LocalDate.ofYearDay(date.get(IsoFields.WEEK_BASED_YEAR), 1));
      case "julian" -> date -> date.toEpochDay() + JULIAN_DAY_OF_EPOCH;
      default -> null;
    };
  }

  private static BigDecimal ofInterval(Row row) {
    String name = name(row.text(0));
    Interval interval = row.interval(1);
    int months = interval.months();
    if (CLOCK_FIELDS.contains(name)) {
      Field clock = clockField(name);
      return BigDecimal.valueOf(clock.digits().applyAsLong(interval.micros()), clock.scale());
    }
    if (name.equals("epoch")) {
      long seconds =
          months / 12 * 31_557_600L
              + (months % 12 * (long) Intervals.DAYS_PER_MONTH + interval.days()) * 86_400;
      return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(interval.micros(), 6));
    }
    return BigDecimal.valueOf(
        switch (name) {
          case "day" -> interval.days();
          case "month" -> months % 12;
          case "quarter" -> months % 12 / 3 + 1;
          case "year", "decade", "century", "millennium" ->
              months / Truncation.unit(name).length().months();
          default -> throw Truncation.unsupported(name, SqlType.INTERVAL);
        });
  }
}
