package dev.lanternfish.expr.template;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.value.Times;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** to_date and to_timestamp. */
public final class DateReader {
  private static final List<String> MONTHS =
      Arrays.stream(Month.values()).map(Month::name).toList();
  private static final List<String> DAYS =
      Arrays.stream(DayOfWeek.values()).map(DayOfWeek::name).toList();
  private static final Set<String> WORDS =
      Set.of("MONTH", "MON", "DAY", "DY", "AM", "PM", "A.M.", "P.M.");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");

  private enum Field {
    YEAR,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    WEEK,
    WEEKDAY,
    HOUR,
    MINUTE,
    SECOND,
    MILLIS,
    MICROS,
    AFTERNOON,
    OFFSET_HOURS,
    OFFSET_MINUTES
  }

  private final String text;
  private final Map<Field, Integer> fields = new EnumMap<>(Field.class);
  private int position;

  /** Blanks skipped since the last field, less those that the template asked for. */
  private int spareBlanks;

  private boolean isoWeeks;
  private boolean gregorian;
  private boolean twelveHours;
  private int offsetSign;

  public DateReader(String text, DateTemplate template) {
    this.text = text;
    List<DateTemplate.Token> tokens = template.tokens();
    skipBlanks();
    for (int i = 0; i < tokens.size() && position < text.length(); i++) {
      DateTemplate.Token token = tokens.get(i);
      if (token.name().isBlank()) {
        skipLiteral(token);
      } else {
        skipBlanks();
        read(
            token,
            !token.trimmed()
                && token.ordinal().isEmpty()
                && i + 1 < tokens.size()
                && isNumber(tokens.get(i + 1)));
        position = Math.min(text.length(), position + token.ordinal().length());
        spareBlanks = 0;
        skipBlanks();
      }
    }
    if (isoWeeks && gregorian) {
      throw invalid("invalid combination of date conventions");
    }
  }

  public long date() {
    return Times.day(local());
  }

  public long instant(ZoneId sessionZone) {
    return Times.toInstant(
        local(),
        offsetSign == 0
            ? sessionZone
            : ZoneOffset.ofHoursMinutes(
                offsetSign * get(Field.OFFSET_HOURS), offsetSign * get(Field.OFFSET_MINUTES)));
  }

  private long local() {
    int hour = get(Field.HOUR);
    if (twelveHours && (hour < 1 || hour > 12)) {
      throw invalid("the hour is invalid for the 12-hour clock");
    }
    LocalTime time =
        LocalTime.of(
                twelveHours ? hour % 12 + 12 * get(Field.AFTERNOON) : hour,
                get(Field.MINUTE),
                get(Field.SECOND))
            .with(ChronoField.MICRO_OF_SECOND, (long) get(Field.MILLIS) + get(Field.MICROS));
    return Times.startOfDay(Times.checkDate(day().toEpochDay()))
        + time.getLong(ChronoField.MICRO_OF_DAY);
  }

  /** As in PostgreSQL, a field that is 0 counts as missing. */
  private LocalDate day() {
    int year = get(Field.YEAR) + (get(Field.YEAR) < 0 ? 1 : 0);
    int week = get(Field.WEEK);
    if (isoWeeks && week != 0) {
      return LocalDate.of(year, 1, 4)
          .with(DayOfWeek.MONDAY)
          .plusWeeks(week - 1L)
          .plusDays(Math.max(1, get(Field.WEEKDAY)) - 1L);
    }
    int dayOfYear = week == 0 ? get(Field.DAY_OF_YEAR) : Math.multiplyExact(week, 7) - 6;
    if (dayOfYear == 0) {
      return LocalDate.of(year, orFirst(Field.MONTH), orFirst(Field.DAY));
    }
    if (fields.containsKey(Field.MONTH) || fields.containsKey(Field.DAY)) {
      throw SqlException.unsupported("reading a week or a day of the year beside a month or a day");
    }
    if (get(Field.YEAR) == 0) {
      throw invalid("cannot calculate day of year without year information");
    }
    return LocalDate.ofYearDay(year, dayOfYear);
  }

  private static boolean isNumber(DateTemplate.Token token) {
    return token.name().isBlank()
        ? token.text().matches("(?s)\\d.*")
        : !WORDS.contains(token.name()) && !token.name().equals("TZH");
  }

