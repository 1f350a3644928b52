package dev.lanternfish.expr.library;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.function.RowFunction;
import dev.lanternfish.expr.regex.MeteredText;
import dev.lanternfish.expr.regex.Regex;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.SliceUtf8;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matching, extracting, replacing and splitting with regular expressions, and SIMILAR TO. */
final class RegexFunctions {
  private static final Pattern REFERENCE = Pattern.compile("\\\\([1-9&\\\\])");

  private RegexFunctions() {}

  static void declare(Library library) {
    for (String operator : List.of("~", "!~", "~*", "!~*")) {
      BiPredicate<Object, Object> test =
          (text, pattern) ->
              Regex.of((String) pattern, operator.endsWith("*") ? "i" : "").isFoundIn((String) text)
                  != operator.startsWith("!");
      for (String type : List.of("text", "bpchar")) {
        library.addKernel(
            operator + "(" + type + ", text) bool",
            batch -> match(batch, operator.endsWith("*") ? "i" : "", operator.startsWith("!")));
        Quantifiers.declare(library, operator, type + ", text[]", _ -> test);
      }
    }
    add(library, "regexp_like(text, text, text?) bool", row -> once(row, 2).isFoundIn(row.utf8(0)));
    add(
        library,
        "substring(text, text) text",
        row ->
            Regex.of(row.text(1), "")
                .matches(row.utf8(0), 0)
                .findFirst()
                .map(match -> caught(row.utf8(0), match).getFirst())
                .orElse(null));
    add(
        library,
        "regexp_match(text, text, text?) text[]",
        row ->
            once(row, 2)
                .matches(row.utf8(0), 0)
                .findFirst()
                .map(match -> caught(row.utf8(0), match))
                .orElse(null));
    library.addSet(
        "regexp_matches(text, text, text?) text[]",
        row -> wanted(row, row.text(2, "")).map(match -> caught(row.utf8(0), match)));
    add(
        library,
        "regexp_replace(text, text, text, text?) text",
        row -> replace(row, wanted(row, row.text(3, ""))));
    add(
        library,
        "regexp_replace(text, text, text, int4, int4?, text?) text",
        RegexFunctions::replaceNth);
    add(library, "regexp_split_to_array(text, text, text?) text[]", row -> split(row).toList());
    library.addSet("regexp_split_to_table(text, text, text?) text", RegexFunctions::split);
    add(
        library,
        "regexp_count(text, text, int4?, text?) int4",
        row -> from(once(row, 3), row, 2).count());
    add(
        library,
        "regexp_substr(text, text, int4?, int4?, text?, int4?) text",
        row -> nth(row, 4).map(match -> part(row, match)).orElse(null));
    add(
        library,
        "regexp_instr(text, text, int4?, int4?, int4?, text?) int4",
        RegexFunctions::position);
    library.add(
        "similar_to_escape(text, text?) text",
        row -> fromSimilar(Like.withBackslash(row.text(0), row.text(1, "\\"))));
  }

  private static void add(Library library, String declaration, RowFunction function) {
    library.addKernel(declaration, Kernel.onUtf8(1, function));
  }

  private static Slice matched(Slice text, Regex.Match match) {
    return text.slice(match.start(), match.end() - match.start());
  }

  private static Vector match(Kernel.Batch batch, String flags, boolean negated) {
    Vector patterns = batch.argument(1);
    ByteRanges texts = batch.argument(0).bytes();
    long[] result = new long[batch.size()];
    Regex regex = null;
    for (int row = 0; row < result.length; row++) {
      if (regex == null || !(patterns instanceof ConstantVector)) {
        regex = Regex.of((String) requireNonNull(patterns.get(row)), flags);
      }
      result[row] = regex.isFoundIn(texts.slice(row)) != negated ? 1 : 0;
    }
    return batch.result(result);
  }

  private static Regex once(Row row, int flagsIndex) {
    String flags = row.text(flagsIndex, "");
    if (flags.contains("g")) {
      throw Errors.invalidParameter("this function does not support the \"global\" option");
    }
    return Regex.of(row.text(1), flags);
  }

  private static Stream<Regex.Match> wanted(Row row, String flags) {
    return Regex.of(row.text(1), flags)
        .matches(row.utf8(0), 0)
        .limit(flags.contains("g") ? Long.MAX_VALUE : 1);
  }

  private static Stream<Regex.Match> from(Regex regex, Row row, int startIndex) {
    long skipped = positive(row, startIndex) - 1;
    Slice text = row.utf8(0);
    return skipped > SliceUtf8.countCodePoints(text)
        ? Stream.empty()
        : regex.matches(text, StringFunctions.offset(text, 0, skipped));
  }

  private static Optional<Regex.Match> nth(Row row, int flagsIndex) {
    return from(once(row, flagsIndex), row, 2).skip(positive(row, 3) - 1).findFirst();
  }

