package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.value.ByteSearch;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** LIKE and ILIKE, matched on UTF-8 bytes without backtracking past a {@code %}. */
final class Like {
  private static final int ANY_CHARACTER = 256;

  /** Without regard to case, a place is compared byte by byte, and no cancel can stop that. */
  private static final int MOST_SOUGHT_BYTES = 32;

  /** The lower cases of characters beyond ASCII. They include those of İ and the Kelvin sign. */
  private static final CharMatcher FOLDED_FROM_AFAR =
      CharMatcher.ascii().negate().or(CharMatcher.anyOf("ik")).precomputed();

  /**
   * What lies between the {@code %} signs. The first is anchored at the start, and the last at the
   * end.
   */
  private final List<Segment> segments = new ArrayList<>();

  private final boolean ignoreCase;

  /** Bytes and wildcards; {@code literal} has the same bytes if there is no wildcard. */
  private record Segment(int[] symbols, int characters, @Nullable Slice literal) {
    static Segment of(List<Integer> symbols) {
      int characters = (int) symbols.stream().filter(symbol -> (symbol & 0xC0) != 0x80).count();
      return new Segment(
          Ints.toArray(symbols),
          characters,
          symbols.contains(ANY_CHARACTER) ? null : Slices.wrappedBuffer(Bytes.toArray(symbols)));
    }

    /** Where a match that starts at the position ends, or -1. */
    int matchAt(Slice text, int start) {
      int position = start;
      for (int symbol : symbols) {
        if (position >= text.length()
            || (symbol != ANY_CHARACTER && symbol != text.getUnsignedByte(position))) {
          return -1;
        }
        position += symbol == ANY_CHARACTER ? SliceUtf8.lengthOfCodePointSafe(text, position) : 1;
      }
      return position;
    }

    /** Where the first match at or after the position ends, or -1. */
    int find(Slice text, int start) {
      if (literal != null) {
        int found = ByteSearch.indexOf(text, literal, start);
        return found < 0 ? -1 : found + literal.length();
      }
      for (int position = start;
          position < text.length();
          position += SliceUtf8.lengthOfCodePointSafe(text, position)) {
        CancellationCheck.spend(1);
        int end = matchAt(text, position);
        if (end >= 0) {
          return end;
        }
      }
      return -1;
    }

    boolean endsText(Slice text, int earliest) {
      int start = text.length();
      for (int left = characters; left > 0; left -= (text.getByte(start) & 0xC0) == 0x80 ? 0 : 1) {
        if (--start < earliest) {
          return false;
        }
      }
      return matchAt(text, start) == text.length();
    }
  }

  private Like(String pattern, boolean ignoreCase) {
    this.ignoreCase = ignoreCase;
    Slice bytes = fold(Slices.utf8Slice(pattern));
    List<Integer> symbols = new ArrayList<>();
    for (int i = 0; i < bytes.length(); i++) {
      CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
      int symbol = bytes.getUnsignedByte(i);
      if (symbol == '%') {
        segments.add(Segment.of(symbols));
        symbols.clear();
      } else if (symbol != '\\') {
        symbols.add(symbol == '_' ? ANY_CHARACTER : symbol);
      } else if (++i < bytes.length()) {
        symbols.add((int) bytes.getUnsignedByte(i));
      } else {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      }
    }
    segments.add(Segment.of(symbols));
  }

  static void declare(Library library) {
    for (String operator : List.of("~~", "!~~", "~~*", "!~~*")) {
      boolean negated = operator.startsWith("!");
      boolean ignoreCase = operator.endsWith("*");
      for (String type : List.of("text", "bpchar")) {
        library.addKernel(
            operator + "(" + type + ", text) bool", batch -> match(batch, negated, ignoreCase));
        Quantifiers.declare(
            library,
            operator,
            type + ", text[]",
            _ ->
                (text, pattern) ->
                    new Like((String) pattern, ignoreCase).matches(Values.encode(text)) != negated);
      }
    }
    library.add("like_escape(text, text) text", row -> withBackslash(row.text(0), row.text(1)));
  }

