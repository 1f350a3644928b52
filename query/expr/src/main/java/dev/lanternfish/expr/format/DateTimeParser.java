package dev.lanternfish.expr.format;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Times;
import dev.lanternfish.expr.value.Zones;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates and times in the spellings that PostgreSQL takes with DateStyle ISO, MDY. */
final class DateTimeParser {
  private static final int MAX_LENGTH = 128;
  private static final Set<String> INFINITIES = Set.of("infinity", "+infinity", "-infinity");
  private static final String DATE =
      "(?:(?:sun|mon|tue|wed|thu|fri|sat)[a-z]*,? +)?+(?:"
          + "(?<first>\\d{1,5}|\\d{6,7}(?! )|[a-z]{3,9})(?:[-/.]| +)(?<second>\\d{1,2}|[a-z]{3,9})(?:[-/.]|,? +|,)(?<third>\\d{1,7})(?![\\d:])|(?<packed>\\d{8}))";
  private static final String CLOCK =
      "(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<seconds>\\d{1,2}(?:\\.\\d*)?))? *(?<half>[ap]m\\b)?";
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:"
              + DATE
              + ")?(?:(?:t|,? +|^)"
              + CLOCK
              + ")? *(?<zone>(?!bc$|ad$)[a-z+-][\\w/+:-]*)? *(?<era>bc|ad)?");

  /** As in {@code Thu Mar 05 10:00:00 UTC 2026}, where the year comes last. */
  private static final Pattern YEAR_LAST =
      Pattern.compile("^([a-z ]+ \\d\\d?)( \\d+:.*)( \\d{4})( [a-z][\\w/+-]*| [-+][\\d:]+)?$");

  private static final Pattern NOISE = Pattern.compile(" (?:at|on) ");

  /** As in a web server's log: {@code 05/Mar/2026:10:00:00 +0000}. */
  private static final Pattern LOG_DATE = Pattern.compile("^(\\d\\d?/[a-z]{3}/\\d{4}):");

  /** As SAS and Stata write it: {@code 05Mar2026}. */
  private static final Pattern JOINED_DATE =
      Pattern.compile("^(\\d\\d?)([a-z]{3,9})(\\d{2,4})(?=$| )");

  private static final Pattern PACKED_CLOCK =
      Pattern.compile(
          "^(?<date>" + DATE + "(?:t|,? +))?(?<hh>\\d\\d)(?<mm>\\d\\d)(?<ss>\\d\\d)?(?=$|[-.z+ ])");

  /** Days of the year, Julian days and other spellings that only PostgreSQL reads. */
  private static final Pattern RARE =
      Pattern.compile(
          "\\d{4}[-./ ]?\\d{3}\\b.*|(\\d+[-/.]\\w+[-/.]\\d+[t ])?\\d{6}(\\b|[tz]).*|j\\d+.*|.*\\b(allballs|now|today|tomorrow|yesterday)\\b.*|\\d+:\\d+\\.\\d+");

  private final SqlType type;
  private final Matcher parts;

  private DateTimeParser(SqlType type, Matcher parts) {
    this.type = type;
    this.parts = parts;
  }

  static long parse(SqlType type, String text, ZoneId zone) {
    try {
      long plain =
          type.kind() == Kind.DATE || type.kind() == Kind.TIMESTAMP
              ? parsePlain(text)
              : Long.MIN_VALUE;
      if (plain != Long.MIN_VALUE) {
        return type.kind() == Kind.DATE ? Times.day(plain) : plain;
      }
      String lower = text.trim().toLowerCase(Locale.ROOT);
      if (INFINITIES.contains(lower) && type.kind() != Kind.TIME) {
        return Times.infinity(lower.startsWith("-") ? -1 : 1, type.kind());
      }
      if (lower.length() > MAX_LENGTH) {
        throw Errors.invalidText(type);
      }
      Matcher parts = SYNTAX.matcher(respelled(NOISE.matcher(lower).replaceAll(" "), type));
      if (!parts.matches()
          || (parts.group("hour") == null
              && parts.group("first") == null
              && parts.group("packed") == null)) {
        if (lower.matches("\\d{9,}") && type.kind() != Kind.TIME) {
          throw Errors.fieldOutOfRange();
        }
        throw RARE.matcher(lower).matches()
            ? SqlException.unsupported("this spelling of a " + type.unbounded())
            : Errors.invalidText(type);
      }
      return new DateTimeParser(type, parts).value(zone);
    } catch (DateTimeException | ArithmeticException e) {
      throw Errors.fieldOutOfRange();
    }
  }

  /** The less common spellings, as ones that {@link #SYNTAX} takes. */
  private static String respelled(String text, SqlType type) {
    Matcher clock = PACKED_CLOCK.matcher(text);
    if (clock.find()
        && (clock.group("date") != null || (type.kind() == Kind.TIME && !text.contains("-")))) {
      return clock.replaceFirst("${date}${hh}:${mm}" + (clock.group("ss") == null ? "" : ":${ss}"));
    }
    Matcher joined = JOINED_DATE.matcher(text);
    if (joined.find()) {
      return joined.replaceFirst("$1-$2-$3");
    }
    return text.equals("epoch")
        ? "1970-01-01 00:00z"
        : YEAR_LAST.matcher(LOG_DATE.matcher(text).replaceFirst("$1 ")).replaceFirst("$1$3$2$4");
  }

  /** The number of a month from its English name or the first letters of that, or 0. */
  private static int month(String name) {
    String upper = name.toUpperCase(Locale.ROOT);
    for (Month month : Month.values()) {
      if (month.name().equals(upper) || month.name().substring(0, 3).equals(upper)) {
        return month.getValue();
      }
    }
    return upper.equals("SEPT") ? Month.SEPTEMBER.getValue() : 0;
  }

  /**
   * The fast path of loads: {@code 2024-01-31} or {@code 2024-01-31 12:00:00.123456}. Else
   * Long.MIN_VALUE.
   */
  private static long parsePlain(String text) {
    String template = "0000-00-00 00:00:00.000000";
    if (text.length() != 10 && (text.length() < 19 || text.length() > template.length())) {
      return Long.MIN_VALUE;
    }
    int[] fields = new int[7];
    for (int i = 0, field = 0; i < template.length(); i++) {
      char c = i < text.length() ? text.charAt(i) : template.charAt(i);
      if (template.charAt(i) == '0' && c >= '0' && c <= '9') {
        fields[field] = fields[field] * 10 + c - '0';
      } else if (c == template.charAt(i) || (i == 10 && c == 'T')) {
        field++;
      } else {
        return Long.MIN_VALUE;
      }
    }
    if (fields[0] == 0 || fields[3] > 23 || fields[4] > 59 || fields[5] > 59) {
      return Long.MIN_VALUE;
    }
    return Times.startOfDay(LocalDate.of(fields[0], fields[1], fields[2]).toEpochDay())
        + ((fields[3] * 60L + fields[4]) * 60 + fields[5]) * Times.MICROS_PER_SECOND
        + fields[6];
  }

  private long value(ZoneId sessionZone) {
    String zoneName = parts.group("zone");
    ZoneId zone =
        zoneName == null
            ? sessionZone
            : Zones.ofLiteral(zoneName)
                .orElseThrow(
                    () ->
                        zoneName.matches(".*/.*|[a-z]+[-+]\\d+")
                            ? Zones.unknown()
                            : Errors.invalidText(type));
    boolean hasDate = parts.group("first") != null || parts.group("packed") != null;
    long time = time();
    if (!hasDate && zoneName != null && Zones.needsDate(zoneName)) {
      throw Errors.invalidText(type);
    }
    return switch (type.kind()) {
      case TIME -> time;
      case DATE -> Times.checkDate(date().toEpochDay());
      default -> {
        long local =
            Times.checkTimestamp(Math.addExact(Times.startOfDay(date().toEpochDay()), time));
        yield type.kind() == Kind.TIMESTAMP ? local : Times.toInstant(local, zone);
      }
    };
  }

  private LocalDate date() {
    String packed = parts.group("packed");
    if (packed != null) {
      return date(packed.substring(0, 4), packed.substring(4, 6), packed.substring(6));
    }
    String first = parts.group("first");
    if (first == null) {
      throw Errors.invalidText(type);
    }
    String second = parts.group("second");
    String third = parts.group("third");
    if (isNumber(first) && first.length() > 2) {
      return date(first, second, third);
    }
    return isNumber(second) ? date(third, first, second) : date(third, second, first);
  }

  private LocalDate date(String yearText, String monthText, String dayText) {
    if (!isNumber(dayText) || (!isNumber(monthText) && month(monthText) == 0)) {
      throw Errors.invalidText(type);
    }
    int year = Integer.parseInt(yearText);
    boolean beforeChrist = "bc".equals(parts.group("era"));
    if (yearText.length() <= 2 && !beforeChrist) {
      year += year < 70 ? 2000 : 1900;
    }
    if (year == 0) {
      throw Errors.fieldOutOfRange();
    }
    return LocalDate.of(
        beforeChrist ? 1 - year : year,
        isNumber(monthText) ? Integer.parseInt(monthText) : month(monthText),
        Integer.parseInt(dayText));
  }

  private long time() {
    if (parts.group("hour") == null) {
      if (type.kind() == Kind.TIME) {
        throw Errors.invalidText(type);
      }
      return 0;
    }
    int hour = Integer.parseInt(parts.group("hour"));
    String half = parts.group("half");
    if (half != null) {
      if (hour > 12) {
        throw Errors.fieldOutOfRange();
      }
      hour = hour % 12 + (half.equals("pm") ? 12 : 0);
    }
    return Times.clock(
        hour,
        Integer.parseInt(parts.group("minute")),
        Double.parseDouble(Objects.requireNonNullElse(parts.group("seconds"), "0")));
  }

  private static boolean isNumber(String field) {
    return Character.isDigit(field.charAt(0));
  }
}
