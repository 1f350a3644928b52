package dev.lanternfish.expr.template;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/** A template such as {@code YYYY-MM-DD}, taken apart. */
public record DateTemplate(List<Token> tokens) {
  private static final String FIELDS =
      "HH24|HH12|HH|MI|MS|US|FF[1-6]|SSSSS?|SS|[AP]M|[AP]\\.M\\.|Y,YYY|Y{1,4}|IDDD|ID|IW|IY{0,3}|BC|AD|B\\.C\\.|A\\.D\\.|MONTH|MON|MM|DAY|DY|D{1,3}|WW?|CC|J|Q|RM|TZH|TZM|TZ|OF";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(FM|fm|TM|tm)?(Month|Mon|Day|Dy|"
              + FIELDS
              + "|"
              + FIELDS.toLowerCase(Locale.ROOT)
              + ")(TH|th)?|FX|fx|\"((?:\\\\.|[^\"])*+)\"?|\\\\(\")|(.)",
          Pattern.DOTALL);

  /**
   * A field, or else literal text.
   *
   * @param name the field in upper case, or empty
   * @param text the field as it is spelt, or the literal text
   * @param trimmed whether FM turns off padding
   * @param ordinal TH, th or empty
   */
  public record Token(String name, String text, boolean trimmed, String ordinal) {}

  public static DateTemplate parse(String template) {
    return new DateTemplate(
        TOKEN
            .matcher(template)
            .results()
            .map(
                token -> {
                  if (token.group(2) != null) {
                    return new Token(
                        token.group(2).toUpperCase(Locale.ROOT),
                        token.group(2),
                        token.group(1) != null,
                        Objects.requireNonNullElse(token.group(3), ""));
                  }
                  String literal =
                      token.group(4) != null
                          ? token.group(4).replaceAll("\\\\(.)", "$1")
                          : token.group(5) != null
                              ? token.group(5)
                              : Objects.requireNonNullElse(token.group(6), "");
                  return new Token("", literal, false, "");
                })
            .toList());
  }
}
