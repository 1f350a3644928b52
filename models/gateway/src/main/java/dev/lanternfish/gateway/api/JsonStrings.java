package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Escapes UTF-8 for a JSON string. Few bytes need that, so it looks at eight at a time. */
final class JsonStrings {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** For a string's own text. */
  static final JsonStrings ONCE = new JsonStrings(JsonStrings::quote);

  /** For a string in JSON that is itself the text of a string. */
  static final JsonStrings TWICE = new JsonStrings(text -> quote(quote(text)));

  private final byte[][] escapes;

  private JsonStrings(UnaryOperator<String> escape) {
    escapes =
        IntStream.rangeClosed(0, '\\')
            .mapToObj(each -> escape.apply(Character.toString(each)).getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  private static String quote(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }

  int escapedLength(byte[] text) {
    int length = text.length;
    for (int at = nextSpecial(text, 0); at < text.length; at = nextSpecial(text, at + 1)) {
      length += escapes[text[at]].length - 1;
    }
    return length;
  }

  byte[] escape(byte[] text) {
    ByteBuffer out = ByteBuffer.allocate(escapedLength(text));
    escape(text, out.capacity(), out);
    return out.array();
  }

  /** Every escape adds to the length, so {@code escapedLength} tells when the last is done. */
  void escape(byte[] text, int escapedLength, ByteBuffer out) {
    int end = out.position() + escapedLength;
    int from = 0;
    while (end - out.position() > text.length - from) {
      int at = nextSpecial(text, from);
      out.put(text, from, at - from).put(escapes[text[at]]);
      from = at + 1;
    }
    out.put(text, from, text.length - from);
  }

  /** The position of the next quote, backslash or control character, or else the length. */
  static int nextSpecial(byte[] text, int from) {
    int at = from;
    for (; at <= text.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(text, at);
      // Each subtraction sets the top bit of an ASCII byte that is less than what it subtracts.
      long below =
          (word - ' ' * EACH_BYTE)
              | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
              | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE);
      long found = below & ~word & (EACH_BYTE << 7);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
      }
    }
    while (at < text.length && !isSpecial(text[at])) {
      at++;
    }
    return at;
  }

  private static boolean isSpecial(byte each) {
    return each == '"' || each == '\\' || (each >= 0 && each < ' ');
  }
}
