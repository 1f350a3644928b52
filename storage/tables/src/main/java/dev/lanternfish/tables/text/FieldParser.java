package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads one column's fields. They are PostgreSQL's text forms, but for two spellings that depend on
 * a country: day and month as numbers before the year, and a decimal comma. Those are read only if
 * an option or the column's first values settle what they mean.
 */
final class FieldParser {
  static final Pattern YEAR_LAST =
      Pattern.compile("\\s*(\\d{1,2})[-/. ] ?(\\d{1,2})[-/. ] ?(\\d{4}|\\d{2})(?!\\d)(.*)");

  /** Three digits after the comma could be thousands. */
  static final Pattern DECIMAL_COMMA = Pattern.compile("\\s*[-+]?\\d+,(\\d{1,2}|\\d{4,})\\s*");

  private static final int MONTHS = 12;

  private enum Order {
    DMY,
    MDY,
    UNKNOWN
  }

  private final SqlType type;
  private final ZoneId zone;
  private final boolean isDate;
  private final boolean orderGiven;
  private final boolean decimalComma;
  private Order order;

  FieldParser(SqlType type, TextOptions options, List<String> sample) {
    this.type = type;
    zone = options.zone();
    isDate = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ).contains(type.kind());
    orderGiven = options.has("date_order");
    order =
        orderGiven || !isDate
            ? given(options)
            : sample.stream()
                .map(YEAR_LAST::matcher)
                .filter(Matcher::matches)
                .map(FieldParser::shownBy)
                .filter(shown -> shown != Order.UNKNOWN)
                .findFirst()
                .orElse(Order.UNKNOWN);
    decimalComma =
        Set.of(Kind.NUMERIC, Kind.REAL, Kind.DOUBLE).contains(type.kind())
            && sample.stream().anyMatch(DECIMAL_COMMA.asMatchPredicate());
  }

  Object parse(String field) {
    if (field.indexOf(TextOptions.UNDECODABLE) >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a zero byte, or bytes that are invalid in the file's encoding; name another with the option encoding, such as 'WIN1252'");
    }
    if (decimalComma && field.indexOf('.') >= 0) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "a number with a point among numbers with a decimal comma");
    }
    return TextFormat.parse(
        type, isDate ? monthFirst(field) : decimalComma ? field.replace(',', '.') : field, zone);
  }

  private String monthFirst(String field) {
    boolean isoAlready =
        field.length() > 4
            && field.charAt(4) == '-'
            && Character.isDigit(field.charAt(1))
            && Character.isDigit(field.charAt(2));
    if (isoAlready) {
      return field;
    }
    Matcher date = YEAR_LAST.matcher(field);
    if (!date.matches()) {
      return field;
    }
    if (order == Order.UNKNOWN) {
      order = shownBy(date);
    }
    boolean symmetric = Integer.parseInt(date.group(1)) == Integer.parseInt(date.group(2));
    if (!orderGiven && (date.group(3).length() == 2 || (order == Order.UNKNOWN && !symmetric))) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the order of day, month and year is ambiguous; give the option date_order 'dmy' or 'mdy'");
    }
    return date.replaceFirst(order == Order.DMY ? "$2/$1/$3$4" : "$1/$2/$3$4");
  }

  private static Order shownBy(Matcher date) {
    return Integer.parseInt(date.group(1)) > MONTHS
        ? Order.DMY
        : Integer.parseInt(date.group(2)) > MONTHS ? Order.MDY : Order.UNKNOWN;
  }

  private static Order given(TextOptions options) {
    return switch (options.text("date_order", "").toLowerCase(Locale.ROOT)) {
      case "dmy" -> Order.DMY;
      case "mdy" -> Order.MDY;
      case "" -> Order.UNKNOWN;
      default -> throw TextOptions.invalid("date_order", "must be 'dmy' or 'mdy'");
    };
  }
}