  /** The group that regexp_substr asks for, where 0 is the whole match. */
  private static @Nullable String part(Row row, Regex.Match match) {
    int group = row.count() > 5 ? row.integer(5) : 0;
    if (group < 0) {
      throw Errors.invalidParameter("the number of a group must not be negative");
    }
    if (group == 0) {
      return matched(row.utf8(0), match).toStringUtf8();
    }
    List<@Nullable String> groups = caught(row.utf8(0), match);
    return group <= groups.size() ? groups.get(group - 1) : null;
  }

  private static int position(Row row) {
    int edge = row.count() > 4 ? row.integer(4) : 0;
    if (edge != 0 && edge != 1) {
      throw Errors.invalidParameter("the end option must be 0 or 1");
    }
    return nth(row, 5)
        .map(
            match ->
                SliceUtf8.countCodePoints(row.utf8(0), 0, edge == 0 ? match.start() : match.end())
                    + 1)
        .orElse(0);
  }

  private static long positive(Row row, int index) {
    long value = index < row.count() ? row.whole(index) : 1;
    if (value < 1) {
      throw Errors.invalidParameter("a position or count in a match must be at least 1");
    }
    return value;
  }

  /** The groups, or the whole match if there are none. */
  private static List<@Nullable String> caught(Slice text, Regex.Match match) {
    return match.groups().isEmpty()
        ? Collections.singletonList(matched(text, match).toStringUtf8())
        : match.groups();
  }

  /** Replaces one match after a start, or all of them if its number is 0. */
  private static Slice replaceNth(Row row) {
    Stream<Regex.Match> matches = from(Regex.of(row.text(1), row.text(5, "")), row, 3);
    return replace(
        row,
        row.count() > 4 && row.whole(4) == 0
            ? matches
            : matches.skip(positive(row, 4) - 1).limit(1));
  }

  private static Slice replace(Row row, Stream<Regex.Match> chosen) {
    Slice text = row.utf8(0);
    Iterator<Regex.Match> matches = chosen.iterator();
    if (!matches.hasNext()) {
      return text;
    }
    CancellationCheck.spend(text.length());
    SliceOutput out = new DynamicSliceOutput(text.length() + row.text(2).length());
    // Plain text and references alternate.
    List<String> replacement =
        row.text(2).indexOf('\\') < 0
            ? List.of(row.text(2))
            : List.of(REFERENCE.splitWithDelimiters(MeteredText.unlimited(row.text(2)), -1));
    int copied = 0;
    while (matches.hasNext()) {
      Regex.Match match = matches.next();
      append(out, text.slice(copied, match.start() - copied));
      for (int i = 0; i < replacement.size(); i++) {
        append(
            out,
            Values.encode(
                i % 2 == 0
                    ? replacement.get(i)
                    : referent(text, match, replacement.get(i).charAt(1))));
      }
      copied = match.end();
    }
    append(out, text.slice(copied, text.length() - copied));
    return out.slice();
  }

  private static void append(SliceOutput out, Slice piece) {
    int length = Texts.checkLength((long) out.size() + piece.length());
    CancellationCheck.spend(length > out.getRetainedSize() ? 3L * length : piece.length());
    out.writeBytes(piece);
  }

  private static String referent(Slice text, Regex.Match match, char name) {
    return switch (name) {
      case '\\' -> "\\";
      case '&' -> matched(text, match).toStringUtf8();
      default ->
          name - '1' < match.groups().size()
              ? Objects.requireNonNullElse(match.groups().get(name - '1'), "")
              : "";
    };
  }

  /** An empty match splits nothing at the ends of the text, or straight after another match. */
  private static Stream<String> split(Row row) {
    Slice text = row.utf8(0);
    Iterator<Regex.Match> matches = once(row, 2).matches(text, 0).iterator();
    return Streams.stream(
        new AbstractIterator<String>() {
          private int from;

          @Override
          protected @Nullable String computeNext() {
            int start = from;
            while (matches.hasNext()) {
              Regex.Match match = matches.next();
              if (match.start() < text.length() && match.end() > start) {
                from = match.end();
                return text.slice(start, match.start() - start).toStringUtf8();
              }
            }
            from = -1;
            return start < 0
                ? endOfData()
                : text.slice(start, text.length() - start).toStringUtf8();
          }
        });
  }

  private static String fromSimilar(String pattern) {
    StringBuilder out = new StringBuilder("^(?:");
    boolean inBracket = false;
    for (int i = 0; i < pattern.length(); i++) {
      CancellationCheck.spend(Long.BYTES);
      char c = pattern.charAt(i);
      if (c == '\\' && i + 1 < pattern.length()) {
        out.append(c).append(pattern.charAt(++i));
      } else if (inBracket && pattern.startsWith("[:", i) && pattern.indexOf(":]", i) > i) {
        int end = pattern.indexOf(":]", i) + 1;
        out.append(pattern, i, end + 1);
        i = end;
      } else if (inBracket || c == '[') {
        inBracket = c != ']';
        out.append(c);
      } else {
        out.append(
            switch (c) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '.', '^', '$' -> "\\" + c;
              case '\\' -> "";
              default -> c;
            });
      }
    }
    return out.append(")$").toString();
  }
}
