package dev.lanternfish.expr.regex;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The fixed texts in the matches of a pattern's part. A set with the empty text says nothing.
 *
 * @param starts each match starts with one of them
 * @param whole whether each match is one of the starts, and no more
 * @param required each match holds one of them
 */
record Literals(Set<String> starts, boolean whole, Set<String> required) {
  /** Each costs a pass over the text. */
  private static final int MOST = 8;

  /** A longer text is hardly rarer. */
  private static final int LONG_ENOUGH = 32;

  private static final Set<String> ANYTHING = Set.of("");
  static final Literals UNKNOWN = new Literals(ANYTHING, false, ANYTHING);

  /** Those of a part that takes no character, such as a word's edge. */
  static final Literals EMPTY = of(ANYTHING);

  static Literals of(Set<String> matches) {
    return new Literals(matches, true, matches);
  }

  static Literals sequence(List<Literals> parts) {
    Set<String> starts = null;
    Set<String> required = ANYTHING;
    Set<String> run = ANYTHING;
    for (Literals part : parts) {
      boolean fits = run.size() * part.starts.size() <= MOST && shortest(run) < LONG_ENOUGH;
      Set<String> longer = fits ? joined(run, part.starts) : run;
      required = rarest(required, longer, part.required);
      if (fits && part.whole) {
        run = longer;
      } else {
        starts = starts == null ? longer : starts;
        run = part.whole ? part.starts : ANYTHING;
      }
    }
    return new Literals(starts == null ? run : starts, starts == null, required);
  }

  static Literals choice(List<Literals> parts) {
    Set<String> starts = union(parts, Literals::starts);
    Set<String> required = union(parts, Literals::required);
    boolean few = starts.size() <= MOST;
    return new Literals(
        few ? starts : ANYTHING,
        few && parts.stream().allMatch(Literals::whole),
        required.size() <= MOST ? required : ANYTHING);
  }

  /** Those of one or more copies. */
  Literals repeated() {
    return new Literals(starts, false, required);
  }

  private static Set<String> joined(Set<String> firsts, Set<String> seconds) {
    return Sets.cartesianProduct(firsts, seconds).stream()
        .map(pair -> String.join("", pair))
        .collect(ImmutableSet.toImmutableSet());
  }

  private static Set<String> union(List<Literals> parts, Function<Literals, Set<String>> texts) {
    return parts.stream().map(texts).flatMap(Set::stream).collect(ImmutableSet.toImmutableSet());
  }

  private static Set<String> rarest(Set<String> first, Set<String> second, Set<String> third) {
    return Stream.of(first, second, third)
        .max(Comparator.comparingInt(Literals::shortest).thenComparingInt(texts -> -texts.size()))
        .orElseThrow();
  }

  private static int shortest(Set<String> texts) {
    return texts.stream().mapToInt(String::length).min().orElseThrow();
  }
}
