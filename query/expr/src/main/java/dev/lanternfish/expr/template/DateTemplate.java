package dev.lanternfish.expr.template;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A template such as {@code YYYY-MM-DD}, taken apart. */
public record DateTemplate(List<Token> tokens) {
  private static final int MAX_LENGTH = 10_000;
  private static final String FIELDS =
      "HH24|HH12|HH|MI|MS|US|FF[1-6]|SSSSS?|SS|[AP]M|[AP]\\.M\\.|Y,YYY|Y{1,4}|IDDD|ID|IW|IY{0,3}|BC|AD|B\\.C\\.|A\\.D\\.|MONTH|MON|MM|DAY|DY|D{1,3}|WW?|CC|J|Q|RM|TZH|TZM|TZ|OF|FX";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(FM|fm|TM|tm)?+(?:(Month|Mon|Day|Dy|"
              + FIELDS
              + "|"
              + FIELDS.toLowerCase(Locale.ROOT)
              + ")(?:(TH|th)|SP)?|\"((?:\\\\.|[^\"])*+)\"?|\\\\(\")|(.)|$)",
          Pattern.DOTALL);

  private static final Pattern SEPARATOR = Pattern.compile("[\\s\\p{Punct}]");

  /**
   * A field, or else literal text.
   *
   * @param name the field in upper case; a space for a blank or a mark outside quotes; else empty
   * @param text the field as it is spelt, or the literal text
   * @param trimmed whether FM turns off padding
   * @param ordinal TH, th or empty
   */
  public record Token(String name, String text, boolean trimmed, String ordinal) {}

  public static DateTemplate parse(String template) {
    if (template.length() > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a template may have at most " + MAX_LENGTH + " characters");
    }
    return new DateTemplate(
        TOKEN
            .matcher(template)
            .results()
            .filter(token -> !token.group().isEmpty())
            .map(DateTemplate::token)
            .toList());
  }

  private static Token token(MatchResult found) {
    if (found.group(2) != null) {
      String name = found.group(2).toUpperCase(Locale.ROOT);
      boolean trimmed =
          found.group(1) != null
              && (found.group(1).equalsIgnoreCase("FM") || name.matches("MONTH|DAY"));
      return new Token(
          name, found.group(2), trimmed, Objects.requireNonNullElse(found.group(3), ""));
    }
    if (found.group(4) != null) {
      return new Token("", found.group(4).replaceAll("\\\\(.)", "$1"), false, "");
    }
    String text = Objects.requireNonNullElse(found.group(found.group(5) == null ? 6 : 5), "");
    return new Token(SEPARATOR.matcher(text).matches() ? " " : "", text, false, "");
  }
}
