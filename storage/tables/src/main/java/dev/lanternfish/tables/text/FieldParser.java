package dev.lanternfish.tables.text;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.value.Errors;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one column's fields. They are PostgreSQL's text forms, but for two spellings that depend on
 * a country: day and month as numbers before the year, and a decimal comma. Those are read only if
 * an option or the column's first values settle what they mean.
 */
public final class FieldParser {
  /** Where the columns' types come from. A guessed type may not change a value to make it fit. */
  public enum Types {
    DECLARED,
    GUESSED
  }

  /** A value casts doubt on how its whole column is written, so leaving out its row is no cure. */
  static final class Doubt extends SqlException {
    private Doubt(SqlState state, String message) {
      super(state, message);
    }
  }

  /** As JavaScript and Java print an offset. To PostgreSQL it would count hours west. */
  private static final Pattern NAMED_OFFSET =
      Pattern.compile("(?i)\\b(?:GMT|UTC) ?([-+]\\d{1,2}:?(?:\\d\\d)?)(?: \\([^()]*\\))?");

  private static final Pattern THOUSANDS_OR_DECIMAL =
      Pattern.compile("\\s*[-+]?[1-9]\\d{0,2}\\.\\d{3}\\s*");
  private static final Pattern GROUPED =
      Pattern.compile("\\s*[-+]?(?!0\\D)\\d{1,3}(?:[.,'\\h]\\d{3}){1,9}");
  private static final Pattern DECIMAL_POINT =
      Pattern.compile("\\s*[-+\u2212]?(?:\\d+\\.\\d*|\\.\\d+)(?:[eE][-+]?\\d+)?\\s*");
  private static final Pattern ANY_NUMBER =
      Pattern.compile(
          DECIMAL_POINT.pattern()
              + "|\\s*[-+]?\\d{1,3}([.,'\\h])(?:\\d{2,3}\\1){0,9}\\d{3}(?:(?!\\1)[.,]\\d*)?\\s*");
  private static final CharMatcher PLAIN_TIME =
      CharMatcher.inRange('0', '9').or(CharMatcher.anyOf(":.")).precomputed();

  /** A weekday or a time may come before it. */
  static final Pattern YEAR_LAST =
      Pattern.compile(
          "(?i)^(?<before>\\s*(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[., ]+)?(?:\\d\\d?:[\\d:.]+(?: ?[a-z]{1,4}){0,2}[, ]+)?)"
              + "(?<first>\\d{1,2})[-/. ] ?(?<second>\\d{1,2})[-/. ] ?(?<year>\\d{4}|\\d{2})(?!\\d)(?<after>.*)");

  private static final Pattern ARRAY_ELEMENT = Pattern.compile("[^{},\"]+");
  private static final Pattern LONG_FRACTION = Pattern.compile(",\\d{3}");
  private static final Pattern NANOSECONDS = Pattern.compile("(\\.\\d{6})0*[1-9]\\d*");
  private static final Pattern ENDLESS = Pattern.compile("-?infinity");

  /** Three digits after the comma could be thousands. */
  static final Pattern DECIMAL_COMMA = Pattern.compile("\\s*[-+]?\\d+,(\\d{1,2}|\\d{4,})\\s*");

  private static final int MONTHS = 12;
  private static final int ISO_DATE_LENGTH = 10;

  private enum Order {
    DMY,
    MDY,
    UNKNOWN
  }

  private final SqlType type;
  private final ZoneId zone;
  private final SharedAbbreviations abbreviations;
  private final Loss loss;
  private final boolean isArray;
  private final boolean isDate;
  private final boolean orderGiven;
  private final Types types;
  private final String decimalGiven;
  private final boolean decimalComma;
  private final boolean doubtfulPoint;
  private final boolean mayBeList;
  private final Function<Set<Category>, CastGuard> makeGuard;
  private @Nullable CastGuard guard;
  private Order order;

