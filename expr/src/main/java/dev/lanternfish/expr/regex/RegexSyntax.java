package dev.lanternfish.expr.regex;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Rewrites a PostgreSQL pattern for RE2/J and for java.util.regex, and notes what it needs of them.
 */
final class RegexSyntax {
  /** Counted repeats are expanded, so nested ones multiply the size of the program. */
  private static final long MAX_PROGRAM = 20_000;

  private static final int MAX_DEPTH = 100;
  private static final int MAX_COUNT = 255;
  private static final Pattern QUANTIFIER =
      Pattern.compile("([*+?]|\\{(\\d{1,9})(,(\\d{1,9})?)?})(\\?)?");
  private static final Pattern MISPLACED = Pattern.compile("[*+?]|\\{\\d");
  private static final Pattern OPENING = Pattern.compile("\\((\\?(?::|<?[=!]))?");
  private static final Pattern CONSTRAINT = Pattern.compile("[$^]|\\\\[AZyYmM]|\\[\\[:[<>]:]]");
  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\([1-9])(?!\\d)");

  /**
   * Whether a part would rather match much or little. The first part that cares decides for the
   * whole.
   */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  /**
   * @param size about the size of its program
   */
  record Piece(String linear, String backtracking, long size, Preference preference) {
    static Piece of(String text) {
      return new Piece(text, text, 1, Preference.NONE);
    }

    static Piece join(List<Piece> pieces, String separator) {
      long size = pieces.stream().mapToLong(Piece::size).sum();
      if (size > MAX_PROGRAM) {
        throw invalid("regular expression is too complex");
      }
      return new Piece(
          pieces.stream().map(Piece::linear).collect(Collectors.joining(separator)),
          pieces.stream().map(Piece::backtracking).collect(Collectors.joining(separator)),
          size,
          pieces.stream()
              .map(Piece::preference)
              .filter(preference -> preference != Preference.NONE)
              .findFirst()
              .orElse(Preference.NONE));
    }

    Piece between(String before, String after, long times, Preference outer) {
      return new Piece(before + linear + after, before + backtracking + after, size * times, outer);
    }
  }

  private final Cursor in;
  private final Options options;
  private final boolean mirrored;
  private final Characters characters;
  private final Piece whole;
  private final Set<Preference> quantifiers = EnumSet.noneOf(Preference.class);
  private int groups;
  private int lookarounds;
  private boolean needsBacktracking;
  private boolean hasWordEdges;
  private boolean branches;
  private boolean splitsUnevenly;

  /**
   * @param mirrored whether each quantifier and choice is to prefer the opposite
   */
  RegexSyntax(Options options, boolean mirrored) {
    this.mirrored = mirrored;
    this.in = new Cursor(options.body());
    this.options = options;
    this.characters = new Characters(in, options);
    this.whole =
        options.literal()
            ? Piece.join(
                options.body().codePoints().mapToObj(Characters::literal).map(Piece::of).toList(),
                "")
            : alternatives(0);
    if (!options.literal() && !in.atEnd()) {
      throw invalid("parentheses () not balanced");
    }
  }

  static SqlException invalid(String reason) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  Piece whole() {
    return whole;
  }

  boolean needsBacktracking() {
    return needsBacktracking || characters.nestsBrackets();
  }

  /** RE2 sees only ASCII letters as part of a word. */
  boolean hasWordEdges() {
    return hasWordEdges;
  }

  /**
   * Whether the first match that backtracking finds is sure to have the length that the pattern
   * prefers.
   */
  boolean firstMatchIsBest() {
    return !branches && quantifiers.size() < 2;
  }

  /**
   * Whether it repeats a group, or has a choice, whose length varies. PostgreSQL may then divide a
   * match among the groups in another way than either engine.
   */
  boolean splitsUnevenly() {
    return splitsUnevenly;
  }

