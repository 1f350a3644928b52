package dev.lanternfish.expr.regex;

import com.google.common.base.Suppliers;
import io.airlift.slice.Slice;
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

  /** From an offset, the next match. */
  IntFunction<Optional<Regex.Match>> search(Slice bytes) {
    Matcher matcher = pattern.matcher(bytes);
    return from -> {
      if (!matcher.find(from)) {
        return Optional.empty();
      }
      int start = matcher.start();
      return Optional.of(
          new Regex.Match(start, matcher.end(), Suppliers.memoize(() -> groups(bytes, start))));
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
}
