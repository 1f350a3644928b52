package dev.lanternfish.expr.regex;

import com.google.common.base.Ascii;
import dev.lanternfish.core.SqlException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a pattern that match one character, and spells them for both engines. */
final class Characters {
  static final String WORD = "\\pL\\p{Nd}_";
  private static final String BLANK =
      " \\t\\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{205F}\\x{3000}";
  private static final String SPACE = BLANK + "\\x{A}-\\x{D}\\x{2028}\\x{2029}";
  private static final Map<String, String> CLASSES =
      Map.ofEntries(
          Map.entry("alpha", "\\pL"),
          Map.entry("alnum", "\\pL\\p{Nd}"),
          Map.entry("word", WORD),
          Map.entry("upper", "\\p{Lu}"),
          Map.entry("lower", "\\p{Ll}"),
          Map.entry("digit", "0-9"),
          Map.entry("xdigit", "0-9a-fA-F"),
          Map.entry("blank", BLANK),
          Map.entry("space", SPACE),
          Map.entry("punct", "\\pP\\pS"),
          Map.entry("cntrl", "\\p{Cc}"),
          Map.entry("ascii", "\\x{0}-\\x{7F}"),
          Map.entry("graph", "\\pL\\pM\\pN\\pP\\pS\\p{Cf}"),
          Map.entry("print", "\\pL\\pM\\pN\\pP\\pS\\p{Cf}\\p{Zs}"));
  private static final Map<String, String> SHORTHANDS = Map.of("w", WORD, "d", "0-9", "s", SPACE);
  private static final Pattern SHORTHAND = Pattern.compile("\\\\([wdsWDS])");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\w+):]");
  private static final Pattern CODE =
      Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|U(00\\p{XDigit}{6})|x(\\p{XDigit}{1,6}))");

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

  String read() {
    if (in.accept(".")) {
      return options.stopsAtLines() ? "[^\\n]" : ".";
    }
    if (in.accept("[")) {
      return bracket();
    }
    Matcher shorthand = in.accept(SHORTHAND);
    return shorthand == null ? literal(character()) : shorthand(shorthand.group(1));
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
        return literal(first);
      }
      in.accept("-");
      int last = in.atEnd() || namedClass() != null ? -1 : character();
      members = last < first ? null : literal(first) + "-" + literal(last);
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
          CLASSES.get(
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
