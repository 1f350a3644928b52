package dev.lanternfish.sql.parse;

import com.google.common.base.Utf8;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The backslash escapes of an {@code E'...'} string. */
final class Escapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
              + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private Escapes() {}

  /** Octal and hexadecimal escapes stand for bytes, so the result is assembled as UTF-8. */
  static String decode(String text) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(text);
    int copied = 0;
    for (; escape.find(); copied = escape.end()) {
      out.writeBytes(text.substring(copied, escape.start()).getBytes(StandardCharsets.UTF_8));
      if (escape.group("octal") != null) {
        out.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        out.write(HexFormat.fromHexDigits(escape.group("hex")));
      } else {
        out.writeBytes(character(escape).getBytes(StandardCharsets.UTF_8));
      }
    }
    out.writeBytes(text.substring(copied).getBytes(StandardCharsets.UTF_8));
    String decoded = out.toString(StandardCharsets.UTF_8);
    if (!Utf8.isWellFormed(out.toByteArray()) || decoded.indexOf('\0') >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    return decoded;
  }

  private static String character(Matcher escape) {
    if (escape.group("high") != null) {
      return Character.toString(HexFormat.fromHexDigits(escape.group("high")))
          + Character.toString(HexFormat.fromHexDigits(escape.group("low")));
    }
    if (escape.group("unicode") != null) {
      int codePoint = HexFormat.fromHexDigits(escape.group("unicode").substring(1));
      if (!Character.isValidCodePoint(codePoint)
          || Character.getType(codePoint) == Character.SURROGATE) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
      }
      return Character.toString(codePoint);
    }
    return switch (escape.group("other")) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" ->
          throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
      default -> escape.group("other");
    };
  }
}
