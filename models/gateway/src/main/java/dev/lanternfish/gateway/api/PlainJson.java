package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.gateway.api.JsonFields.Field;
import dev.lanternfish.gateway.api.JsonFields.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds {@link JsonFields} in a short reply without a parser, which takes longer to set up and to
 * name each member than the reply is worth. It judges nothing: it gives up at whatever is malformed
 * or unusual, such as a repeated name, and Jackson then reads the whole document. Each method says
 * whether it got through its part.
 */
final class PlainJson {
  private static final int LONGEST_DOCUMENT = 32 << 10;
  private static final int DEEPEST = 16;
  private static final int LONGEST_NUMBER = 30;
  private static final int DIGITS_OF_ANY_INT = 9;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final char REPLACEMENT = 0xFFFD;

  private final byte[] bytes;
  private final Values values;
  private int at;

  // Of the latest string.
  private boolean hasEscapes;
  private boolean hasCodePoints;

  private PlainJson(byte[] bytes, Values values) {
    this.bytes = bytes;
    this.values = values;
  }

  /** If it says no, the values are of no use. */
  static boolean tryRead(byte[] document, Field root, Values into) {
    var json = new PlainJson(document, into);
    return document.length <= LONGEST_DOCUMENT
        && json.peek() == '{'
        && json.value(root, 0)
        && json.peek() == 0
        && json.at == document.length
        && isUtf8(document);
  }

  private static boolean isUtf8(byte[] document) {
    int all = 0;
    for (byte each : document) {
      all |= each;
    }
    return all >= 0 || new String(document, UTF_8).indexOf(REPLACEMENT) < 0;
  }

  /** The next byte that is not white space, or 0 at the end. */
  private int peek() {
    for (; at < bytes.length; at++) {
      byte next = bytes[at];
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next;
      }
    }
    return 0;
  }

  private boolean take(char wanted) {
    boolean found = peek() == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private boolean value(@Nullable Field field, int depth) {
    int first = peek();
    int start = at;
    if (depth > DEEPEST || (field != null && values.has(field))) {
      return false;
    }
    boolean sound =
        switch (first) {
          case '{' -> members(field, depth + 1);
          case '[' -> elements(field == null ? null : field.firstElement(), depth + 1);
          case '"' -> string();
          case 'n' -> word("null");
          case 't' -> word("true");
          case 'f' -> word("false");
          default -> number();
        };
    if (!sound || field == null) {
      return sound;
    }
    if (!field.isLeaf()) {
      values.set(field, first == '{' ? JsonFields.SOME_OBJECT : MissingNode.getInstance());
      return true;
    }
    JsonNode leaf = leaf(start);
    values.set(field, leaf);
    return !leaf.isMissingNode();
  }

  private boolean members(@Nullable Field object, int depth) {
    at++;
    if (take('}')) {
      return true;
    }
    do {
      int start = peek() == '"' ? at + 1 : -1;
      if (start < 0 || !string() || hasEscapes) {
        return false;
      }
      Field member = object == null ? null : object.member(bytes, start, at - 1);
      if (!take(':') || !value(member, depth)) {
        return false;
      }
    } while (take(','));
    return take('}');
  }

  private boolean elements(@Nullable Field first, int depth) {
    at++;
    if (take(']')) {
      return true;
    }
    for (Field next = first; value(next, depth); next = null) {
      if (!take(',')) {
        return take(']');
      }
    }
    return false;
  }

  private boolean string() {
    hasEscapes = false;
    hasCodePoints = false;
    for (at++; (at = JsonStrings.nextSpecial(bytes, at)) < bytes.length; ) {
      byte special = bytes[at++];
      if (special == '"') {
        return true;
      }
      if (special != '\\' || at == bytes.length || !escape()) {
        return false;
      }
    }
    return false;
  }

  private boolean escape() {
    hasEscapes = true;
    byte kind = bytes[at++];
    if (kind != 'u') {
      return ESCAPES.indexOf(kind) >= 0;
    }
    hasCodePoints = true;
    for (int end = at + 4; at < end; at++) {
      if (at == bytes.length || Character.digit(bytes[at], 16) < 0) {
        return false;
      }
    }
    return true;
  }

  private boolean word(String wanted) {
    for (int i = 0; i < wanted.length(); i++) {
      if (!takeHere(wanted.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean number() {
    int start = at;
    takeHere('-');
    boolean sound = takeHere('0') || digits();
    if (takeHere('.')) {
      sound &= digits();
    }
    if (takeHere('e') || takeHere('E')) {
      boolean _ = takeHere('+') || takeHere('-');
      sound &= digits();
    }
    return sound && at - start <= LONGEST_NUMBER;
  }

  @CanIgnoreReturnValue
  private boolean takeHere(char wanted) {
    boolean found = at < bytes.length && bytes[at] == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private boolean digits() {
    int start = at;
    while (at < bytes.length && isDigit(bytes[at])) {
      at++;
    }
    return at > start;
  }

  private static boolean isDigit(byte each) {
    return each >= '0' && each <= '9';
  }

  /** The value that has just been passed. A missing node if Jackson refuses it. */
  private JsonNode leaf(int start) {
    if (bytes[start] == '"' && !hasCodePoints) {
      return TextNode.valueOf(text(start + 1, at - 1));
    }
    if (bytes[start] == 'n') {
      return NullNode.getInstance();
    }
    int count = 0;
    int next = start;
    for (; next < at && next - start < DIGITS_OF_ANY_INT && isDigit(bytes[next]); next++) {
      count = 10 * count + bytes[next] - '0';
    }
    return next == at ? IntNode.valueOf(count) : Bodies.parse(Arrays.copyOfRange(bytes, start, at));
  }

  private String text(int from, int to) {
    if (!hasEscapes) {
      return new String(bytes, from, to - from, UTF_8);
    }
    byte[] plain = new byte[to - from];
    int length = 0;
    for (int i = from; i < to; i++) {
      plain[length++] =
          bytes[i] == '\\' ? (byte) ESCAPED.charAt(ESCAPES.indexOf(bytes[++i])) : bytes[i];
    }
    return new String(plain, 0, length, UTF_8);
  }
}
