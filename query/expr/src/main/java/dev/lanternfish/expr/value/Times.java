package dev.lanternfish.expr.value;

import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/** Dates and timestamps as counts since 1970, and their conversions to java.time. */
public final class Times {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  public static final long DAYS_TO_2000 = 10_957;
  public static final long MICROS_TO_2000 = DAYS_TO_2000 * MICROS_PER_DAY;

  /** 'infinity' as a timestamp, and negated '-infinity'. DuckDB's Parquet files hold the same. */
  public static final long INFINITY = Long.MAX_VALUE;

  public static final long INFINITE_DATE = Integer.MAX_VALUE;

  /** The first day of the Julian count, in 4714 BC. */
  private static final long FIRST_DAY = -2_440_588;

  private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  private Times() {}

  public static boolean isInfinite(long timestamp) {
    return Math.abs(timestamp) == INFINITY;
  }

  public static boolean isInfiniteDate(long date) {
    return Math.abs(date) == INFINITE_DATE;
  }

  public static boolean isInfinite(long value, Kind kind) {
    return kind == Kind.DATE ? isInfiniteDate(value) : isInfinite(value);
  }

  /** The infinite date or timestamp that has this sign. */
  public static long infinity(long sign, Kind kind) {
    return Long.signum(sign) * (kind == Kind.DATE ? INFINITE_DATE : INFINITY);
  }

  public static long checkDate(long days) {
    if (days < FIRST_DAY || days > LAST_DAY) {
      throw Errors.outOfRange(SqlType.DATE);
    }
    return days;
  }

  public static long checkTimestamp(long micros) {
    if (micros < FIRST_DAY * MICROS_PER_DAY || micros == INFINITY) {
      throw Errors.outOfRange(SqlType.TIMESTAMP);
    }
    return micros;
  }

  public static long checkTime(long micros) {
    if (micros < 0 || micros > MICROS_PER_DAY) {
      throw Errors.fieldOutOfRange();
    }
    return micros;
  }

  /** A time of day, up to 24:00:00. */
  public static long clock(int hour, int minute, double seconds) {
    if (hour < 0 || hour > 24 || minute < 0 || minute > 59 || !(seconds >= 0 && seconds < 61)) {
      throw Errors.fieldOutOfRange();
    }
    return checkTime(
        hour * MICROS_PER_HOUR
            + minute * MICROS_PER_MINUTE
            + (long) Math.rint(seconds * MICROS_PER_SECOND));
  }

  public static long startOfDay(long days) {
    return Math.multiplyExact(days, MICROS_PER_DAY);
  }

  /** A date as a timestamp. */
  public static long midnight(long date) {
    return isInfiniteDate(date) ? infinity(date, Kind.TIMESTAMP) : startOfDay(date);
  }

  /** A timestamp as a date. */
  public static long toDate(long timestamp) {
    return isInfinite(timestamp) ? infinity(timestamp, Kind.DATE) : day(timestamp);
  }

  public static long day(long micros) {
    return Math.floorDiv(micros, MICROS_PER_DAY);
  }

  public static long timeOfDay(long micros) {
    return Math.floorMod(micros, MICROS_PER_DAY);
  }

  public static LocalDate date(long micros) {
    return LocalDate.ofEpochDay(day(micros));
  }

  public static long micros(Instant instant) {
    return instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / 1000;
  }

  public static ZoneOffset offsetAt(long instant, ZoneId zone) {
    return zone instanceof ZoneOffset fixed
        ? fixed
        : zone.getRules()
            .getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND)));
  }

  /** What the zone's clocks show at an instant. */
  public static long toLocal(long instant, ZoneId zone) {
    return isInfinite(instant)
        ? instant
        : Math.addExact(instant, offsetAt(instant, zone).getTotalSeconds() * MICROS_PER_SECOND);
  }

  /**
   * When the zone's clocks show a time. Around a change of clocks, it is the later of the two
   * readings.
   */
  public static long toInstant(long local, ZoneId zone) {
    if (isInfinite(local)) {
      return local;
    }
    if (zone instanceof ZoneOffset fixed) {
      return Math.subtractExact(local, fixed.getTotalSeconds() * MICROS_PER_SECOND);
    }
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(Math.floorDiv(local, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
    ZonedDateTime zoned = time.atZone(zone).withLaterOffsetAtOverlap();
    // An abbreviation stands for an offset, which in a skipped hour is the new one.
    long seconds =
        MoscowStandardTime.is(zone) ? time.toEpochSecond(zoned.getOffset()) : zoned.toEpochSecond();
    return Math.addExact(
        Math.multiplyExact(seconds, MICROS_PER_SECOND), Math.floorMod(local, MICROS_PER_SECOND));
  }

  /** Adds the months, then the days, on the zone's calendar, and then the time. */
  public static long plus(long instant, Interval interval, ZoneId zone) {
    if (isInfinite(instant)) {
      return instant;
    }
    long result = instant;
    if (interval.months() != 0) {
      long local = toLocal(result, zone);
      result =
          toInstant(
              startOfDay(date(local).plusMonths(interval.months()).toEpochDay()) + timeOfDay(local),
              zone);
    }
    if (interval.days() != 0) {
      result = toInstant(Math.addExact(toLocal(result, zone), startOfDay(interval.days())), zone);
    }
    return checkTimestamp(Math.addExact(result, interval.micros()));
  }

  /** Rounds to a number of digits of a second, half away from zero. */
  public static long round(long micros, int digits) {
    long unit = Decimals.shift(1, 6 - digits);
    return Math.addExact(micros, Long.signum(micros) * (unit / 2)) / unit * unit;
  }

  /** The year as people count it, with no year 0: 1 BC is -1. */
  public static int calendarYear(LocalDate date) {
    return date.getYear() > 0 ? date.getYear() : date.getYear() - 1;
  }

  /**
   * Which century or millennium a date is in. The first starts in year 1, and the one before it is
   * -1.
   */
  public static int ordinal(LocalDate date, int years) {
    int year = calendarYear(date);
    return Integer.signum(year) * Math.ceilDiv(Math.abs(year), years);
  }

  /** The zone whose calendar a value of the type is read in. */
  public static ZoneId zoneOf(SqlType type, ZoneId sessionZone) {
    return type.kind() == Kind.TIMESTAMPTZ ? sessionZone : ZoneOffset.UTC;
  }
}
