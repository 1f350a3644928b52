package dev.lanternfish.expr.regex;

import dev.lanternfish.core.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Runs what RE2/J cannot on java.util.regex, and gives up before its work outgrows the text. */
final class Backtracker {
  private static final long STEPS_PER_CHARACTER = 2000;

  /**
   * Matches the empty text. A lookbehind, and the search for a start, step by code points only if
   * the pattern's own text has a supplementary character after them.
   */
  private static final String BY_CODE_POINTS =
      "(?:" + Character.toString(Character.MIN_SUPPLEMENTARY_CODE_POINT) + "){0}";

  private final Pattern pattern;
  private final RegexSyntax syntax;

  Backtracker(RegexSyntax syntax) {
    this.syntax = syntax;
    try {
      pattern = Pattern.compile(syntax.whole().backtracking() + BY_CODE_POINTS, Pattern.DOTALL);
    } catch (PatternSyntaxException e) {
      throw SqlException.unsupported("a lookbehind of unbounded length in a regular expression");
    }
  }

  boolean isFoundIn(String text) {
    return withinStack(pattern.matcher(metered(text))::find);
  }

  /** Tells of an offset whether a match starts there. */
  IntPredicate starts(String text) {
    Matcher matcher = matcher(metered(text));
    return start -> withinStack(matcher.region(start, text.length())::lookingAt);
  }

  /** From an offset, the next match. */
  IntFunction<Optional<Regex.Match>> search(String text) {
    MeteredText metered = metered(text);
    Matcher matcher = matcher(metered);
    return from ->
        withinStack(
                () ->
                    matcher.find(from) && (syntax.firstMatchIsBest() || improve(matcher, metered)))
            ? Optional.of(match(matcher))
            : Optional.empty();
  }

  /** What the groups catch in a stretch that is known to match. */
  List<@Nullable String> groupsOf(String text, Regex.Match stretch) {
    Matcher matcher = matcher(metered(text)).region(stretch.start(), stretch.end());
    return withinStack(matcher::matches) ? match(matcher).groups() : List.of();
  }

  private Matcher matcher(MeteredText text) {
    return pattern.matcher(text).useTransparentBounds(true).useAnchoringBounds(false);
  }

  private static Regex.Match match(Matcher matcher) {
    return Regex.Match.of(matcher.start(), matcher.end(), matcher.groupCount(), matcher::group);
  }

  /** Goes from the first match to the longest or shortest one with the same start. */
  private boolean improve(Matcher matcher, MeteredText text) {
    int start = matcher.start();
    int end = matcher.end();
    if (syntax.whole().preference() == PatternPiece.Preference.SHORTEST) {
      for (int step = Integer.highestOneBit(end - start); step > 0; step /= 2) {
        while (end - step >= start && matcher.region(start, end - step).lookingAt()) {
          end = matcher.end();
        }
      }
      return matcher.region(start, end).matches();
    }
    // Failing to match all the rest tries every way, and so reads as far as any match reaches.
    text.furthest = end;
    for (int longest = text.length();
        longest > end;
        longest = Math.min(longest - 1, text.furthest + 1)) {
      if (matcher.region(start, longest).matches()) {
        return true;
      }
    }
    return matcher.region(start, end).matches();
  }

  private static boolean withinStack(BooleanSupplier matching) {
    try {
      return matching.getAsBoolean();
    } catch (StackOverflowError e) {
      throw tooMuch();
    }
  }

  private static MeteredText metered(String text) {
    return new MeteredText(text, STEPS_PER_CHARACTER * (text.length() + 100L));
  }

  static SqlException tooMuch() {
    return SqlException.unsupported("a regular expression that needs this much backtracking");
  }
}
