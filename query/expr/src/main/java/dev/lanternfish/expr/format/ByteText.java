package dev.lanternfish.expr.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Errors;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;

/** The hex and escape spellings of bytea. */
public final class ByteText {
  private ByteText() {}

  public static byte[] parseHex(String text) {
    try {
      return HexFormat.of().parseHex(CharMatcher.whitespace().removeFrom(text));
    } catch (IllegalArgumentException e) {
      throw Errors.invalidParameter("invalid hexadecimal data");
    }
  }

  public static byte[] parseEscaped(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int length = 0;
    for (int i = 0; i < bytes.length; i++) {
      byte next = bytes[i];
      if (next == '\\') {
        CancellationCheck.spend(1);
        String escape = new String(bytes, i + 1, Math.min(3, bytes.length - i - 1), UTF_8);
        if (escape.startsWith("\\")) {
          i++;
        } else if (escape.matches("[0-3][0-7][0-7]")) {
          next = (byte) Integer.parseInt(escape, 8);
          i += 3;
        } else {
          throw Errors.invalidText(SqlType.BYTEA);
        }
      }
      bytes[length++] = next;
    }
    return Arrays.copyOf(bytes, length);
  }

  public static String formatEscaped(byte[] bytes) {
    StringBuilder out = new StringBuilder();
    for (byte next : bytes) {
      CancellationCheck.spend(Integer.BYTES);
      out.append(
          next == '\\'
              ? "\\\\"
              : next > 0
                  ? Character.toString(next)
                  : String.format(Locale.ROOT, "\\%03o", next & 0xFF));
    }
    return out.toString();
  }
}
