package dev.lanternfish.expr.regex;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.value.Errors;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled pattern. Any thread may use it. */
public final class Regex {
  /** RE2/J locks a pattern while it picks a machine, so each thread keeps its own. */
  private static final ThreadLocal<Cache<List<String>, Regex>> RECENT =
      ThreadLocal.withInitial(
          () -> CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(32).build());

  private final Pattern pattern;
  private final List<Integer> groupNumbers;

  /** One match: where it lies, and what each group caught. */
  public record Match(int start, int end, List<@Nullable String> groups) {}

  private Regex(String source, String flags) {
    int options = Pattern.DOTALL;
    boolean literal = false;
    for (char flag : flags.toCharArray()) {
      switch (flag) {
        case 'i' -> options |= Pattern.CASE_INSENSITIVE;
        case 'c' -> options &= ~Pattern.CASE_INSENSITIVE;
        case 'm', 'n' -> options = (options & ~Pattern.DOTALL) | Pattern.MULTILINE;
        case 's' -> options = (options & ~Pattern.MULTILINE) | Pattern.DOTALL;
        case 'q' -> literal = true;
        case 'g', 't' -> {}
        case 'b', 'e', 'p', 'w', 'x' ->
            throw SqlException.unsupported("regular expression option " + flag);
        default -> throw Errors.invalidParameter("invalid regular expression option");
      }
    }
    RegexSyntax syntax =
        new RegexSyntax(literal ? Pattern.quote(source) : source, (options & Pattern.DOTALL) == 0);
    try {
      pattern =
          Pattern.compile(
              syntax.translation(),
              options | (syntax.prefersLongest() ? Pattern.LONGEST_MATCH : 0));
    } catch (PatternSyntaxException e) {
      throw RegexSyntax.invalid(e.getDescription());
    }
    groupNumbers = IntStream.rangeClosed(1, pattern.groupCount()).boxed().toList();
  }

  public static Regex of(String source, String flags) {
    return RECENT
        .get()
        .asMap()
        .computeIfAbsent(List.of(source, flags), _ -> new Regex(source, flags));
  }

  public boolean isFoundIn(String text) {
    return pattern.matcher(text).find();
  }

  /**
   * The matches from an offset on, found as they are asked for. After an empty match the search
   * moves on a character.
   */
  public Stream<Match> matches(String text, int from) {
    Matcher matcher = pattern.matcher(text);
    return Stream.iterate(
            next(matcher, text, from),
            Optional::isPresent,
            last -> {
              Match match = last.orElseThrow();
              int step =
                  match.end() > match.start()
                      ? 0
                      : match.end() < text.length()
                          ? Character.charCount(text.codePointAt(match.end()))
                          : 1;
              return next(matcher, text, match.end() + step);
            })
        .map(Optional::orElseThrow);
  }

  private Optional<Match> next(Matcher matcher, String text, int from) {
    if (from > text.length() || !matcher.find(from)) {
      return Optional.empty();
    }
    return Optional.of(
        new Match(
            matcher.start(), matcher.end(), groupNumbers.stream().map(matcher::group).toList()));
  }
}
