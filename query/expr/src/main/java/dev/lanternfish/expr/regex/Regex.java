package dev.lanternfish.expr.regex;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.value.Texts;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled pattern, which belongs to one thread. */
public final class Regex {
  private static final int KEPT_PIECES = 32_000;

  /** RE2/J locks a pattern while it picks a machine, so each thread keeps its own. */
  private static final ThreadLocal<Cache<List<String>, Regex>> RECENT =
      ThreadLocal.withInitial(
          () ->
              CacheBuilder.newBuilder()
                  .concurrencyLevel(1)
                  .maximumWeight(KEPT_PIECES)
                  .<List<String>, Regex>weigher(
                      (key, regex) ->
                          (int)
                              (KEPT_PIECES / 32
                                  + regex.syntax.whole().size()
                                  + key.getFirst().length() / 8))
                  .build());

  private static final int MAX_CHARACTERS = 200_000;

  /** With its classes written out. RE2/J cannot be stopped while it compiles. */
  private static final int MAX_WRITTEN_OUT = 400_000;

  /** A search of fewer steps, characters times pieces of the pattern, needs no checkpoint. */
  private static final long QUICK_STEPS = 1 << 20;

  private static final long AUTOMATON_STEPS = 1 << 24;

  /** A class of all letters is thousands of instructions on bytes. */
  private static final int MOST_WIDE_PIECES = 30;

  /** An automaton pays only for a pattern that is used again and again. */
  private static final int USES_BEFORE_AUTOMATON = 16;

  /** So many choices cannot make a search backtrack far. */
  private static final int FEW_CHOICES = 8;

  private final RegexSyntax syntax;
  private final Supplier<Automaton> asciiAutomaton;
  private final Supplier<Automaton> fullAutomaton;
  private int uses;
  private final @Nullable LiteralSearch required;
  private final @Nullable LiteralSearch starts;

  /**
   * Whether it is only some literals between edges of words, which the other engines find slowly.
   */
  private final boolean wholeWords;

  private final @Nullable Pattern linear;

  /** A class such as {@code \w} takes a millisecond to compile in full, so that is put off. */
  private final @Nullable Supplier<Pattern> beyondAscii;

  private final Supplier<Backtracker> backtracker;
  private final Supplier<Backtracker> mirror;

  /** One match: where it lies, and what each group caught. */
  public record Match(int start, int end, Supplier<List<@Nullable String>> caught) {
    static Match of(int start, int end, int groups, IntFunction<@Nullable String> group) {
      List<@Nullable String> caught = IntStream.rangeClosed(1, groups).mapToObj(group).toList();
      return new Match(start, end, () -> caught);
    }

    private Match moved(IntUnaryOperator offset) {
      return new Match(offset.applyAsInt(start), offset.applyAsInt(end), caught);
    }

    public List<@Nullable String> groups() {
      return caught.get();
    }
  }

  private Regex(String source, String flags) {
    if (source.length() > MAX_CHARACTERS) {
      throw RegexSyntax.tooComplex();
    }
    Options options = Options.of(source, flags);
    RegexSyntax parsed = new RegexSyntax(options, false);
    mirror = Suppliers.memoize(() -> new Backtracker(new RegexSyntax(options, true)));
    syntax = parsed;
    backtracker = Suppliers.memoize(() -> new Backtracker(parsed));
    Literals literals = parsed.whole().literals();
    required = LiteralSearch.of(literals.required(), options.ignoresCase()).orElse(null);
    starts = LiteralSearch.of(literals.starts(), options.ignoresCase()).orElse(null);
    String written = parsed.whole().linear();
    wholeWords =
        literals.whole()
            && parsed.hasWordEdges()
            && CharMatcher.is('|').countIn(written) < FEW_CHOICES;
    String forAscii = CharacterClasses.writtenOut(written, Ascii.MAX);
    int preference = prefersShortest() ? 0 : Pattern.LONGEST_MATCH;
    linear = parsed.needsBacktracking() ? null : compile(forAscii, preference);
    asciiAutomaton = Suppliers.memoize(() -> new Automaton(forAscii));
    fullAutomaton =
        forAscii.equals(written)
            ? asciiAutomaton
            : Suppliers.memoize(
                () ->
                    new Automaton(CharacterClasses.writtenOut(written, Character.MAX_CODE_POINT)));
    beyondAscii =
        forAscii.equals(written)
            ? null
            : Suppliers.memoize(
                () ->
                    compile(
                        CharacterClasses.writtenOut(written, Character.MAX_CODE_POINT),
                        preference));
  }

  private static Pattern compile(String pattern, int preference) {
    if (pattern.length() > MAX_WRITTEN_OUT) {
      throw RegexSyntax.tooComplex();
    }
    try {
      return Pattern.compile(pattern, Pattern.DOTALL | preference);
    } catch (PatternSyntaxException e) {
      throw RegexSyntax.invalid(e.getDescription());
    }
  }

  public static Regex of(String source, String flags) {
    return RECENT
        .get()
        .asMap()
        .computeIfAbsent(List.of(source, flags), _ -> new Regex(source, flags));
  }

  public boolean isFoundIn(String text) {
    return isFoundIn(Slices.utf8Slice(text));
  }