  /**
   * @param packed whether another number follows at once, so that this one must have its full width
   */
  private void read(DateTemplate.Token token, boolean packed) {
    String name = token.name();
    int start = position;
    isoWeeks |= name.matches("IYYY|IW|ID");
    gregorian |= name.matches("YY|YYYY|MM|MON|MONTH|DDD?|WW");
    switch (name) {
      case "YYYY", "IYYY" -> set(Field.YEAR, number(packed, 4));
      case "YY" -> {
        int year = number(packed, 2);
        set(
            Field.YEAR,
            year
                + (position - start > 3 || year > 999
                    ? 0
                    : year < 70 || (year >= 100 && year < 520) ? 2000 : year < 100 ? 1900 : 1000));
      }
      case "Q" -> number(packed, 1);
      case "MM" -> set(Field.MONTH, number(packed, 2));
      case "MONTH", "MON" -> set(Field.MONTH, 1 + choose(MONTHS, name.equals("MON")));
      case "WW", "IW" -> set(Field.WEEK, number(packed, 2));
      case "DAY", "DY" -> set(Field.WEEKDAY, 1 + choose(DAYS, name.equals("DY")));
      case "ID" -> set(Field.WEEKDAY, DayOfWeek.of(number(packed, 1)).getValue());
      case "DD" -> set(Field.DAY, number(packed, 2));
      case "DDD" -> set(Field.DAY_OF_YEAR, number(packed, 3));
      case "HH24", "HH12", "HH" -> {
        set(Field.HOUR, number(packed, 2));
        twelveHours |= !name.equals("HH24");
      }
      case "MI" -> set(Field.MINUTE, number(packed, 2));
      case "SS" -> set(Field.SECOND, number(packed, 2));
      case "MS", "US" -> {
        int width = name.equals("MS") ? 3 : 6;
        int digits = number(packed, width);
        set(
            width == 3 ? Field.MILLIS : Field.MICROS,
            Math.toIntExact(Decimals.shift(digits, 6 - Math.min(width, position - start))));
      }
      case "FF3", "FF6" -> {
        int width = name.charAt(2) - '0';
        int digits = number(packed, width);
        if (position - start > width) {
          throw SqlException.unsupported("reading more digits than " + name + " has");
        }
        set(Field.MICROS, (int) Decimals.shift(digits, 6 - (position - start)));
      }
      case "AM", "PM", "A.M.", "P.M." -> {
        set(
            Field.AFTERNOON,
            choose(List.of("A" + name.substring(1), "P" + name.substring(1)), false));
        twelveHours = true;
      }
      case "TZH" -> {
        // A separator before the field may have taken its sign.
        boolean signed = text.startsWith("+", position) || text.startsWith("-", position);
        offsetSign =
            (signed
                    ? text.charAt(position++) == '-'
                    : spareBlanks > 0 && text.startsWith("-", position - 1))
                ? -1
                : 1;
        set(Field.OFFSET_HOURS, number(packed, 2));
      }
      case "TZM" -> {
        offsetSign = offsetSign == 0 ? 1 : offsetSign;
        set(Field.OFFSET_MINUTES, number(packed, 2));
      }
      default -> throw SqlException.unsupported("reading the template field " + name);
    }
  }

  private int get(Field field) {
    return fields.getOrDefault(field, 0);
  }

  private int orFirst(Field field) {
    return get(field) == 0 ? 1 : get(field);
  }

  private void set(Field field, int value) {
    if (get(field) != 0 && get(field) != value) {
      throw invalid("conflicting values for a field in the template");
    }
    fields.put(field, value);
  }

  /**
   * A separator in the template stands for one in the text, or for none. Other text stands for any
   * character, or for a blank that was already skipped.
   */
  private void skipLiteral(DateTemplate.Token token) {
    if (!token.name().isEmpty()) {
      char next = text.charAt(position);
      if (next < 0x80 && !Character.isLetterOrDigit(next)) {
        position++;
      } else {
        spareBlanks--;
      }
      return;
    }
    for (int i = Texts.length(token.text()); i > 0 && position < text.length(); i--) {
      if (spareBlanks > 0) {
        spareBlanks--;
      } else {
        position = text.offsetByCodePoints(position, 1);
      }
    }
  }

  private int number(boolean packed, int width) {
    Matcher digits =
        INTEGER
            .matcher(text)
            .region(position, packed ? Math.min(text.length(), position + width) : text.length());
    if (!digits.lookingAt() || (packed && digits.group().length() < width)) {
      throw invalid("invalid value for a field in the template");
    }
    position = digits.end();
    Integer value = Ints.tryParse(digits.group().replace("+", ""));
    if (value == null) {
      throw Errors.fieldOutOfRange();
    }
    return value;
  }

  private int choose(List<String> words, boolean abbreviated) {
    for (int i = 0; i < words.size(); i++) {
      int length = abbreviated ? 3 : words.get(i).length();
      if (text.regionMatches(true, position, words.get(i), 0, length)) {
        position += length;
        return i;
      }
    }
    throw invalid("invalid value for a field in the template");
  }

  private void skipBlanks() {
    for (;
        position < text.length() && CharMatcher.anyOf(" \t\n\r\f").matches(text.charAt(position));
        position++) {
      spareBlanks++;
    }
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_DATETIME_FORMAT, message);
  }
}
