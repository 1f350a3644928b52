package dev.lanternfish.tables.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.tables.schema.IcebergTypes;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column's type, from its first values. Where most fields are numbers or dates, the column is
 * too, and reading the others fails: as text it would sort and compare wrongly without a word.
 */
public final class TypeGuess {
  /** The types that it gives to values that are not nested. */
  public static final Set<SqlType> PLAIN_TYPES =
      Set.of(
          SqlType.TEXT,
          SqlType.BOOLEAN,
          SqlType.BIGINT,
          SqlType.NUMERIC,
          SqlType.DATE,
          SqlType.TIMESTAMP,
          SqlType.TIMESTAMPTZ);

  /** A postal code or a phone number, whose leading zero or plus a number would not keep. */
  private static final Pattern CODE = Pattern.compile("\\s*(?:[0+]\\d[\\d ]*|0\\d+[.,]\\d+\\s*)");

  /** Programs write an exponent with a sign or after a point, so 12E3 is more likely a code. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "(?!\\d+[eE]\\d)(?:-|\\+(?=\\d*\\.))?(?:0|[1-9]\\d*|(?=\\.\\d))(\\.\\d+)?([eE][-+]?\\d{1,3})?");

  private static final Pattern SHORTENED =
      Pattern.compile(
          "-?[1-9][.,]?(?<fraction>(?<=[.,])\\d+|)(?:E|e(?=\\+0?1[1-8]))\\+0?(?<exponent>1[1-9]|[2-9]\\d)");

  /** How other programs write a missing value. It is no evidence that a column is text. */
  private static final Pattern MISSING = Pattern.compile("(?i)null|\\\\N|#?n/?a|nan|none|-");

  /** A number as a spreadsheet shows it: with a currency, a percent sign or grouped thousands. */
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile(
          """
          \\h*[-+(−]?(?:
            \\p{Sc}\\h?[-−]?\\d[\\d.,]*
            | \\d[\\d.,\\h]*[\\p{Sc}%]
            | (?<=−)\\d[\\d.,]*
            | [1-9]\\d{0,2}(?:(?:,\\d{3}){1,6}(?:\\.\\d+)? | (?:[.\\h]\\d{3}){1,6},\\d+)
          )\\)?\\h*""",
          Pattern.COMMENTS);

  /**
   * The spellings of which every part is read as what it is. PostgreSQL takes many more, and would
   * drop the end of 20260102-0001, or take that of 10:00-11:00 for an offset.
   */
  private static final Pattern WHOLE_DATE =
      Pattern.compile(
          """
          (?:WEEKDAY)?(?:
            (?:TIME[,\\x20]+)?DAY
            | (?:DAY|\\d{8})(?:T|(?:[,:\\x20]+|\\x20at\\x20)(?!\\d\\d?:\\d\\d(?:-(?!\\d\\d(?:\\d\\d)?$)|\\x20-\\x20)))TIME
            | MONTH\\x20+\\d\\d?\\x20TIME\\x20\\d{4}
          )(?:\\x20(?:BC|AD))?"""
              .replace("WEEKDAY", "(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,\\x20]+")
              .replace(
                  "DAY",
                  """
                  (?: \\d{4}-\\d\\d?-\\d\\d? | \\d{4}/\\d\\d?/\\d\\d? | \\d{4}[.\\x20]\\d\\d[.\\x20]\\d\\d
                    | \\d\\d?[-/.\\x20]+\\d\\d?[-/.\\x20]+\\d{4} | \\d\\d?/\\d\\d?/\\d\\d
                    | \\d\\d?[-/.\\x20]*MONTH[-/.,\\x20]*\\d{4} | \\d\\d?[-/\\x20]MONTH[-/\\x20]\\d\\d
                    | MONTH[-/.\\x20]+\\d\\d?[-/.,\\x20]+\\d{4} | \\d{4}[-/.\\x20]MONTH[-/.\\x20]\\d\\d? )""")
              .replace("MONTH", "[a-z]{3,9}")
              .replace(
                  "TIME",
                  """
                  \\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?(?:\\x20?[ap]m)?
                  (?:\\x20*(?:[-+]\\d\\d?(?::?\\d\\d){0,2}|[a-z][-+/\\w]*))?"""),
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private static final Pattern ZONE =
      Pattern.compile(".*:\\d\\d(?:\\.\\d+)? *(?:[-+]\\d.*|(?![AaPp][Mm]$)[A-Za-z].*)");
  private static final int BIGINT_DIGITS = 18;
  private static final int MAX_SHORTENED_LENGTH = 48;
  private static final int MAX_DATE_LENGTH = 48;
  private static final List<List<SqlType>> WIDENINGS =
      List.of(
          List.of(SqlType.BIGINT, SqlType.NUMERIC),
          List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ));

  private @Nullable SqlType type;
  private long leadOverText;
  private boolean hasStrings;
  private boolean hasUnquoted;
  private boolean hasNested;
  private boolean hasEmptyStrings;

  public SqlType type() {
    if (hasNested) {
      return SqlType.JSONB;
    }
    return type == null || leadOverText < 0 || (hasStrings && hasUnquoted) ? SqlType.TEXT : type;
  }

