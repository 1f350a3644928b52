package dev.lanternfish.expr.template;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.expr.value.Decimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;

/** to_char for numbers. */
public final class NumberWriter {
  private final NumberTemplate template;
  private final String places;
  private final int wholePlaces;
  private final BigDecimal rounded;
  private final boolean negative;

  private NumberWriter(Object value, Kind kind, NumberTemplate template) {
    this.template = template;
    this.places = template.places();
    this.wholePlaces = template.has(".") ? places.indexOf('.') : places.length();
    int scale = Math.max(0, places.length() - wholePlaces - 1);
    if (value instanceof Double real) {
      if (!Double.isFinite(real)) {
        throw Decimals.notFinite();
      }
      // A float shows only the digits that its type is sure of.
      BigDecimal exact = new BigDecimal(real).abs();
      int sure =
          (kind == Kind.REAL ? 6 : 15) - exact.setScale(0, RoundingMode.HALF_EVEN).precision();
      rounded = exact.setScale(Math.clamp(sure, 0, scale), RoundingMode.HALF_EVEN);
      negative = Math.copySign(1, real) < 0;
      if (rounded.scale() < scale && !NumberTemplate.isPlace(template.parts().getLast())) {
        throw SqlException.unsupported("text after more places than a float has digits for");
      }
    } else {
      BigDecimal exact =
          value instanceof Long whole ? BigDecimal.valueOf(whole) : (BigDecimal) value;
      rounded = exact.abs().setScale(scale, RoundingMode.HALF_UP);
      negative = exact.signum() < 0 && rounded.signum() != 0;
    }
  }

  public static String write(Object value, Kind kind, NumberTemplate template) {
    return new NumberWriter(value, kind, template).write();
  }

  private String write() {
    String shown = shown();
    String blank = template.trimmed() ? "" : " ";
    StringBuilder out = new StringBuilder();
    int first = CharMatcher.isNot(' ').indexIn(shown);
    int place = 0;
    for (String part : template.parts()) {
      if (NumberTemplate.isPlace(part)) {
        out.append(place == first ? signBefore(blank) : "");
        out.append(place >= shown.length() ? "" : place < first ? blank : shown.charAt(place));
        out.append(++place == shown.length() ? signAfter(blank) : "");
      } else {
        out.append(
            switch (part) {
              case "," ->
                  place > first && place <= shown.length() && shown.charAt(place - 1) != '.'
                      ? ","
                      : blank;
              case "L" -> " ";
              case "MI" -> negative ? "-" : blank;
              case "SG" -> negative ? "-" : "+";
              case "S", "PR" -> "";
              case "TH", "th" ->
                  negative || template.has(".") || shown.contains("#")
                      ? ""
                      : DateWriter.ordinal(
                          rounded.remainder(BigDecimal.valueOf(100)).longValue(), part);
              default -> part.substring(1);
            });
      }
    }
    return out.toString();
  }

  /** A character for each place, with blanks in front. The last places may be left out. */
  private String shown() {
    String digits = rounded.toPlainString();
    int whole = digits.length() - (rounded.scale() == 0 ? 0 : rounded.scale() + 1);
    if (whole > wholePlaces) {
      return "#".repeat(wholePlaces) + (template.has(".") ? "." + "#".repeat(rounded.scale()) : "");
    }
    char[] cells = (" ".repeat(wholePlaces - whole) + digits).toCharArray();
    int firstZero = places.substring(0, wholePlaces).indexOf('0');
    if (firstZero >= 0 && firstZero < wholePlaces - whole) {
      Arrays.fill(cells, firstZero, wholePlaces - whole, '0');
    }
    int end = cells.length;
    while (template.trimmed()
        && end > Math.max(wholePlaces, places.lastIndexOf('0') + 1)
        && cells[end - 1] == '0') {
      end--;
    }
    if (firstZero < 0 && digits.startsWith("0.") && end > wholePlaces + 1) {
      cells[wholePlaces - 1] = ' ';
    }
    return new String(cells, 0, end);
  }

  private String signBefore(String blank) {
    if (template.has("S")) {
      return !template.signLeads() ? "" : negative ? "-" : "+";
    }
    return template.has("MI") || template.has("SG")
        ? ""
        : !negative ? blank : template.has("PR") ? "<" : "-";
  }

  private String signAfter(String blank) {
    if (template.has("S")) {
      return template.signLeads() ? "" : negative ? "-" : "+";
    }
    return !template.has("PR") ? "" : negative ? ">" : blank;
  }
}
