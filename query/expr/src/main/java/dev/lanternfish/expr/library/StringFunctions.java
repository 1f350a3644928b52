package dev.lanternfish.expr.library;

import com.google.common.base.Ascii;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** Functions on text, which count in code points. */
final class StringFunctions {
  private static final int NORMALIZED_AT_ONCE = 8192;
  private static final char FIRST_MARK = 0x300;

  private StringFunctions() {}

  static void declare(Library library) {
    declareOnBytes(library);
    for (String operands : List.of("text, text", "text, scalar", "scalar, text")) {
      library.add("||(" + operands + ") text", row -> concat(asText(row, 0), asText(row, 1)));
    }
    library.add("concat(any...) text", row -> join(row, 0, "")).seesNulls();
    library
        .add(
            "concat_ws(text, any...) text",
            row -> row.nullable(0) == null ? null : join(row, 1, row.text(0)))
        .seesNulls();
    library.add("initcap(text) text", row -> capitalize(row.text(0)));
    library.add(
        "left(text, int4) text",
        row ->
            Texts.range(
                row.text(0),
                0,
                row.whole(1) < 0 ? Texts.length(row.text(0)) + row.whole(1) : row.whole(1)));
    library.add(
        "right(text, int4) text",
        row ->
            Texts.range(
                row.text(0),
                row.whole(1) < 0 ? -row.whole(1) : Texts.length(row.text(0)) - row.whole(1),
                Long.MAX_VALUE));
    library.add("strpos(text, text) int4", row -> position(row.text(0), row.text(1)));
    library.alias("position", "strpos");
    library.add("starts_with(text, text) bool", row -> row.text(0).startsWith(row.text(1)));
    library.alias("^@", "starts_with");
    library.add("btrim(text, text?) text", row -> trim(row, true, true));
    library.add("ltrim(text, text?) text", row -> trim(row, true, false));
    library.add("rtrim(text, text?) text", row -> trim(row, false, true));
    library.add(
        "lpad(text, int4, text?) text",
        row -> padding(row) + Texts.range(row.text(0), 0, row.whole(1)));
    library.add(
        "rpad(text, int4, text?) text",
        row -> Texts.range(row.text(0), 0, row.whole(1)) + padding(row));
    library.add("repeat(text, int4) text", row -> repeat(row.text(0), row.whole(1)));
    library.add(
        "replace(text, text, text) text", row -> replace(row.text(0), row.text(1), row.text(2)));
    library.add(
        "translate(text, text, text) text",
        row -> translate(row.text(0), row.text(1), row.text(2)));
    library.add(
        "split_part(text, text, int4) text",
        row -> splitPart(row.text(0), row.text(1), row.integer(2)));
    library.add("overlay(text, text, int4, int4?) text", StringFunctions::overlay);
    library.add("ascii(text) int4", row -> row.text(0).isEmpty() ? 0 : row.text(0).codePointAt(0));
    library.add(
        "one_byte(text) text",
        row ->
            row.text(0).matches("\\\\[0-3][0-7]{2}")
                ? oneByte(Integer.parseInt(row.text(0).substring(1), 8))
                : oneByte(row.text(0).isEmpty() ? 0 : row.text(0).charAt(0)));
    library.add("one_byte(int4) text", row -> oneByte(row.integer(0)));
    library.add("chr(int4) text", row -> character(row.integer(0)));
    library.add("normalize(text, text?) text", row -> normalize(row.text(0), form(row)));
    library.add(
        "is_normalized(text, text?) bool",
        row -> normalize(row.text(0), form(row)).equals(row.text(0)));
    library.add("to_hex(int4) text", row -> Integer.toHexString(row.integer(0)));
    library.add("to_hex(int8) text", row -> Long.toHexString(row.whole(0)));
  }

  /** The functions that scans use most, which never decode their text. */
  private static void declareOnBytes(Library library) {
    library.addKernel("char_length(text) int4", Loops.measure(SliceUtf8::countCodePoints));
    library.alias("character_length", "char_length");
    library.alias("length", "char_length");
    library.addKernel("octet_length(text) int4", Loops.measure(Slice::length));
    library.addKernel("octet_length(bpchar) int4", Loops.measure(Slice::length));
    library.addKernel(
        "unpadded(bpchar) text",
        batch -> Loops.mapBytes(batch, (text, _) -> SliceUtf8.rightTrim(text, new int[] {' '})));
    library.addKernel(
        "bit_length(text) int4", Loops.measure(text -> (long) text.length() * Byte.SIZE));
    library.addKernel(
        "lower(text) text",
        batch -> Loops.mapBytes(batch, (text, _) -> SliceUtf8.toLowerCase(text)));
    library.addKernel(
        "upper(text) text",
        batch -> Loops.mapBytes(batch, (text, _) -> SliceUtf8.toUpperCase(text)));
    library.addKernel(
        "reverse(text) text", batch -> Loops.mapBytes(batch, (text, _) -> SliceUtf8.reverse(text)));
    library.addKernel("substr(text, int4, int4?) text", StringFunctions::substring);
    library.alias("substring", "substr");
  }

  private static Vector substring(Kernel.Batch batch) {
    long[] starts = batch.argument(1).longs();
    long[] lengths = batch.arguments().size() > 2 ? batch.argument(2).longs() : null;
    return Loops.mapBytes(
        batch,
        (text, row) -> {
          long first = Math.max(0, starts[row] - 1);
          int from = offset(text, 0, first);
          int to =
              lengths == null
                  ? text.length()
                  : offset(text, from, starts[row] - 1 + checkLength(lengths[row]) - first);
          return text.slice(from, to - from);
        });
  }

