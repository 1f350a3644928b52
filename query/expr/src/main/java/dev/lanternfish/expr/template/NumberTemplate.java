package dev.lanternfish.expr.template;

import dev.lanternfish.core.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A template such as {@code FM999,990.00}, taken apart.
 *
 * @param parts each a field in upper case, with D as a point and G as a comma, or else literal text
 *     after a double quote
 * @param trimmed whether FM turns off padding
 */
public record NumberTemplate(List<String> parts, boolean trimmed) {
  private static final int MAX_LENGTH = 200;
  private static final Pattern TOKEN =
      Pattern.compile(
          "(FM|fm)|(th)|(EEEE|MI|PL|PR|RN|SG|SP|TH|eeee|mi|pl|pr|rn|sg|sp|[09.,BCDGLSVbcdglsv])|\"((?:\\\\.|[^\"])*+)\"?|\\\\(\")|(.)",
          Pattern.DOTALL);

  /** Digits with at most one point, and at most one kind of sign, which stands at an end. */
  private static final Pattern SUPPORTED =
      Pattern.compile("(S|MI|SG)?N(TH|th)?|N(S|MI|SG|PR)".replace("N", "[09]+(\\.[09]+)?"));

  public static NumberTemplate parse(String template) {
    List<String> parts = new ArrayList<>();
    boolean trimmed = false;
    for (Matcher token = TOKEN.matcher(template);
        template.length() <= MAX_LENGTH && token.find(); ) {
      String field = token.group(2) != null ? "th" : token.group().toUpperCase(Locale.ROOT);
      if (token.group(1) != null) {
        trimmed = true;
      } else if (token.group(2) != null || token.group(3) != null) {
        parts.add(field.equals("D") ? "." : field.equals("G") ? "," : field);
      } else {
        parts.add(
            '"'
                + (token.group(4) != null
                    ? token.group(4).replaceAll("\\\\(.)", "$1")
                    : token.group(token.group(5) == null ? 6 : 5)));
      }
    }
    String fields =
        parts.stream().filter(part -> !part.matches("(?s)[,L]|\".*")).collect(Collectors.joining());
    if (!SUPPORTED.matcher(fields).matches()) {
      throw SqlException.unsupported(
          "a number template other than digits with a sign at one end, separators and text");
    }
    return new NumberTemplate(List.copyOf(parts), trimmed);
  }

  static boolean isPlace(String part) {
    return part.equals("9") || part.equals("0") || part.equals(".");
  }

  /** The 9s, the 0s and the point. */
  String places() {
    return parts.stream().filter(NumberTemplate::isPlace).collect(Collectors.joining());
  }

  boolean has(String field) {
    return parts.contains(field);
  }

  boolean signLeads() {
    return has("S")
        && parts.subList(0, parts.indexOf("S")).stream().noneMatch(NumberTemplate::isPlace);
  }
}
