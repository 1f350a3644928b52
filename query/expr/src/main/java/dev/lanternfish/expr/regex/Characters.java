package dev.lanternfish.expr.regex;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a pattern that match one character, and spells them for both engines. */
final class Characters {
  private static final Map<String, String> SHORTHANDS =
      Map.of("w", CharacterClasses.WORD, "d", "0-9", "s", CharacterClasses.SPACE);
  private static final Pattern SHORTHAND = Pattern.compile("\\\\([wdsWDS])");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\w+):]");
  private static final Pattern CODE =
      Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|U(00\\p{XDigit}{6})|x(\\p{XDigit}{1,6}))");

  /** No later plane has letters with a case. */
  private static final int LAST_WITH_CASE = 0x1FFFF;

  private final Cursor in;
  private final Options options;
  private boolean nestsBrackets;

  Characters(Cursor in, Options options) {
    this.in = in;
    this.options = options;
  }

  /** Whether a bracket holds a negated class, which RE2 cannot say. */
  boolean nestsBrackets() {
    return nestsBrackets;
  }

  static String literal(int c) {
    if (!Character.isValidCodePoint(c)) {
      throw RegexSyntax.invalid("invalid escape \\ sequence");
    }
    return "\\x{" + Integer.toHexString(c) + "}";
  }

  PatternPiece read() {
    if (in.accept(".")) {
      return anyOf(options.stopsAtLines() ? "[^\\n]" : ".");
    }
    if (in.accept("[")) {
      return anyOf(bracket());
    }
    Matcher shorthand = in.accept(SHORTHAND);
    return shorthand == null ? single(character()) : anyOf(shorthand(shorthand.group(1)));
  }

  private static PatternPiece anyOf(String members) {
    return PatternPiece.character(members, Literals.UNKNOWN);
  }

  /** One character, in each case that the options allow. */
  PatternPiece single(int c) {
    String others = otherCases(c, c);
    String written = others.isEmpty() ? literal(c) : "[" + literal(c) + others + "]";
    if (Character.getType(c) == Character.SURROGATE) {
      return anyOf(written);
    }
    // The search for literals knows the cases of ASCII letters, and no others.
    IntStream cases =
        c > Ascii.MAX && options.ignoresCase()
            ? IntStream.of(c, Character.toLowerCase(c), Character.toUpperCase(c))
            : IntStream.of(c);
    return PatternPiece.character(
        written,
        Literals.of(cases.mapToObj(Character::toString).collect(ImmutableSet.toImmutableSet())));
  }

  /**
   * If case is ignored, the other cases of a range's characters. RE2/J's own folding never returns
   * from some letters that are newer than its tables, such as U+1C80.
   */
  private String otherCases(int first, int last) {
    CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
    return !options.ignoresCase()
        ? ""
        : IntStream.rangeClosed(first, Math.min(last, LAST_WITH_CASE))
            .flatMap(c -> IntStream.of(Character.toLowerCase(c), Character.toUpperCase(c)))
            .filter(c -> c < first || c > last)
            .mapToObj(Characters::literal)
            .collect(Collectors.joining());
  }

  private static String shorthand(String letter) {
    String lower = letter.toLowerCase(Locale.ROOT);
    return (lower.equals(letter) ? "[" : "[^") + SHORTHANDS.get(lower) + "]";
  }

  private String bracket() {
    boolean negated = in.accept("^");
    StringBuilder out = new StringBuilder(!negated ? "[" : options.stopsAtLines() ? "[^\\n" : "[^");
    do {
      if (in.atEnd()) {
        throw RegexSyntax.invalid("brackets [] not balanced");
      }
      out.append(member());
    } while (!in.accept("]"));
    return out.append(']').toString();
  }

  private String member() {
    String members = namedClass();
    if (members == null) {
      int first = character();
      if (!atRange()) {
        return literal(first) + otherCases(first, first);
      }
      in.accept("-");
      int last = in.atEnd() || namedClass() != null ? -1 : character();
      members =
          last < first ? null : literal(first) + "-" + literal(last) + otherCases(first, last);
    }
    if (members == null || atRange()) {
      throw RegexSyntax.invalid("invalid character range");
    }
    return members;
  }

  private boolean atRange() {
    return in.at("-") && !in.at("-]");
  }

  private @Nullable String namedClass() {
    Matcher shorthand = in.accept(SHORTHAND);
    if (shorthand != null) {
      String letter = shorthand.group(1);
      nestsBrackets |= !SHORTHANDS.containsKey(letter);
      return SHORTHANDS.getOrDefault(letter, shorthand(letter));
    }
    Matcher named = in.accept(NAMED_CLASS);
    if (named != null) {
      String members =
          CharacterClasses.named(
              options.ignoresCase() && named.group(1).matches("upper|lower")
                  ? "alpha"
                  : named.group(1));
      if (members == null) {
        throw RegexSyntax.invalid("invalid character class");
      }
      return members;
    }
    if (in.at("[.") || in.at("[=") || in.at("[:")) {
      throw SqlException.unsupported("a collating element in a regular expression");
    }
    return null;
  }

  private int character() {
    Matcher code = in.accept(CODE);
    if (code != null) {
      return HexFormat.fromHexDigits(code.group().substring(2));
    }
    if (!in.accept("\\")) {
      return in.next();
    }
    int c = in.atEnd() ? 'z' : in.next();
    int control = "abBefnrtv".indexOf(c);
    if (control >= 0) {
      return "\7\b\\\33\f\n\r\t\13".charAt(control);
    }
    if (c == 'c' || (c >= '0' && c <= '9')) {
      throw SqlException.unsupported("an octal or control escape in a regular expression");
    }
    if (c <= Ascii.MAX && Character.isLetter(c)) {
      throw RegexSyntax.invalid("invalid escape \\ sequence");
    }
    return c;
  }
}
