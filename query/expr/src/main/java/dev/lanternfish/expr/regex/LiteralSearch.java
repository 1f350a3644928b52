package dev.lanternfish.expr.regex;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.value.ByteSearch;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Looks for some of a pattern's {@link Literals}, which is far quicker than any engine. */
record LiteralSearch(List<Slice> literals, boolean ignoresCase) {
  /** Empty if they say nothing. */
  static Optional<LiteralSearch> of(Set<String> literals, boolean ignoresCase) {
    return literals.contains("")
        ? Optional.empty()
        : Optional.of(
            new LiteralSearch(literals.stream().map(Slices::utf8Slice).toList(), ignoresCase));
  }

  boolean findsAny(Slice text) {
    for (Slice literal : literals) {
      CancellationCheck.spend(text.length());
      if (indexOf(text, literal, 0) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a test holds at any offset where a literal starts.
   *
   * @param tests gives one for each literal, which gets its offsets in rising order
   */
  boolean anyPlace(Slice text, Supplier<IntPredicate> tests) {
    for (Slice literal : literals) {
      CancellationCheck.spend(text.length());
      IntPredicate test = tests.get();
      for (int at = indexOf(text, literal, 0); at >= 0; at = indexOf(text, literal, at + 1)) {
        if (test.test(at)) {
          return true;
        }
      }
    }
    return false;
  }

  private int indexOf(Slice text, Slice literal, int start) {
    return ignoresCase
        ? ByteSearch.indexOfIgnoringCase(text, literal, start)
        : ByteSearch.indexOf(text, literal, start);
  }
}