  private Piece alternatives(int depth) {
    if (depth > MAX_DEPTH) {
      throw invalid("regular expression is too complex");
    }
    int groupsBefore = groups;
    List<Piece> choices = new ArrayList<>();
    do {
      List<Piece> sequence = new ArrayList<>();
      while (!in.atEnd() && !in.at("|") && !in.at(")")) {
        sequence.add(term(depth));
      }
      choices.add(Piece.join(sequence, ""));
    } while (in.accept("|"));
    if (choices.size() == 1) {
      return choices.getFirst();
    }
    branches = true;
    // Both engines try choices in order, where PostgreSQL takes the longest.
    if (groups == groupsBefore) {
      choices.sort(Comparator.comparingLong(choice -> mirrored ? choice.size() : -choice.size()));
    }
    splitsUnevenly |=
        depth > 0
            && (groups > groupsBefore
                || choices.stream().anyMatch(choice -> choice.preference() != Preference.NONE));
    return Piece.join(choices, "|").between("", "", 1, Preference.LONGEST);
  }

  private Piece term(int depth) {
    if (in.accept(MISPLACED) != null) {
      throw invalid("quantifier operand invalid");
    }
    Matcher constraint = in.accept(CONSTRAINT);
    if (constraint != null) {
      return constraint(constraint.group());
    }
    Matcher reference = in.accept(BACK_REFERENCE);
    if (reference != null) {
      if (Integer.parseInt(reference.group(1)) > groups) {
        throw invalid("invalid backreference number");
      }
      needsBacktracking = true;
      branches = true;
      return quantified(Piece.of(reference.group()), true);
    }
    Matcher opening = in.accept(OPENING);
    return opening == null
        ? quantified(Piece.of(characters.read()), false)
        : group(opening.group(), depth);
  }

  private Piece group(String opening, int depth) {
    boolean looks = opening.endsWith("=") || opening.endsWith("!");
    boolean captures = opening.equals("(") && lookarounds == 0;
    groups += captures ? 1 : 0;
    lookarounds += looks ? 1 : 0;
    Piece inner = alternatives(depth + 1);
    lookarounds -= looks ? 1 : 0;
    if (!in.accept(")")) {
      throw invalid("parentheses () not balanced");
    }
    needsBacktracking |= looks;
    return looks
        ? inner.between(opening, ")", 1, Preference.NONE)
        : quantified(inner.between(captures ? "(" : "(?:", ")", 1, inner.preference()), true);
  }

  private Piece quantified(Piece atom, boolean compound) {
    Matcher quantifier = in.accept(QUANTIFIER);
    if (quantifier == null) {
      return atom;
    }
    int least = Integer.parseInt(Objects.requireNonNullElse(quantifier.group(2), "1"));
    int most = quantifier.group(4) == null ? least : Integer.parseInt(quantifier.group(4));
    if (most > MAX_COUNT || most < least) {
      throw invalid("invalid repetition count(s)");
    }
    splitsUnevenly |=
        compound
            && (atom.preference() != Preference.NONE || atom.size() == 0)
            && !quantifier.group().equals("?");
    if (quantifier.group(2) != null && quantifier.group(3) == null) {
      return atom.between("", quantifier.group(1), most, atom.preference());
    }
    Preference preference = quantifier.group(5) == null ? Preference.LONGEST : Preference.SHORTEST;
    quantifiers.add(preference);
    branches |= compound;
    return atom.between(
        "",
        quantifier.group(1) + ((preference == Preference.SHORTEST) != mirrored ? "?" : ""),
        Math.max(1, most),
        preference);
  }

  private Piece constraint(String written) {
    boolean lines = options.anchorsAtLines();
    return switch (written) {
      case "^" ->
          lines ? new Piece("(?m:^)", "(?<![^\\n])", 0, Preference.NONE) : constraint("\\A");
      case "$" -> lines ? new Piece("(?m:$)", "(?![^\\n])", 0, Preference.NONE) : constraint("\\Z");
      case "\\A" -> new Piece("\\A", "\\A", 0, Preference.NONE);
      case "\\Z" -> new Piece("\\z", "\\z", 0, Preference.NONE);
      case "\\y" -> wordEdge("\\b", "(?:(?<!W)(?=W)|(?<=W)(?!W))");
      case "\\Y" -> wordEdge("\\B", "(?:(?<!W)(?!W)|(?<=W)(?=W))");
      default -> {
        needsBacktracking = true;
        yield wordEdge("", written.matches("\\\\m|.*<.*") ? "(?<!W)(?=W)" : "(?<=W)(?!W)");
      }
    };
  }

  private Piece wordEdge(String linear, String backtracking) {
    hasWordEdges = true;
    return new Piece(
        linear, backtracking.replace("W", "[" + Characters.WORD + "]"), 0, Preference.NONE);
  }
}
