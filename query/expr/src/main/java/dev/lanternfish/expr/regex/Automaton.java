package dev.lanternfish.expr.regex;

import com.google.common.base.Suppliers;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.trino.re2j.Matcher;
import io.trino.re2j.Pattern;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A pattern as a deterministic automaton on UTF-8, which takes one step a byte. It finds the first
 * match rather than the longest, and cannot be stopped, so it gets only texts of ordinary size.
 */
final class Automaton {
  /** Each takes about a kilobyte. A search that needs more goes on without them. */
  private static final io.trino.re2j.Options STATES =
      io.trino.re2j.Options.builder().setMaximumNumberOfDFAStates(1000).build();

  private final Pattern pattern;

  Automaton(String written) {
    pattern = Pattern.compile(written, Pattern.DOTALL, STATES);
  }

  boolean isFoundIn(Slice text) {
    return pattern.find(text);
  }

  /** From an offset in the string, the next match. The offsets must not go back. */
  IntFunction<Optional<Regex.Match>> search(String text, Slice bytes) {
    Matcher matcher = pattern.matcher(bytes);
    Place place = new Place(text, bytes);
    return from -> {
      if (!matcher.find(place.bytesBefore(from))) {
        return Optional.empty();
      }
      int start = matcher.start();
      return Optional.of(
          new Regex.Match(
              place.charsBefore(start),
              place.charsBefore(matcher.end()),
              Suppliers.memoize(() -> groups(bytes, start))));
    };
  }

  private List<@Nullable String> groups(Slice bytes, int start) {
    Matcher matcher = pattern.matcher(bytes);
    return matcher.groupCount() == 0 || !matcher.find(start)
        ? List.of()
        : IntStream.rangeClosed(1, matcher.groupCount())
            .mapToObj(matcher::group)
            .map(group -> group == null ? null : group.toStringUtf8())
            .toList();
  }

  /** One place in a text, counted both ways. */
  private static final class Place {
    private final String text;
    private final boolean ascii;
    private int chars;
    private int bytes;

    Place(String text, Slice encoded) {
      this.text = text;
      this.ascii = text.length() == encoded.length();
    }

    int bytesBefore(int offset) {
      while (!ascii && chars < offset) {
        advance();
      }
      return ascii ? offset : bytes;
    }

    int charsBefore(int offset) {
      while (!ascii && bytes < offset) {
        advance();
      }
      return ascii ? offset : chars;
    }

    private void advance() {
      int c = text.codePointAt(chars);
      chars += Character.charCount(c);
      bytes += SliceUtf8.lengthOfCodePoint(c);
    }
  }
}