  public boolean isFoundIn(Slice bytes) {
    if (lacksLiterals(bytes)) {
      return false;
    }
    if (wholeWords && starts != null) {
      return beginsAt(starts, bytes, bytes.toStringUtf8());
    }
    Automaton automaton = automatonFor(bytes);
    if (automaton != null) {
      return automaton.isFoundIn(bytes);
    }
    String text = bytes.toStringUtf8();
    Pattern pattern = linearFor(text);
    if (pattern != null) {
      return pattern.matcher(stoppable(text)).find();
    }
    return starts == null ? backtracker.get().isFoundIn(text) : beginsAt(starts, bytes, text);
  }

  private boolean beginsAt(LiteralSearch literals, Slice bytes, String text) {
    IntPredicate startsMatch = backtracker.get().starts(text);
    return literals.anyPlace(
        bytes,
        () -> {
          Place place = new Place(text, bytes);
          return offset -> startsMatch.test(place.charsBefore(offset));
        });
  }

  private boolean lacksLiterals(Slice text) {
    return required != null && !required.findsAny(text);
  }

  /**
   * The matches from an offset on, all counted in bytes and found as they are asked for. After an
   * empty match the search moves on a character.
   */
  public Stream<Match> matches(Slice text, int from) {
    IntFunction<Optional<Match>> search = search(text);
    Stream<Match> matches =
        Stream.iterate(
                search.apply(from),
                Optional::isPresent,
                last -> {
                  CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
                  Match match = last.orElseThrow();
                  int step =
                      match.end() > match.start()
                          ? 0
                          : match.end() < text.length()
                              ? SliceUtf8.lengthOfCodePoint(text, match.end())
                              : 1;
                  return match.end() + step > text.length()
                      ? Optional.empty()
                      : search.apply(match.end() + step);
                })
            .map(Optional::orElseThrow);
    if (!syntax.splitsUnevenly()) {
      return matches;
    }
    String decoded = text.toStringUtf8();
    Place place = new Place(decoded, text);
    return matches.map(
        match -> {
          Match inChars = match.moved(place::charsBefore);
          return new Match(
              match.start(), match.end(), Suppliers.memoize(() -> onlySplit(decoded, inChars)));
        });
  }

  /** The groups, if the opposite preferences give the same ones. */
  private List<@Nullable String> onlySplit(String text, Match match) {
    if (!match.groups().isEmpty()
        && (syntax.splitsUnpredictably()
            || !match.groups().equals(mirror.get().groupsOf(text, match)))) {
      throw SqlException.unsupported(
          "reading groups where a repeated group or a choice may divide the match in several ways");
    }
    return match.groups();
  }

  /** From an offset, the next match. RE2 finds the longest or the first, but not the shortest. */
  private IntFunction<Optional<Match>> search(Slice bytes) {
    if (lacksLiterals(bytes)) {
      return _ -> Optional.empty();
    }
    Automaton automaton = automatonFor(bytes);
    if (automaton != null && syntax.firstMatchIsBest()) {
      return automaton.search(bytes);
    }
    if (automaton != null && !automaton.isFoundIn(bytes)) {
      return _ -> Optional.empty();
    }
    CancellationCheck.spend(2L * bytes.length());
    String text = bytes.toStringUtf8();
    Place place = new Place(text, bytes);
    IntFunction<Optional<Match>> inChars = search(text);
    return from ->
        inChars.apply(place.charsBefore(from)).map(match -> match.moved(place::bytesBefore));
  }

  private IntFunction<Optional<Match>> search(String text) {
    Pattern pattern = linearFor(text);
    if (pattern == null
        || (prefersShortest()
            && !syntax.firstMatchIsBest()
            && pattern.matcher(stoppable(text)).find())) {
      return backtracker.get().search(text);
    }
    Matcher matcher = pattern.matcher(stoppable(text));
    return from ->
        matcher.find(from)
            ? Optional.of(
                Match.of(matcher.start(), matcher.end(), matcher.groupCount(), matcher::group))
            : Optional.empty();
  }

  private @Nullable Automaton automatonFor(Slice text) {
    CancellationCheck.spend(text.length());
    uses = Math.min(uses + 1, USES_BEFORE_AUTOMATON);
    if (linear == null
        || uses < USES_BEFORE_AUTOMATON
        || text.length() * (syntax.whole().size() + 1) > AUTOMATON_STEPS) {
      return null;
    }
    if ((beyondAscii == null && !syntax.hasWordEdges()) || SliceUtf8.isAscii(text)) {
      return asciiAutomaton.get();
    }
    return syntax.hasWordEdges() || syntax.whole().size() > MOST_WIDE_PIECES
        ? null
        : fullAutomaton.get();
  }

  private @Nullable Pattern linearFor(String text) {
    if (linear == null
        || (syntax.hasWordEdges()
            && text.codePoints().anyMatch(c -> c > Ascii.MAX && Texts.isAlphanumeric(c)))) {
      return null;
    }
    return beyondAscii == null || CharMatcher.ascii().matchesAllOf(text)
        ? linear
        : beyondAscii.get();
  }

  private CharSequence stoppable(String text) {
    return text.length() * (syntax.whole().size() + 1) < QUICK_STEPS
        ? text
        : MeteredText.unlimited(text);
  }

  private boolean prefersShortest() {
    return syntax.whole().preference() == PatternPiece.Preference.SHORTEST;
  }
}
