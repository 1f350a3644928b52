package dev.lanternfish.expr.template;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Texts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A template such as {@code FM999,990.00}: text, then one run of digits with a sign at either end,
 * then text.
 */
public final class NumberTemplate {
  private static final String TEXT = "((?:\"[^\"]*\"|[ $%#:/()+*=_-])*)";
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(FM)?" + TEXT + "(S)?([09,G]*)(?:([.D])([09]*))?(S|MI|TH)?" + TEXT,
          Pattern.CASE_INSENSITIVE);

  private final boolean trimmed;
  private final String prefix;
  private final boolean signFirst;
  private final String whole;
  private final boolean hasPoint;
  private final String fraction;
  private final String marker;
  private final String suffix;

  public NumberTemplate(String template) {
    Matcher parts = SYNTAX.matcher(template);
    if (template.length() > 200
        || !parts.matches()
        || CharMatcher.anyOf("09").matchesNoneOf(template)) {
      throw SqlException.unsupported(
          "a number template with fields other than FM, 9, 0, S, MI, TH and separators");
    }
    trimmed = parts.group(1) != null;
    prefix = parts.group(2).replace("\"", "");
    signFirst = parts.group(3) != null;
    whole = parts.group(4).replaceAll("[Gg]", ",");
    hasPoint = parts.group(5) != null;
    fraction = Objects.requireNonNullElse(parts.group(6), "");
    marker = Objects.requireNonNullElse(parts.group(7), "");
    suffix = parts.group(8).replace("\"", "");
  }

  public String write(BigDecimal value) {
    BigDecimal rounded = value.abs().setScale(fraction.length(), RoundingMode.HALF_UP);
    boolean negative = value.signum() < 0 && rounded.signum() != 0;
    String digits = rounded.toBigInteger().toString();
    boolean overflows = digits.length() > whole.replace(",", "").length() && !digits.equals("0");
    String before =
        overflows
            ? whole.replaceAll("[09]", "#")
            : writeWhole(
                digits.equals("0")
                        && hasPoint
                        && (!trimmed || rounded.signum() != 0 || fraction.contains("0"))
                    ? ""
                    : digits);
    String after = overflows ? "#".repeat(fraction.length()) : writeFraction(rounded);
    String sign =
        marker.equalsIgnoreCase("S") || marker.equalsIgnoreCase("MI")
            ? ""
            : negative ? "-" : signFirst ? "+" : trimmed ? "" : " ";
    String padding = trimmed ? "" : " ".repeat(whole.length() - before.length());
    return prefix
        + padding
        + sign
        + before
        + (hasPoint ? "." : "")
        + after
        + writeMarker(rounded, negative)
        + suffix;
  }

  /** Reads the digits, sign and point of a text, as far as the template has places for them. */
  public BigDecimal read(String text) {
    List<String> sides =
        Splitter.on('.').limit(2).splitToList(CharMatcher.anyOf("0123456789.").retainFrom(text));
    if (sides.getFirst().length() > whole.replace(",", "").length()
        || (sides.size() > 1 && !hasPoint)) {
      throw SqlException.unsupported("to_number with more digits than its template has places");
    }
    return Decimals.parse(
        (text.contains("-") ? "-" : "")
            + sides.getFirst()
            + (sides.size() > 1 ? "." + Texts.range(sides.getLast(), 0, fraction.length()) : ""));
  }

  /**
   * Fills the places from the right, and stops at the first digit unless a 0 further left asks for
   * zeros.
   */
  private String writeWhole(String digits) {
    StringBuilder out = new StringBuilder();
    int firstZero = whole.contains("0") ? whole.indexOf('0') : whole.length();
    int left = digits.length();
    for (int place = whole.length() - 1; place >= 0 && (left > 0 || place >= firstZero); place--) {
      out.append(whole.charAt(place) == ',' ? ',' : left > 0 ? digits.charAt(--left) : '0');
    }
    return out.reverse().toString();
  }

  private String writeFraction(BigDecimal rounded) {
    String plain = rounded.toPlainString();
    String digits = plain.substring(plain.length() - fraction.length());
    return trimmed
        ? digits.substring(
            0,
            Math.max(
                fraction.lastIndexOf('0') + 1,
                CharMatcher.is('0').trimTrailingFrom(digits).length()))
        : digits;
  }

  private String writeMarker(BigDecimal rounded, boolean negative) {
    return switch (marker.toUpperCase(Locale.ROOT)) {
      case "S" -> negative ? "-" : "+";
      case "MI" -> negative ? "-" : trimmed ? "" : " ";
      default ->
          negative || hasPoint
              ? ""
              : DateWriter.ordinal(rounded.remainder(BigDecimal.valueOf(100)).longValue(), marker);
    };
  }
}