  public FieldParser(SqlType type, TextOptions options, Types types, List<String> sample) {
    this.types = types;
    this.type = type;
    makeGuard = targets -> new CastGuard(targets, options, sample);
    zone = options.zone();
    abbreviations = new SharedAbbreviations(zone);
    loss = Loss.of(options);
    isArray = type.kind() == Kind.ARRAY;
    isDate =
        Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)
            .contains((isArray ? type.elementType() : type).kind());
    orderGiven = options.has("date_order");
    order =
        orderGiven || !isDate
            ? given(options)
            : sample.stream()
                .flatMap(
                    field ->
                        isArray
                            ? ARRAY_ELEMENT.matcher(field).results().map(MatchResult::group)
                            : Stream.of(field))
                .map(FieldParser::respelled)
                .map(YEAR_LAST::matcher)
                .filter(Matcher::matches)
                .map(this::shownBy)
                .filter(shown -> shown != Order.UNKNOWN)
                .findFirst()
                .orElse(Order.UNKNOWN);
    boolean number = Category.of(type) == Category.NUMBER;
    decimalGiven = number ? options.text("decimal", "") : "";
    if (!decimalGiven.matches("[.,]?")) {
      throw TextOptions.invalid("decimal", "must be '.' or ','");
    }
    decimalComma =
        Set.of(Kind.NUMERIC, Kind.REAL, Kind.DOUBLE).contains(type.kind())
            && sample.stream().anyMatch(DECIMAL_COMMA.asMatchPredicate());
    mayBeList = decimalComma && types == Types.GUESSED && options.text("delimiter", "").equals(",");
    // Semicolons come from countries where a point groups thousands.
    doubtfulPoint =
        number
            && type.scale() != 3
            && options.text("delimiter", "").equals(";")
            && sample.stream()
                .filter(DECIMAL_POINT.asMatchPredicate())
                .allMatch(THOUSANDS_OR_DECIMAL.asMatchPredicate());
  }

  /** Has a text column refuse each date or number that a cast in SQL would read differently. */
  public void guardCasts(Set<Category> targets) {
    guard = targets.isEmpty() ? null : makeGuard.apply(targets);
  }

  public Object parse(String field) {
    if (guard != null) {
      guard.check(field);
    }
    try {
      return value(field);
    } catch (Doubt e) {
      throw e;
    } catch (SqlException e) {
      boolean grouped =
          Category.of(type) == Category.NUMBER
              && decimalGiven.isEmpty()
              && GROUPED.matcher(field).lookingAt()
              && !String.valueOf(e.getMessage()).contains("option decimal");
      String advice =
          grouped
              ? "; if it groups thousands, give the option decimal as '.' or ','"
              : TypeGuess.adviceOnNull(field);
      throw advice.isEmpty() ? e : new SqlException(e.state(), e.getMessage() + advice, e);
    }
  }

  private Object value(String field) {
    if (field.indexOf(TextOptions.UNDECODABLE) >= 0) {
      throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, TextOptions.UNDECODABLE_PROBLEM);
    }
    // Only the reader of JSON guesses jsonb, and it has normalized the text.
    if (type.kind() == Kind.TEXT || (type.kind() == Kind.JSONB && types == Types.GUESSED)) {
      return field;
    }
    String plain = !isDate ? number(field) : isArray ? dates(field) : moment(field);
    Object value = TextFormat.parse(type, plain, zone);
    if (types == Types.GUESSED && !isOfType(plain)) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the first rows made this column "
              + type
              + ", which would change this value; raise sample_rows, and make any view of it again");
    }
    return value;
  }

  private boolean isOfType(String field) {
    return switch (type.kind()) {
      case BIGINT, NUMERIC -> (isPlainNumber(field) || !TypeGuess.isCode(field));
      case BOOLEAN -> TypeGuess.ofField(field).equals(type);
      case DATE -> field.indexOf(':') < 0 && isWholeDate(field);
      case TIMESTAMP -> isPlainTime(field) || (isWholeDate(field) && !TypeGuess.hasZone(field));
      case TIMESTAMPTZ -> isWholeDate(field);

      default -> true;
    };
  }

  private static boolean isWholeDate(String field) {
    return (field.length() == ISO_DATE_LENGTH && startsWithIsoDate(field))
        || TypeGuess.isWholeDate(field)
        || ENDLESS.matcher(field).matches();
  }

  private static boolean isPlainTime(String field) {
    return startsWithIsoDate(field)
        && field.startsWith(":", "2000-01-01 00".length())
        && field.charAt(ISO_DATE_LENGTH) != '-'
        && PLAIN_TIME.matchesAllOf(field.substring(ISO_DATE_LENGTH + 1));
  }

  private static boolean startsWithIsoDate(String field) {
    return field.startsWith("-", "2000".length()) && field.startsWith("-", "2000-01".length());
  }

  private static boolean isPlainNumber(String field) {
    return field.charAt(0) > '0' && PLAIN_TIME.matchesAllOf(field);
  }

  private String number(String written) {
    // A typographer's minus, as spreadsheets write it in some countries.
    String field =
        written.startsWith("\u2212") && Category.of(type) == Category.NUMBER
            ? "-" + written.substring(1)
            : written;
    if (!decimalGiven.isEmpty()) {
      int mark = field.indexOf(decimalGiven);
      String whole = mark < 0 ? field : field.substring(0, mark);
      if (GROUPED.matcher(whole).matches()) {
        whole = whole.replaceAll("[.,'\\h]", "");
      } else if (whole.contains(".")) {
        throw Errors.invalidText(type);
      }
      return mark < 0 ? whole : whole + "." + field.substring(mark + 1);
    }
    if (field.indexOf('.') >= 0
        && (decimalComma || (doubtfulPoint && THOUSANDS_OR_DECIMAL.matcher(field).matches()))) {
      if (!ANY_NUMBER.matcher(field).matches()) {
        throw Errors.invalidText(type);
      }
      throw new Doubt(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the point in this number may group thousands; give the option decimal as '.' or ','");
    }
    if (mayBeList && LONG_FRACTION.matcher(field).find()) {
      throw new Doubt(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the comma in this value may part a list; if it is a decimal comma, give the option decimal as ','");
    }
    return decimalComma ? field.replace(',', '.') : field;
  }

  private String dates(String array) {
    return ARRAY_ELEMENT
        .matcher(array)
        .replaceAll(element -> Matcher.quoteReplacement(moment(element.group())));
  }

  private String moment(String field) {
    String plain = monthFirst(date(field));
    if (types == Types.GUESSED && plain.indexOf('.') >= 0) {
      plain =
          NANOSECONDS
              .matcher(plain)
              .replaceFirst(
                  _ -> {
                    loss.cutNanoseconds();
                    return "$1";
                  });
    }
    return (isArray ? type.elementType() : type).kind() == Kind.TIMESTAMPTZ
        ? abbreviations.settle(plain, types)
        : plain;
  }

  private String date(String field) {
    if (types == Types.DECLARED
        && mayNeedRespelling(field)
        && NAMED_OFFSET
            .matcher(field)
            .results()
            .anyMatch(offset -> !offset.group(1).matches(".(\\d{4}|[0:]+)"))) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "an offset after GMT or UTC counts hours west to PostgreSQL and east to most programs; write the offset alone");
    }
    return respelled(field);
  }

  /** A date as PostgreSQL reads it, from one that a browser or a phone printed. */
  static String respelled(String field) {
    return mayNeedRespelling(field)
        ? NAMED_OFFSET.matcher(field.replaceAll("\\h", " ")).replaceFirst("$1")
        : field;
  }

  private static boolean mayNeedRespelling(String field) {
    for (int i = 0; i < field.length(); i++) {
      if (field.charAt(i) > 'T' || field.charAt(i) == 'G') {
        return true;
      }
    }
    return false;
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
    if (!orderGiven) {
      settleOrder(date);
    }
    return monthFirst(date, order);
  }

  private static String monthFirst(Matcher date, Order written) {
    String month = date.group(written == Order.DMY ? "second" : "first");
    String day = date.group(written == Order.DMY ? "first" : "second");
    return date.group("before")
        + month
        + "/"
        + day
        + "/"
        + date.group("year")
        + date.group("after");
  }

  private void settleOrder(Matcher date) {
    if (suggestedBy(date) != order && shownBy(date) != Order.UNKNOWN) {
      if (order != Order.UNKNOWN) {
        throw new Doubt(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "other rows have day and month in the opposite order; give the option date_order 'dmy' or 'mdy'");
      }
      order = suggestedBy(date);
    }
    boolean symmetric =
        Integer.parseInt(date.group("first")) == Integer.parseInt(date.group("second"));
    if (date.group("year").length() == 2 || (order == Order.UNKNOWN && !symmetric)) {
      String problem =
          "the order of day, month and year is ambiguous; give the option date_order 'dmy' or 'mdy'";
      throw isValid(date, Order.DMY) || isValid(date, Order.MDY)
          ? new Doubt(SqlState.INVALID_DATETIME_FORMAT, problem)
          : new SqlException(SqlState.INVALID_DATETIME_FORMAT, problem);
    }
  }

  /** A placeholder such as 99/99/9999 shows nothing. */
  private Order shownBy(Matcher date) {
    Order suggested = suggestedBy(date);
    return suggested != Order.UNKNOWN && isValid(date, suggested) ? suggested : Order.UNKNOWN;
  }

  private boolean isValid(Matcher date, Order written) {
    try {
      var _ =
          TextFormat.parse(isArray ? type.elementType() : type, monthFirst(date, written), zone);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static Order suggestedBy(Matcher date) {
    return Integer.parseInt(date.group("first")) > MONTHS
        ? Order.DMY
        : Integer.parseInt(date.group("second")) > MONTHS ? Order.MDY : Order.UNKNOWN;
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
