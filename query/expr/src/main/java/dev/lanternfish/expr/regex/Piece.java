package dev.lanternfish.expr.regex;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Part of a pattern, spelt for RE2/J and for java.util.regex.
 *
 * @param size about the size of its program
 * @param oneCharacter whether it always matches exactly one, as {@code (.|\n)} does
 */
record Piece(
    String linear,
    String backtracking,
    long size,
    Preference preference,
    boolean mayBeEmpty,
    boolean oneCharacter) {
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

  static Piece character(String text) {
    return new Piece(text, text, 1, Preference.NONE, false, true);
  }

  static Piece backreference(String text) {
    return new Piece(text, text, 1, Preference.NONE, false, false);
  }

  static Piece constraint(String linear, String backtracking) {
    return new Piece(linear, backtracking, 0, Preference.NONE, true, false);
  }

  static Piece sequence(List<Piece> pieces) {
    return join(
        pieces,
        "",
        pieces.stream()
            .map(Piece::preference)
            .filter(each -> each != Preference.NONE)
            .findFirst()
            .orElse(Preference.NONE),
        pieces.stream().allMatch(Piece::mayBeEmpty));
  }

  static Piece choice(List<Piece> pieces) {
    return join(pieces, "|", Preference.LONGEST, pieces.stream().anyMatch(Piece::mayBeEmpty));
  }

  private static Piece join(
      List<Piece> pieces, String separator, Preference preference, boolean mayBeEmpty) {
    long size = pieces.stream().mapToLong(Piece::size).sum();
    if (size > MAX_SIZE) {
      throw RegexSyntax.tooComplex();
    }
    return new Piece(
        pieces.stream().map(Piece::linear).collect(Collectors.joining(separator)),
        pieces.stream().map(Piece::backtracking).collect(Collectors.joining(separator)),
        size,
        preference,
        mayBeEmpty,
        (pieces.size() == 1 || !separator.isEmpty())
            && pieces.stream().allMatch(Piece::oneCharacter));
  }

  Piece grouped(String opening) {
    return new Piece(
        opening + linear + ")",
        opening + backtracking + ")",
        size + 1,
        preference,
        mayBeEmpty,
        oneCharacter);
  }

  Piece repeated(String quantifier, int copies, Preference outer, boolean optional) {
    return new Piece(
        linear + quantifier,
        backtracking + quantifier,
        size * Math.max(1, copies),
        outer,
        mayBeEmpty || optional,
        false);
  }
}