  /** The byte that lies so many code points on, or the end of the text. */
  static int offset(Slice text, int from, long codePoints) {
    int found =
        codePoints <= 0
            ? from
            : SliceUtf8.offsetOfCodePoint(text, from, (int) Math.min(codePoints, text.length()));
    return found < 0 ? text.length() : found;
  }

  static long checkLength(long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return length;
  }

  private static String concat(String left, String right) {
    CancellationCheck.spend(Texts.checkLength((long) left.length() + right.length()));
    return left + right;
  }

  private static String asText(Row row, int index) {
    return CastKernels.toText(row.value(index), row.type(index), row.zone());
  }

  private static String join(Row row, int first, String separator) {
    return Texts.join(
        IntStream.range(first, row.count())
            .filter(i -> row.nullable(i) != null)
            .mapToObj(i -> TextFormat.format(row.type(i), row.value(i), row.zone())),
        separator);
  }

  private static Normalizer.Form form(Row row) {
    String name = row.text(1, "NFC").toUpperCase(Locale.ROOT);
    if (!name.matches("NFK?[CD]")) {
      throw Errors.invalidParameter("invalid normalization form");
    }
    return Normalizer.Form.valueOf(name);
  }

  /** In pieces that start where nothing combines, since a run of marks takes quadratic time. */
  private static String normalize(String text, Normalizer.Form form) {
    StringBuilder out = new StringBuilder();
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + NORMALIZED_AT_ONCE);
      while (end < text.length()
          && text.charAt(end) >= FIRST_MARK
          && !Character.isIdeographic(text.charAt(end))) {
        if (--end == start) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "cannot normalize a word of over " + NORMALIZED_AT_ONCE + " characters");
        }
      }
      Texts.append(out, Normalizer.normalize(text.substring(start, end), form));
    }
    return out.toString();
  }

  private static String capitalize(String text) {
    StringBuilder out = new StringBuilder(text.length());
    boolean inWord = false;
    for (var each = Texts.codePoints(text).iterator(); each.hasNext(); ) {
      int c = each.nextInt();
      out.appendCodePoint(inWord ? Character.toLowerCase(c) : Character.toUpperCase(c));
      inWord = Texts.isAlphanumeric(c);
    }
    return out.toString();
  }

  private static int position(String text, String sought) {
    int index = Texts.indexOf(text, sought, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
  }

  private static String trim(Row row, boolean leading, boolean trailing) {
    BitSet trimmed = new BitSet();
    Texts.codePoints(row.text(1, " ")).forEach(trimmed::set);
    String text = row.text(0);
    int start = 0;
    int end = text.length();
    while (leading && start < end && trimmed.get(text.codePointAt(start))) {
      start += Character.charCount(text.codePointAt(start));
    }
    while (trailing && start < end && trimmed.get(text.codePointBefore(end))) {
      end -= Character.charCount(text.codePointBefore(end));
    }
    return text.substring(start, end);
  }

  private static String padding(Row row) {
    String fill = row.text(2, " ");
    long missing = row.whole(1) - Texts.length(row.text(0));
    return fill.isEmpty()
        ? ""
        : Texts.range(repeat(fill, Math.ceilDiv(missing, Texts.length(fill))), 0, missing);
  }

  private static String repeat(String text, long times) {
    CancellationCheck.spend(Texts.checkLength(text.length() * Math.max(0, times)));
    return text.repeat((int) Math.max(0, times));
  }

  private static String replace(String text, String sought, String replacement) {
    boolean small =
        (long) text.length() * Math.max(sought.length(), replacement.length()) < 1 << 20;
    return small && !sought.isEmpty()
        ? text.replace(sought, replacement)
        : Texts.join(Texts.split(text, sought), replacement);
  }

  private static String translate(String text, String from, String to) {
    Int2IntMap targets = new Int2IntOpenHashMap();
    PrimitiveIterator.OfInt rest = to.codePoints().iterator();
    Texts.codePoints(from)
        .forEach(c -> targets.putIfAbsent(c, rest.hasNext() ? rest.nextInt() : -1));
    StringBuilder out = new StringBuilder(text.length());
    Texts.codePoints(text)
        .map(c -> targets.getOrDefault(c, c))
        .filter(c -> c >= 0)
        .forEach(out::appendCodePoint);
    return out.toString();
  }

  private static String splitPart(String text, String delimiter, int place) {
    if (place == 0) {
      throw Errors.invalidParameter("field position must not be zero");
    }
    long index = place > 0 ? place - 1 : Texts.split(text, delimiter).count() + place;
    return index < 0 ? "" : Texts.split(text, delimiter).skip(index).findFirst().orElse("");
  }

  private static String overlay(Row row) {
    long start = checkLength(row.whole(2) - 1);
    long replaced = row.count() > 3 ? row.whole(3) : Texts.length(row.text(1));
    return Texts.range(row.text(0), 0, start)
        + row.text(1)
        + Texts.range(row.text(0), start + replaced, Long.MAX_VALUE);
  }

  private static String character(int code) {
    if (code < 0) {
      throw Errors.invalidParameter("character number must be positive");
    }
    if (code == 0
        || !Character.isValidCodePoint(code)
        || Character.getType(code) == Character.SURROGATE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character is not valid in text");
    }
    return Character.toString(code);
  }

  /** A value of the type "char". */
  private static String oneByte(int code) {
    if (code < 0 || code > Ascii.MAX) {
      throw SqlException.unsupported("a \"char\" beyond ASCII");
    }
    return code == 0 ? "" : Character.toString(code);
  }
}
