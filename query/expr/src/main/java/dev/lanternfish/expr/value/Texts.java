package dev.lanternfish.expr.value;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import io.airlift.slice.Slice;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Strings measured in code points, as PostgreSQL measures them. */
public final class Texts {
  /** The most characters that a function will build into one value. */
  public static final int MAX_LENGTH = 1 << 26;

  public static final int MAX_NAME_BYTES = 63;

  private static final int SHORT = 16;

  private Texts() {}

  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /**
   * The code points from {@code start} up to {@code end}, counted from 0, as far as the text has
   * them.
   */
  public static String range(String text, long start, long end) {
    int length = length(text);
    int from = Math.clamp(start, 0, length);
    int first = text.offsetByCodePoints(0, from);
    return text.substring(
        first, text.offsetByCodePoints(first, Math.clamp(end, from, length) - from));
  }

  public static String trimTrailingSpaces(String text) {
    return CharMatcher.is(' ').trimTrailingFrom(text);
  }

  /** Applies a string type's length. Only an explicit cast may cut more than spaces. */
  public static String fit(String text, SqlType type, boolean explicit) {
    String fitted = text;
    if (type.precision() != SqlType.UNBOUNDED && text.length() > type.precision()) {
      fitted = range(text, 0, type.precision());
      if (!explicit && trimTrailingSpaces(text).length() > fitted.length()) {
        throw new SqlException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
      }
    }
    return switch (type.kind()) {
      case CHAR -> fitted + " ".repeat(Math.max(0, type.precision() - length(fitted)));
      case NAME -> cutName(fitted);
      default -> fitted;
    };
  }

  /** As much of a name as PostgreSQL keeps. */
  public static String cutName(String name) {
    String kept = range(name, 0, MAX_NAME_BYTES);
    while (kept.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      kept = range(kept, 0, length(kept) - 1);
    }
    return kept;
  }

  /** Refuses a text that is too long, before it is built. */
  public static int checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length too large: the limit is " + MAX_LENGTH + " characters");
    }
    return (int) length;
  }

  /** Adds a piece to a text that is being built. */
  public static StringBuilder append(StringBuilder out, CharSequence piece) {
    int length = checkLength((long) out.length() + piece.length());
    CancellationCheck.spend(length > out.capacity() ? 3L * length : piece.length());
    return out.append(piece);
  }

  public static String join(Stream<? extends CharSequence> pieces, String separator) {
    return join(pieces, separator, "", "");
  }

  public static String join(
      Stream<? extends CharSequence> pieces, String separator, String prefix, String suffix) {
    StringBuilder out = new StringBuilder(prefix);
    boolean[] started = {false};
    pieces.forEachOrdered(
        piece -> {
          append(append(out, started[0] ? separator : ""), piece);
          started[0] = true;
        });
    return out.append(suffix).toString();
  }

  /** As {@link String#indexOf}, which can take the product of the lengths and cannot be stopped. */
  public static int indexOf(String text, String sought, int from) {
    if (sought.length() <= SHORT) {
      return text.indexOf(sought, from);
    }
    String start = sought.substring(0, SHORT);
    int found = text.indexOf(start, from);
    while (found >= 0 && !text.startsWith(sought, found)) {
      CancellationCheck.spend(1);
      found = text.indexOf(start, found + 1);
    }
    return found;
  }

  /** The fields between the delimiters, made as they are asked for. */
  public static Stream<String> split(String text, String delimiter) {
    if (delimiter.isEmpty()) {
      return Stream.of(text);
    }
    return Streams.stream(
        new AbstractIterator<String>() {
          private int start;

          @Override
          protected @Nullable String computeNext() {
            if (start > text.length()) {
              return endOfData();
            }
            CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
            int found = indexOf(text, delimiter, start);
            String field = text.substring(start, found < 0 ? text.length() : found);
            start += field.length() + delimiter.length();
            return field;
          }
        });
  }

  /** The code points, with a checkpoint at each. */
  public static IntStream codePoints(String text) {
    return text.codePoints()
        .map(
            c -> {
              CancellationCheck.spend(Integer.BYTES);
              return c;
            });
  }

  /** Refuses bytes that are not UTF-8 or that hold a zero. */
  public static Slice checkUtf8(Slice bytes) {
    if (!Utf8.isWellFormed(bytes.byteArray(), bytes.byteArrayOffset(), bytes.length())
        || bytes.indexOfByte(0) >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    return bytes;
  }

  /** By code point, which is the order of the UTF-8 bytes. */
  public static int compare(String a, String b) {
    int common = Math.min(a.length(), b.length());
    for (int i = 0; i < common; i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return Integer.compare(a.codePointAt(i), b.codePointAt(i));
      }
    }
    return a.length() - b.length();
  }

  /** As the C library has it, so with the vowel signs that are no letters to Unicode. */
  public static boolean isAlphanumeric(int c) {
    return Character.isAlphabetic(c) || Character.isDigit(c);
  }
}
