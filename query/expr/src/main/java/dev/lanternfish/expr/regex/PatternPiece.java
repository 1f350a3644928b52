package dev.lanternfish.expr.regex;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Part of a pattern, spelt for RE2/J and for java.util.regex.
 *
 * @param size about the size of its program
 * @param oneCharacter whether it always matches exactly one, as {@code (.|\n)} does
 */
record PatternPiece(
    String linear,
    String backtracking,
    long size,
    Preference preference,
    boolean mayBeEmpty,
    boolean oneCharacter,
    Literals literals) {
  /** Counted repeats are expanded, so nested ones multiply the size of the program. */
  private static final long MAX_SIZE = 20_000;

  /**
   * Whether a part would rather match much or little. The first part that cares decides for the
   * whole.
   */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  static PatternPiece character(String text, Literals literals) {
    return new PatternPiece(text, text, 1, Preference.NONE, false, true, literals);
  }

  static PatternPiece backreference(String text) {
    return new PatternPiece(text, text, 1, Preference.NONE, false, false, Literals.UNKNOWN);
  }

  static PatternPiece constraint(String linear, String backtracking) {
    return new PatternPiece(linear, backtracking, 0, Preference.NONE, true, false, Literals.EMPTY);
  }

  static PatternPiece sequence(List<PatternPiece> pieces) {
    return join(
        pieces,
        "",
        pieces.stream()
            .map(PatternPiece::preference)
            .filter(each -> each != Preference.NONE)
            .findFirst()
            .orElse(Preference.NONE),
        pieces.stream().allMatch(PatternPiece::mayBeEmpty),
        Literals::sequence);
  }

  static PatternPiece choice(List<PatternPiece> pieces) {
    return join(
        pieces,
        "|",
        Preference.LONGEST,
        pieces.stream().anyMatch(PatternPiece::mayBeEmpty),
        Literals::choice);
  }

  private static PatternPiece join(
      List<PatternPiece> pieces,
      String separator,
      Preference preference,
      boolean mayBeEmpty,
      Function<List<Literals>, Literals> literals) {
    long size = pieces.stream().mapToLong(PatternPiece::size).sum();
    if (size > MAX_SIZE) {
      throw RegexSyntax.tooComplex();
    }
    return new PatternPiece(
        pieces.stream().map(PatternPiece::linear).collect(Collectors.joining(separator)),
        pieces.stream().map(PatternPiece::backtracking).collect(Collectors.joining(separator)),
        size,
        preference,
        mayBeEmpty,
        (pieces.size() == 1 || !separator.isEmpty())
            && pieces.stream().allMatch(PatternPiece::oneCharacter),
        literals.apply(pieces.stream().map(PatternPiece::literals).toList()));
  }

  PatternPiece grouped(String opening) {
    return new PatternPiece(
        opening + linear + ")",
        opening + backtracking + ")",
        size + 1,
        preference,
        mayBeEmpty,
        oneCharacter,
        literals);
  }

  PatternPiece repeated(String quantifier, int copies, Preference outer, boolean optional) {
    return new PatternPiece(
        linear + quantifier,
        backtracking + quantifier,
        size * Math.max(1, copies),
        outer,
        mayBeEmpty || optional,
        false,
        optional ? Literals.UNKNOWN : literals.repeated());
  }
}