  /** Rewrites a pattern that has its own escape character, or none, to use a backslash. */
  static String withBackslash(String pattern, String escape) {
    if (Texts.length(escape) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    StringBuilder out = new StringBuilder();
    boolean escaped = false;
    for (int c : Texts.codePoints(pattern).toArray()) {
      boolean escapes = !escaped && escape.indexOf(c) == 0;
      out.append(escapes ? "\\" : c == '\\' && !escaped ? "\\\\" : Character.toString(c));
      escaped = escapes;
    }
    return out.toString();
  }

  private static Vector match(Kernel.Batch batch, boolean negated, boolean ignoreCase) {

    Vector patterns = batch.argument(1);
    ByteRanges bytes = batch.argument(0).bytes();
    long[] result = new long[batch.size()];
    Like constant =
        patterns instanceof ConstantVector && result.length > 0
            ? new Like((String) requireNonNull(patterns.get(0)), ignoreCase)
            : null;
    IntPredicate candidates =
        constant == null ? _ -> true : constant.candidates(bytes, result.length);
    for (int row = 0; row < result.length; row++) {
      Like like =
          constant != null
              ? constant
              : new Like((String) requireNonNull(patterns.get(row)), ignoreCase);
      result[row] = (candidates.test(row) && like.matches(bytes.slice(row))) != negated ? 1 : 0;
    }
    return batch.result(result);
  }

  /**
   * Tells of ascending rows whether they may match. Texts that lie end to end are searched as one
   * for the pattern's longest literal.
   */
  private IntPredicate candidates(ByteRanges texts, int rows) {
    Slice literal =
        segments.stream()
            .limit(segments.size() - 1L)
            .skip(1)
            .map(Segment::literal)
            .filter(Objects::nonNull)
            .flatMap(each -> ignoreCase ? asciiParts(each) : Stream.of(each))
            .max(Comparator.comparingInt(Slice::length))
            .orElse(Slices.EMPTY_SLICE);
    if (literal.length() == 0
        || !Arrays.equals(texts.starts(), 1, rows, texts.ends(), 0, rows - 1)) {
      return _ -> true;
    }
    Slice all = Slices.wrappedBuffer(texts.data(), 0, texts.ends()[rows - 1]);
    CancellationCheck.spend(all.length() - texts.starts()[0]);
    return new IntPredicate() {
      private int found = -1;

      @Override
      public boolean test(int row) {
        if (found < texts.starts()[row]) {
          int start = texts.starts()[row];
          int next =
              ignoreCase
                  ? ByteSearch.indexOfIgnoringCase(all, literal, start)
                  : ByteSearch.indexOf(all, literal, start);
          found = next < 0 ? Integer.MAX_VALUE : next;
        }
        return found < texts.ends()[row];
      }
    };
  }

  /** The parts of a folded literal that only ASCII matches. */
  private static Stream<Slice> asciiParts(Slice literal) {
    return Splitter.on(FOLDED_FROM_AFAR)
        .splitToStream(literal.toStringUtf8())
        .map(part -> Slices.utf8Slice(Ascii.truncate(part, MOST_SOUGHT_BYTES, "")));
  }

  private Slice fold(Slice text) {
    return ignoreCase ? SliceUtf8.toLowerCase(text) : text;
  }

  private boolean matches(Slice original) {
    CancellationCheck.spend(original.length());
    Slice text = fold(original);
    int position = segments.getFirst().matchAt(text, 0);
    if (segments.size() == 1) {
      return position == text.length();
    }
    for (int i = 1; i < segments.size() - 1 && position >= 0; i++) {
      position = segments.get(i).find(text, position);
    }
    return position >= 0 && segments.getLast().endsText(text, position);
  }
}