  /**
   * The type of a column whose earlier files had one guess, and whose later ones another. A subject
   * stays text on a day when the only one looks like a date.
   */
  public static SqlType wider(SqlType before, SqlType found) {
    return before.equals(SqlType.TEXT) || before.equals(SqlType.JSONB)
        ? before
        : widening(before, found).orElse(found);
  }

  public boolean hasValues() {
    return type != null || leadOverText != 0 || hasNested;
  }

  public boolean hasEmptyStrings() {
    return hasEmptyStrings;
  }

  /** Takes a field of a CSV file, or a folder's name. */
  public void addField(@Nullable String field) {
    hasEmptyStrings |= "".equals(field);
    if (field != null && !isMissing(field)) {
      vote(FORMATTED_NUMBER.matcher(field).matches() ? SqlType.NUMERIC : ofField(field));
      if (CODE.matcher(field).matches()) {
        add(SqlType.TEXT);
      }
    }
  }

  /**
   * A string counts as a field does, but is never a number. Plain values of mixed kinds are text,
   * in which 5 and "5" are one value.
   */
  public void addJson(JsonNode value) {
    if (value.isTextual()) {
      hasEmptyStrings |= value.textValue().isEmpty();
      if (!isMissing(value.textValue())) {
        hasStrings = true;
        vote(ofString(value.textValue()));
      }
    } else if (value.isContainerNode()) {
      hasNested = true;
    } else if (!value.isNull()) {
      hasUnquoted = true;
      SqlType number =
          value.isIntegralNumber() && value.canConvertToLong() ? SqlType.BIGINT : SqlType.NUMERIC;
      add(value.isNumber() ? number : SqlType.BOOLEAN);
    }
  }

  /** What to add to the error about a field that its column cannot take. */
  public static String adviceOnNull(String field) {
    return MISSING.matcher(field).matches()
        ? "; if this text stands for NULL, give it as the option null"
        : "";
  }

  private static boolean isMissing(String field) {
    return field.isEmpty() || MISSING.matcher(field).matches();
  }

  private void vote(SqlType seen) {
    if (seen.equals(SqlType.TEXT)) {
      leadOverText--;
    } else {
      leadOverText++;
      add(seen);
    }
  }

  public static SqlType ofField(String field) {
    String text = field.strip();
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      boolean whole = number.group(1) == null && number.group(2) == null;
      return whole && text.length() <= BIGINT_DIGITS ? SqlType.BIGINT : SqlType.NUMERIC;
    }
    if (FieldParser.DECIMAL_COMMA.matcher(text).matches() && !CODE.matcher(text).matches()) {
      return SqlType.NUMERIC;
    }
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
        ? SqlType.BOOLEAN
        : ofString(text);
  }

  /** Whether a number would lose how this is written, as with 007, +49 or 0x1F. */
  static boolean isCode(String field) {
    return CODE.matcher(field).matches() || CharMatcher.anyOf("_xXoObB").matchesAnyOf(field);
  }

  /**
   * Whether this is how a spreadsheet saves a whole number of twelve digits or more, as 3.60001E+11
   * for 360001234567, with its last digits left out. Programs write floats with a small e, and such
   * ids once they have passed through them, so that counts only up to the size of a bigint.
   */
  public static boolean isShortened(String field) {
    if (field.length() > MAX_SHORTENED_LENGTH || field.indexOf('+') < 0) {
      return false;
    }
    Matcher number = SHORTENED.matcher(field.strip());
    return number.matches()
        && Integer.parseInt(number.group("exponent")) > number.group("fraction").length();
  }

  static boolean isWholeDate(String field) {
    return WHOLE_DATE.matcher(field.strip()).matches();
  }

  static boolean hasZone(String field) {
    return ZONE.matcher(field.strip()).matches();
  }

  private static SqlType ofString(String written) {
    if (written.length() > 2 * MAX_DATE_LENGTH) {
      return SqlType.TEXT;
    }
    String text = FieldParser.respelled(written);
    SqlType type = !text.contains(":") ? SqlType.DATE : IcebergTypes.timestamp(hasZone(text));
    if (text.length() > MAX_DATE_LENGTH || !isWholeDate(text)) {
      return SqlType.TEXT;
    }
    // Whether day or month comes first is for the reader to settle, or to refuse.
    String date = FieldParser.YEAR_LAST.matcher(text).replaceFirst("${before}1/1/2000${after}");

    try {
      TextFormat.parse(type, date, ZoneOffset.UTC);
      return type;
    } catch (SqlException e) {
      return SqlType.TEXT;
    }
  }

  private void add(SqlType seen) {
    type = type == null || type.equals(seen) ? seen : widening(type, seen).orElse(SqlType.TEXT);
  }

  private static Optional<SqlType> widening(SqlType one, SqlType other) {
    return WIDENINGS.stream()
        .filter(family -> family.contains(one) && family.contains(other))
        .map(family -> family.get(Math.max(family.indexOf(one), family.indexOf(other))))
        .findFirst();
  }
}
