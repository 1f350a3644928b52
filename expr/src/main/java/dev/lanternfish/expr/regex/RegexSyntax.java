package dev.lanternfish.expr.regex;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites a PostgreSQL pattern in RE2's syntax, and refuses what would need backtracking. */
final class RegexSyntax {
  /** Counted repeats are expanded, so nested ones multiply the size of the program. */
  private static final long MAX_PROGRAM = 20_000;

  private static final int MAX_DEPTH = 100;
  private static final int MAX_COUNT = 255;
  private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9})(?:,(\\d{0,9}))?}");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\w+):]");
  private static final Pattern CODE =
      Pattern.compile("u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|x(\\p{XDigit}+)");

  /** RE2's classes hold only ASCII. */
  private static final Map<String, String> CLASSES =
      Map.of(
          "alpha",
          "\\pL",
          "alnum",
          "\\pL\\p{Nd}",
          "word",
          "\\pL\\p{Nd}_",
          "upper",
          "\\p{Lu}",
          "lower",
          "\\p{Ll}");

  private final String source;
  private final boolean linewise;
  private final StringBuilder out = new StringBuilder();
  private int position;
  private boolean lazy;

  RegexSyntax(String source, boolean linewise) {
    this.source = source;
    this.linewise = linewise;
    readGroup(0);
    if (position < source.length()) {
      throw invalid("parentheses () not balanced");
    }
  }

  String translation() {
    return out.toString();
  }

  /** PostgreSQL takes the longest match, unless the pattern asks for a short one. */
  boolean prefersLongest() {
    return !lazy;
  }

  static SqlException invalid(String reason) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
  }

  /** Reads up to a closing parenthesis or the end, and returns about the size of the program. */
  private long readGroup(int depth) {
    long size = 0;
    long last = 0;
    while (position < source.length() && source.charAt(position) != ')') {
      Matcher bound = at(BOUND);
      if (bound != null) {
        int count =
            Integer.parseInt(
                bound.group(2) == null || bound.group(2).isEmpty()
                    ? bound.group(1)
                    : bound.group(2));
        if (count > MAX_COUNT) {
          throw invalid("invalid repetition count(s)");
        }
        size += last * count;
        out.append(bound.group());
        lazy |= source.startsWith("?", position);
      } else {
        last = readAtom(depth);
        size += last;
      }
      if (size > MAX_PROGRAM || depth > MAX_DEPTH) {
        throw invalid("regular expression is too complex");
      }
    }
    return size;
  }

  private long readAtom(int depth) {
    char c = source.charAt(position++);
    switch (c) {
      case '\\' -> readEscape(false);
      case '[' -> readBracket();
      case '(' -> {
        if (Stream.of("?=", "?!", "?<=", "?<!")
            .anyMatch(look -> source.startsWith(look, position))) {
          throw SqlException.unsupported("lookahead or lookbehind in a regular expression");
        }
        out.append(c);
        long size = readGroup(depth + 1);
        if (position++ == source.length()) {
          throw invalid("parentheses () not balanced");
        }
        out.append(')');
        return size + 1;
      }
      default -> {
        lazy |= "*+?".indexOf(c) >= 0 && source.startsWith("?", position);
        out.append(c);
      }
    }
    return 1;
  }

  private void readBracket() {
    boolean negated = source.startsWith("^", position);
    position += negated ? 1 : 0;
    out.append(negated ? "[^" : "[");
    for (int first = position; position == first || !source.startsWith("]", position); ) {
      if (position >= source.length()) {
        throw invalid("brackets [] not balanced");
      }
      Matcher named = at(NAMED_CLASS);
      char c = named == null ? source.charAt(position++) : 0;
      if (named != null) {
        out.append(CLASSES.getOrDefault(named.group(1), named.group()));
      } else if (c == '\\') {
        readEscape(true);
      } else if (c == '['
          && Stream.of(".", "=", ":<", ":>").anyMatch(mark -> source.startsWith(mark, position))) {
        throw SqlException.unsupported("a collating element in a regular expression");
      } else {
        out.append(
                c == '[' || c == ']' || (c == '-' && source.startsWith("]", position)) ? "\\" : "")
            .append(c);
      }
    }
    position++;
    out.append(negated && linewise ? "\\n]" : "]");
  }

  private void readEscape(boolean inBracket) {
    Matcher code = at(CODE);
    if (code != null) {
      out.append("\\x{").append(code.group().substring(1)).append('}');
      return;
    }
    if (position == source.length()) {
      throw invalid("invalid escape \\ sequence");
    }
    char c = source.charAt(position++);
    String word = requireNonNull(CLASSES.get("word"));
    out.append(
        switch (c) {
          case 'w' -> inBracket ? word : "[" + word + "]";
          case 'W' -> inBracket ? "\\W" : "[^" + word + "]";
          case 'y' -> "\\b";
          case 'Y' -> "\\B";
          case 'm' ->
              wordEdge(
                  position < source.length()
                      && (isWord(source.charAt(position))
                          || source.startsWith("\\w", position)
                          || source.startsWith("(", position)));
          case 'M' ->
              wordEdge(
                  position > 2
                      && (isWord(source.charAt(position - 3))
                          || source.startsWith("\\w+", position - 5)
                          || source.charAt(position - 3) == ')'));
          case 'Z' -> "\\z";
          case 'b' -> "\\x08";
          case 'B' -> "\\\\";
          case 'e' -> "\\x1B";
          case 'A', 'a', 'd', 'D', 'f', 'n', 'r', 's', 'S', 't', 'v' -> "\\" + c;
          default -> {
            if (Character.isDigit(c)) {
              throw SqlException.unsupported("a back reference in a regular expression");
            }
            if (Character.isLetter(c)) {
              throw invalid("invalid escape \\ sequence");
            }
            yield c < 0x80 ? "\\" + c : Character.toString(c);
          }
        });
  }

  /**
   * RE2 knows only a boundary, which is a word's start or end if the word is spelt out beside it.
   */
  private static String wordEdge(boolean besideWord) {
    if (!besideWord) {
      throw SqlException.unsupported("\\m or \\M that is not beside a word");
    }
    return "\\b";
  }

  private static boolean isWord(char c) {
    return c < 0x80 && Character.isLetterOrDigit(c);
  }

  /** Consumes a match at the position, if there is one. */
  private @Nullable Matcher at(Pattern token) {
    Matcher matcher = token.matcher(source).region(position, source.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }
}
