package dev.lanternfish.tables.workbook;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What a cell's format says of its number. Only that tells a date or a postal code from an amount.
 *
 * @param digits how many it is padded to with zeros
 */
record NumberFormat(Kind kind, int digits) {
  enum Kind {
    NUMBER,
    DATE,
    DATE_AND_TIME,
    TIME,
    /** A date in Japan and Korea, and a time in China. */
    DATE_OR_TIME
  }

  static final NumberFormat GENERAL = new NumberFormat(Kind.NUMBER, 0);

  /** Literals, colours and conditions, padding, and fractions of a second. */
  private static final Pattern NOT_PLACEHOLDERS =
      Pattern.compile("\"[^\"]*\"|\\[(?![hms]+])[^]]*]|[\\\\_*].|(?<=s|s])\\.0+");

  /** After these, as in hh:mm:00, a zero is part of the date or time. */
  private static final Pattern DATE_OR_TIME_PARTS =
      Pattern.compile("yy|d[-/.]m|m[-/.]d|[hm]]?:[ms0]");

  private static final MathContext SHOWN_DIGITS = new MathContext(15);
  private static final double LARGEST_EXACT = 0x1p53;
  private static final LocalDate EPOCH_1900 = LocalDate.of(1899, 12, 30);
  private static final LocalDate EPOCH_1904 = LocalDate.of(1904, 1, 1);

  /** Excel counts a 29 February 1900. */
  private static final int FALSE_LEAP_DAY = 60;

  static NumberFormat builtIn(int id) {
    Kind kind =
        switch (id) {
          case 14,
              15,
              16,
              17,
              27,
              28,
              29,
              30,
              31,
              36,
              50,
              51,
              52,
              53,
              54,
              57,
              58,
              71,
              72,
              73,
              74,
              81 ->
              Kind.DATE;
          case 22, 77 -> Kind.DATE_AND_TIME;
          case 18, 19, 20, 21, 32, 33, 45, 46, 47, 75, 76, 78, 79, 80 -> Kind.TIME;
          case 34, 35, 55, 56 -> Kind.DATE_OR_TIME;
          default -> Kind.NUMBER;
        };
    return new NumberFormat(kind, 0);
  }

  static NumberFormat of(String code) {
    String format = NOT_PLACEHOLDERS.matcher(code.toLowerCase(Locale.ROOT)).replaceAll("");
    // The later sections are for negative numbers, zero and text.
    String section = format.split(";", 2)[0];
    boolean time = CharMatcher.anyOf("hs[").matchesAnyOf(section);
    boolean date = CharMatcher.anyOf(time ? "yd" : "ymd").matchesAnyOf(section);
    if ((!date && !time)
        || CharMatcher.anyOf("0#?").matchesAnyOf(DATE_OR_TIME_PARTS.split(section, 2)[0])
        || section.contains("general")) {
      return new NumberFormat(Kind.NUMBER, format.matches("0{1,255}") ? format.length() : 0);
    }
    return new NumberFormat(!date ? Kind.TIME : time ? Kind.DATE_AND_TIME : Kind.DATE, 0);
  }

  /** The plain value of a number as the file stores it. */
  String show(String stored, boolean from1904) {
    double number = Double.parseDouble(stored);
    if (kind == Kind.NUMBER) {
      return Strings.padStart(plain(stored, number), number >= 0 ? digits : 0, '0');
    }
    Duration since = Duration.ofMillis(Math.round(number * Duration.ofDays(1).toMillis()));
    if (kind == Kind.TIME || (kind == Kind.DATE_OR_TIME && number < 1)) {
      return time(since);
    }
    LocalDate epoch = from1904 ? EPOCH_1904 : EPOCH_1900.plusDays(number < FALSE_LEAP_DAY ? 1 : 0);
    LocalDateTime moment = epoch.atStartOfDay().plus(since);
    return kind == Kind.DATE_AND_TIME || !moment.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(moment)
        : moment.toLocalDate().toString();
  }

  /** Digits past the fifteenth are a float's noise, unless the number is whole. */
  private static String plain(String stored, double number) {
    if (stored.matches("-?[1-9]\\d*")) {
      return stored;
    }
    BigDecimal exact = new BigDecimal(number);
    boolean whole = number == Math.rint(number) && Math.abs(number) <= LARGEST_EXACT;
    return (whole ? exact : exact.round(SHOWN_DIGITS)).stripTrailingZeros().toPlainString();
  }

  private static String time(Duration since) {
    if (!since.isNegative() && since.toDays() == 0) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(since));
    }
    Duration length = since.abs().plusMillis(500);
    return String.format(
        Locale.ROOT,
        "%s%d:%02d:%02d",
        since.isNegative() ? "-" : "",
        length.toHours(),
        length.toMinutesPart(),
        length.toSecondsPart());
  }
}
