package dev.lanternfish.expr.regex;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.regex.PatternPiece.Preference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rewrites a PostgreSQL pattern for RE2/J and for java.util.regex, and notes what it needs of them.
 */
final class RegexSyntax {

  private static final int MAX_DEPTH = 100;
  private static final int MAX_COUNT = 255;
  private static final Pattern QUANTIFIER =
      Pattern.compile("([*+?]|\\{(\\d{1,9})(,(\\d{1,9})?)?})(\\?)?");
  private static final Pattern MISPLACED = Pattern.compile("[*+?]|\\{\\d");
  private static final Pattern OPENING = Pattern.compile("\\((\\?(?::|<?[=!]))?");
  private static final Pattern CONSTRAINT = Pattern.compile("[$^]|\\\\[AZyYmM]|\\[\\[:[<>]:]]");
  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\([1-9])(?!\\d)");

  private final Cursor in;
  private final Options options;
  private final boolean mirrored;
  private final Characters characters;
  private final PatternPiece whole;

  private int groups;

  /** The groups up to the end of the last whole alternative that can match nothing. */
  private int groupsOfEmptyAlternatives;

  private int unevenChoices;
  private int lazyQuantifiers;
  private int greedyQuantifiers;
  private int lookarounds;
  private boolean needsBacktracking;
  private boolean hasWordEdges;
  private boolean branches;
  private boolean splitsUnevenly;
  private boolean splitsUnpredictably;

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
            ? PatternPiece.sequence(
                options.body().codePoints().mapToObj(characters::single).toList())
            : alternatives(0);
    if (!options.literal() && !in.atEnd()) {
      throw invalid("parentheses () not balanced");
    }
  }

  static SqlException invalid(String reason) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  static SqlException tooComplex() {
    return invalid("regular expression is too complex");
  }

  PatternPiece whole() {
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
    return !branches && (lazyQuantifiers == 0 || greedyQuantifiers == 0);
  }

  /**
   * Whether it repeats a group or has a choice whose length varies. PostgreSQL may then divide a
   * match among the groups in another way than either engine.
   */
  boolean splitsUnevenly() {
    return splitsUnevenly || unevenChoices > 0 || splitsUnpredictably;
  }

  /**
   * Whether it repeats a choice of varying length or a group that can match nothing, or has a lazy
   * quantifier under a choice, or grouped or nested with another quantifier. Even opposite
   * preferences may then agree on the wrong groups.
   */
  boolean splitsUnpredictably() {
    return splitsUnpredictably;
  }

  private PatternPiece alternatives(int depth) {
    if (depth > MAX_DEPTH) {
      throw tooComplex();
    }
    int groupsBefore = groups;
    int lazyBefore = lazyQuantifiers;
    List<PatternPiece> choices = new ArrayList<>();
    do {
      List<PatternPiece> sequence = new ArrayList<>();
      while (!in.atEnd() && !in.at("|") && !in.at(")")) {
        sequence.add(term(depth));
      }
      choices.add(PatternPiece.sequence(sequence));
      if (depth == 0 && choices.getLast().mayBeEmpty()) {
        groupsOfEmptyAlternatives = groups;
      }
    } while (in.accept("|"));
    if (choices.size() == 1) {
      return choices.getFirst();
    }
    branches |= !choices.stream().allMatch(PatternPiece::oneCharacter);
    // Both engines try choices in order, where PostgreSQL takes the longest.
    if (groups == groupsBefore) {
      choices.sort(Comparator.comparingLong(choice -> mirrored ? choice.size() : -choice.size()));
    }
    if (depth > 0
        && (groups > groupsBefore
            || choices.stream().anyMatch(choice -> choice.preference() != Preference.NONE))) {
      unevenChoices++;
    }
    splitsUnpredictably |= depth > 0 && lazyQuantifiers > lazyBefore;
    return PatternPiece.choice(choices);
  }

  private PatternPiece term(int depth) {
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
      if (Integer.parseInt(reference.group(1)) <= groupsOfEmptyAlternatives) {
        throw SqlException.unsupported(
            "a backreference across an alternative that can match nothing");
      }
      if (splitsUnpredictably) {
        throw SqlException.unsupported(
            "a backreference after a repeated group that can match nothing");
      }
      needsBacktracking = true;
      branches = true;
      String flags = options.ignoresCase() ? "iu" : "";
      return quantified(
          PatternPiece.backreference("(?" + flags + ":" + reference.group() + ")"), true);
    }
    Matcher opening = in.accept(OPENING);
    return opening == null ? quantified(characters.read(), false) : group(opening.group(), depth);
  }

  private PatternPiece group(String opening, int depth) {
    boolean looks = opening.endsWith("=") || opening.endsWith("!");
    boolean captures = opening.equals("(") && lookarounds == 0;
    groups += captures ? 1 : 0;
    lookarounds += looks ? 1 : 0;
    int lazyBefore = lazyQuantifiers;
    int greedyBefore = greedyQuantifiers;
    int choicesBefore = unevenChoices;
    PatternPiece inner = alternatives(depth + 1);

    lookarounds -= looks ? 1 : 0;
    if (!in.accept(")")) {
      throw invalid("parentheses () not balanced");
    }
    needsBacktracking |= looks;
    boolean repeated = Stream.of("*", "+", "{").anyMatch(in::at);
    splitsUnpredictably |=
        (lazyQuantifiers > lazyBefore
                && (repeated || in.at("?") || greedyQuantifiers > greedyBefore))
            || (unevenChoices > choicesBefore && repeated);
    return looks
        ? PatternPiece.constraint("", inner.grouped(opening).backtracking())
        : quantified(inner.grouped(captures ? "(" : "(?:"), true);
  }

  private PatternPiece quantified(PatternPiece atom, boolean compound) {
    Matcher quantifier = in.accept(QUANTIFIER);
    if (quantifier == null) {
      return atom;
    }
    int least = Integer.parseInt(Objects.requireNonNullElse(quantifier.group(2), "1"));
    int most = quantifier.group(4) == null ? least : Integer.parseInt(quantifier.group(4));
    if (most > MAX_COUNT || most < least) {
      throw invalid("invalid repetition count(s)");
    }
    if (least > 1 && atom.mayBeEmpty()) {
      throw SqlException.unsupported("a count on a group that can match nothing");
    }
    boolean repeats = compound && !quantifier.group().equals("?");
    splitsUnpredictably |= repeats && atom.mayBeEmpty();
    splitsUnevenly |= repeats && atom.preference() != Preference.NONE;
    if (quantifier.group(2) != null && quantifier.group(3) == null) {
      return atom.repeated(quantifier.group(1), most, atom.preference(), most == 0);
    }
    Preference preference = quantifier.group(5) == null ? Preference.LONGEST : Preference.SHORTEST;
    greedyQuantifiers += preference == Preference.LONGEST ? 1 : 0;
    splitsUnpredictably |=
        repeats && preference == Preference.SHORTEST && atom.preference() != Preference.NONE;
    lazyQuantifiers += preference == Preference.SHORTEST ? 1 : 0;
    branches |= compound && !atom.oneCharacter();
    return atom.repeated(
        quantifier.group(1) + ((preference == Preference.SHORTEST) != mirrored ? "?" : ""),
        most,
        preference,
        least == 0 || quantifier.group(1).matches("[*?]"));
  }

  private PatternPiece constraint(String written) {
    boolean lines = options.anchorsAtLines();
    return switch (written) {
      case "^" -> lines ? PatternPiece.constraint("(?m:^)", "(?<![^\\n])") : constraint("\\A");
      case "$" -> lines ? PatternPiece.constraint("(?m:$)", "(?![^\\n])") : constraint("\\Z");
      case "\\A" -> PatternPiece.constraint("\\A", "\\A");
      case "\\Z" -> PatternPiece.constraint("\\z", "\\z");
      case "\\y" -> wordEdge("\\b", "(?:(?<!W)(?=W)|(?<=W)(?!W))");
      case "\\Y" -> wordEdge("\\B", "(?:(?<!W)(?!W)|(?<=W)(?=W))");
      default -> {
        needsBacktracking = true;
        yield wordEdge("", written.matches("\\\\m|.*<.*") ? "(?<!W)(?=W)" : "(?<=W)(?!W)");
      }
    };
  }

  private PatternPiece wordEdge(String linear, String backtracking) {
    hasWordEdges = true;
    return PatternPiece.constraint(linear, backtracking.replace("W", CharacterClasses.WORD));
  }
}
