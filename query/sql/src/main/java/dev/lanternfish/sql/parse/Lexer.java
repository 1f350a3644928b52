package dev.lanternfish.sql.parse;

import com.google.common.base.Ascii;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SyntaxException;
import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.parse.Token.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into tokens by PostgreSQL's lexical rules. */
final class Lexer {

  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String DIGITS = "\\d++(?:_\\d++)*+";
  private static final Pattern NUMBER =
      Pattern.compile(
          "0[xX](?:_?\\p{XDigit})++|0[oO](?:_?[0-7])++|0[bB](?:_?[01])++|"
              + "(D(\\.(D)?+)?+|\\.D)([eE][+-]?D)?".replace("D", DIGITS));
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d++");
  private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$([\\p{L}_][\\p{L}\\d_]*+)?\\$");

  /** Two strings with only white space and a line break between them are one string. */
  private static final Pattern CONTINUATION = Pattern.compile("[ \\t\\f]*+[\\r\\n]\\s*+'");

  private final String sql;
  private final Matcher matcher;
  private int position;

  /** Where the token or comment being read began. */
  private int start;

  private Lexer(String sql) {
    this.sql = sql;
    this.matcher = NUMBER.matcher(sql);
  }

  /** The last token is END. */
  static List<Token> tokens(String sql) {
    StatementLimits.check(sql.length(), StatementLimits.MAX_CHARACTERS, "characters");
    Lexer lexer = new Lexer(sql);
    List<Token> tokens = new ArrayList<>();
    for (lexer.skipBlanks(); lexer.position < sql.length(); lexer.skipBlanks()) {
      tokens.add(lexer.next());
      StatementLimits.check(tokens.size(), StatementLimits.MAX_TOKENS, "tokens");
    }
    tokens.add(new Token(Type.END, "", sql.length(), sql.length()));
    return tokens;
  }

  private Token next() {
    char first = sql.charAt(position);
    if (first == '\'') {
      return token(Type.STRING, string(false));
    }
    if (first == '"') {
      String name = quoted('"', false, "quoted identifier");
      if (name.isEmpty()) {
        throw error("zero-length delimited identifier");
      }
      return token(Type.QUOTED_NAME, Texts.cutName(name));
    }
    if (startsWord(first)) {
      return wordOrPrefixedString();
    }
    if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      return operator();
    }
    if (first == '$' && consume(DOLLAR_QUOTE)) {
      return dollarQuoted();
    }
    if (first == '$' ? consume(PARAMETER) : (isDigit(first) || first == '.') && consume(NUMBER)) {
      if (startsWord(peek())) {
        throw error("trailing junk after numeric literal");
      }
      String digits = matcher.group().replace("_", "");
      boolean otherBase = digits.length() > 2 && "xXoObB".indexOf(digits.charAt(1)) >= 0;
      return token(
          first == '$' ? Type.PARAMETER : Type.NUMBER,
          otherBase ? Decimals.parse(digits).toString() : digits);
    }
    position += sql.startsWith("::", start) || sql.startsWith(":=", start) ? 2 : 1;
    return token(Type.PUNCTUATION, sql.substring(start, position));
  }

  private Token wordOrPrefixedString() {
    while (startsWord(peek()) || isDigit(peek()) || peek() == '$') {
      position++;
    }
    String word = Ascii.toLowerCase(sql.substring(start, position));
    if (peek() == '\'' && word.equals("e")) {
      return token(Type.STRING, string(true));
    }
    if (peek() == '\'' && word.equals("n")) {
      return token(Type.WORD, "bpchar");
    }
    if (peek() == '\'' && (word.equals("b") || word.equals("x"))) {
      throw SqlException.unsupported("a bit string");
    }
    if (word.equals("u") && (sql.startsWith("&'", position) || sql.startsWith("&\"", position))) {
      throw SqlException.unsupported("U& quoting");
    }
    return token(Type.WORD, Texts.cutName(word));
  }

  private Token operator() {
    while (OPERATOR_CHARACTERS.indexOf(peek()) >= 0 && !atComment()) {
      position++;
      StatementLimits.check(position - start, Texts.MAX_NAME_BYTES, "characters in an operator");
    }
    // In "a=-1" the sign belongs to the operand, but "?-" is an operator of its own.
    if (sql.substring(start, position).chars().allMatch(c -> "+-*/<>=".indexOf(c) >= 0)) {
      while (position > start + 1 && "+-".indexOf(sql.charAt(position - 1)) >= 0) {
        position--;
      }
    }
    String text = sql.substring(start, position);
    return switch (text) {
      case "=>" -> token(Type.PUNCTUATION, text);
      case "!=" -> token(Type.OPERATOR, "<>");
      default -> token(Type.OPERATOR, text);
    };
  }

  private Token dollarQuoted() {
    String tag = sql.substring(start, position);
    StatementLimits.check(tag.length(), Texts.MAX_NAME_BYTES, "characters in a dollar quote's tag");
    int end = sql.indexOf(tag, position);
    if (end < 0) {
      throw error("unterminated dollar-quoted string");
    }
    String text = sql.substring(position, end);
    position = end + tag.length();
    return token(Type.STRING, text);
  }

  private String string(boolean escapes) {
    StringBuilder text = new StringBuilder(quoted('\'', escapes, "quoted string"));
    while (Character.isWhitespace(peek()) && consume(CONTINUATION)) {
      position--;
      text.append(quoted('\'', escapes, "quoted string"));
    }
    return escapes ? Escapes.decode(text.toString()) : text.toString();
  }

  /** Undoubles the quotes, and leaves backslash escapes as they are. */
  private String quoted(char quote, boolean escapes, String what) {
    StringBuilder text = new StringBuilder();
    for (position++; position < sql.length(); ) {
      char next = sql.charAt(position++);
      if (next == quote && peek() != quote) {
        return text.toString();
      }
      text.append(next);
      if (next == quote) {
        position++;
      } else if (escapes && next == '\\') {
        text.append(peek());
        position++;
      }
    }
    throw error("unterminated " + what);
  }

  private void skipBlanks() {
    while (true) {
      start = position;
      if (" \t\n\r\f".indexOf(peek()) >= 0) {
        position++;
      } else if (!atComment()) {
        return;
      } else if (peek() == '/') {
        skipBlockComment();
      } else {
        while (position < sql.length() && peek() != '\n' && peek() != '\r') {
          position++;
        }
      }
    }
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (position >= sql.length()) {
        throw error("unterminated /* comment");
      }
      int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
      depth += change;
      position += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private boolean atComment() {
    return sql.startsWith("--", position) || sql.startsWith("/*", position);
  }

  private boolean consume(Pattern pattern) {
    boolean found = matcher.usePattern(pattern).region(position, sql.length()).lookingAt();
    if (found) {
      position = matcher.end();
    }
    return found;
  }

  private char peek() {
    return position < sql.length() ? sql.charAt(position) : '\0';
  }

  private Token token(Type type, String text) {
    return new Token(type, text, start, position);
  }

  private static boolean startsWord(char c) {
    return Ascii.isLowerCase(c) || Ascii.isUpperCase(c) || c == '_' || c > Ascii.MAX;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private SqlException error(String message) {
    return new SyntaxException(message, sql, start);
  }
}
