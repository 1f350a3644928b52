package dev.lanternfish.expr.template;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.value.Times;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** to_date and to_timestamp. */
public final class DateReader {
  private static final Set<String> WORDS =
      Set.of("", "MONTH", "MON", "DAY", "DY", "AM", "PM", "A.M.", "P.M.");

  private final String text;
  private int position;
  private int year;
  private int month = 1;
  private int day = 1;
  private int dayOfYear;
  private int hour;
  private int minute;
  private int second;
  private long micros;
  private boolean twelveHours;
  private boolean afternoon;
  private int offsetSign;
  private int offsetMinutes;

  public DateReader(String text, DateTemplate template) {
    this.text = text;
    List<DateTemplate.Token> tokens = template.tokens();
    for (int i = 0; i < tokens.size() && position < text.length(); i++) {
      read(tokens.get(i), i + 1 < tokens.size() && !WORDS.contains(tokens.get(i + 1).name()));
    }
  }

  public long date() {
    return Times.checkDate(
        (dayOfYear > 0 ? LocalDate.ofYearDay(year, dayOfYear) : LocalDate.of(year, month, day))
            .toEpochDay());
  }

  public long instant(ZoneId sessionZone) {
    if (twelveHours && (hour < 1 || hour > 12)) {
      throw invalid("the hour is invalid for the 12-hour clock");
    }
    long time =
        LocalTime.of(twelveHours ? hour % 12 + (afternoon ? 12 : 0) : hour, minute, second)
            .getLong(ChronoField.MICRO_OF_DAY);
    return Times.toInstant(
        Times.startOfDay(date()) + time + micros,
        offsetSign == 0 ? sessionZone : ZoneOffset.ofTotalSeconds(offsetSign * offsetMinutes * 60));
  }

  /**
   * @param packed whether another number follows at once, so that this one must have its full width
   */
  private void read(DateTemplate.Token token, boolean packed) {
    String name = token.name();
    switch (name) {
      case "" -> skipLiteral(token.text());
      case "YYYY" -> year = number(name, packed, 4);
      case "YY" -> {
        year = number(name, packed, 2);
        year += year < 70 ? 2000 : year < 100 ? 1900 : 0;
      }
      case "MM" -> month = Math.max(1, number(name, packed, 2));
      case "MONTH", "MON" ->
          month =
              1
                  + choose(
                      name,
                      Arrays.stream(Month.values())
                          .map(
                              each ->
                                  name.length() == 3 ? each.name().substring(0, 3) : each.name())
                          .toList());
      case "DAY", "DY" ->
          choose(
              name,
              Arrays.stream(DayOfWeek.values())
                  .map(each -> name.length() == 2 ? each.name().substring(0, 3) : each.name())
                  .toList());
      case "DD" -> day = Math.max(1, number(name, packed, 2));
      case "DDD" -> dayOfYear = number(name, packed, 3);
      case "HH24", "HH12", "HH" -> {
        hour = number(name, packed, 2);
        twelveHours |= !name.equals("HH24");
      }
      case "MI" -> minute = number(name, packed, 2);
      case "SS" -> second = number(name, packed, 2);
      case "MS", "US", "FF3", "FF6" -> {
        int start = position;
        int digits = number(name, packed, name.equals("MS") || name.equals("FF3") ? 3 : 6);
        micros = BigDecimal.valueOf(digits, position - start - 6).longValue();
      }
      case "AM", "PM", "A.M.", "P.M." -> {
        afternoon = choose(name, List.of("A" + name.substring(1), "P" + name.substring(1))) == 1;
        twelveHours = true;
      }
      case "TZH" -> {
        boolean signed = "+-".indexOf(text.charAt(position)) >= 0;
        offsetSign = text.startsWith("-", signed ? position++ : position - 1) ? -1 : 1;
        offsetMinutes += 60 * number(name, packed, 2);
      }
      case "TZM" -> offsetMinutes += number(name, packed, 2);
      default -> throw SqlException.unsupported("reading the template field " + name);
    }
    position += token.ordinal().length();
  }

  /**
   * A separator in the template stands for one in the text, or for none. Other text stands for any
   * character.
   */
  private void skipLiteral(String literal) {
    for (int i = 0; i < literal.length() && position < text.length(); i++) {
      if (Character.isLetterOrDigit(literal.charAt(i))
          || !Character.isLetterOrDigit(text.charAt(position))) {
        position++;
      }
    }
  }

  private int number(String field, boolean packed, int width) {
    skipSpaces();
    int start = position;
    int end = Math.min(text.length(), start + (packed ? width : 9));
    while (position < end && text.charAt(position) >= '0' && text.charAt(position) <= '9') {
      position++;
    }
    if (position == start || (packed && position - start < width)) {
      throw invalid("invalid value for \"" + field + "\"");
    }
    return Integer.parseInt(text, start, position, 10);
  }

  private int choose(String field, List<String> words) {
    skipSpaces();
    for (int i = 0; i < words.size(); i++) {
      if (text.regionMatches(true, position, words.get(i), 0, words.get(i).length())) {
        position += words.get(i).length();
        return i;
      }
    }
    throw invalid("invalid value for \"" + field + "\"");
  }

  private void skipSpaces() {
    while (text.startsWith(" ", position)) {
      position++;
    }
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_DATETIME_FORMAT, message);
  }
}
