package dev.lanternfish.expr.template;

import com.google.common.base.Ascii;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Texts;
import java.math.BigDecimal;

/** to_number. Each place of the template takes one character, whether or not that is a digit. */
public final class NumberReader {
  private final String text;
  private final NumberTemplate template;
  private final StringBuilder digits = new StringBuilder();
  private final int fractionPlaces;
  private int position;
  private String sign = "";

  private NumberReader(String text, NumberTemplate template) {
    this.text = text;
    this.template = template;
    this.fractionPlaces =
        template.has(".") ? template.places().length() - template.places().indexOf('.') - 1 : 0;
  }

  public static BigDecimal read(String text, NumberTemplate template) {

    NumberReader reader = new NumberReader(text, template);
    template.parts().forEach(reader::read);
    BigDecimal value = Decimals.parse(reader.sign + reader.digits);
    int wholePlaces = template.places().replace(".", "").length() - reader.fractionPlaces;
    return Decimals.fit(value, SqlType.numeric(wholePlaces + value.scale(), value.scale()));
  }

  private void read(String part) {
    switch (part) {
      case "9", "0", "." -> readPlace(part);
      case "," -> accept(template.trimmed() ? "" : ",");
      case "S", "PR" -> {}
      case "L" -> skipUnlessData();
      case "MI", "SG" -> {
        if (!acceptSign(part.equals("MI") ? "-" : "+-")) {
          skipUnlessData();
        }
      }
      case "TH", "th" -> throw SqlException.unsupported("to_number with TH");
      default -> {
        for (int i = Texts.length(part) - 1; i > 0 && position < text.length(); i--) {
          position = text.offsetByCodePoints(position, 1);
        }
      }
    }
  }

  private void readPlace(String part) {
    accept(" ");
    boolean anyDigit = digits.length() > (digits.indexOf(".") < 0 ? 0 : 1);
    if (sign.isEmpty() && !anyDigit && !part.equals(".")) {
      acceptSign(template.has("PR") ? "+-<" : "+-");
    }
    if (position >= text.length()) {
      return;
    }
    char next = text.charAt(position);
    if (next > Ascii.MAX) {
      throw SqlException.unsupported("to_number with a character outside ASCII in a digit's place");
    }
    int point = digits.indexOf(".");
    boolean fits =
        next >= '0' && next <= '9'
            ? point < 0 || digits.length() - point <= fractionPlaces
            : next == '.' && point < 0 && template.has(".");
    if (!fits) {
      if (!(sign.isEmpty()
          && anyDigit
          && (template.has("MI") || template.has("SG"))
          && acceptSign("+-"))) {
        position++;
      }
      return;
    }
    digits.append(next);
    position++;
    if (sign.isEmpty() && template.has("S") && (anyDigit || next != '.')) {
      acceptSign("+-");
    }
  }

  private boolean acceptSign(String signs) {
    boolean found = position < text.length() && signs.indexOf(text.charAt(position)) >= 0;
    if (found) {
      sign = text.charAt(position++) == '+' ? "+" : "-";
    }
    return found;
  }

  private void accept(String expected) {
    position += text.startsWith(expected, position) ? expected.length() : 0;
  }

  private void skipUnlessData() {
    if (position < text.length() && "0123456789.,+-".indexOf(text.charAt(position)) < 0) {
      position = text.offsetByCodePoints(position, 1);
    }
  }
}
