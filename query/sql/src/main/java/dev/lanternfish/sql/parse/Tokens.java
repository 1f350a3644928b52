package dev.lanternfish.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SyntaxException;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.parse.Token.Type;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A cursor over a text's tokens, and the small rules that every part of the grammar uses. */
final class Tokens {
  private static final int MAX_QUOTED_CHARACTERS = 70;

  private final String sql;
  private final List<Token> tokens;

  /** For each opening parenthesis, the index of the one that closes it, or of END. */
  private final int[] closing;

  private final Mentions mentions = new Mentions();
  private int index;
  private int depth;

  Tokens(String sql) {
    this.sql = sql;
    this.tokens = Lexer.tokens(sql);
    this.closing = new int[tokens.size()];
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < closing.length; i++) {
      closing[i] = closing.length - 1;
      if (tokens.get(i).is("(")) {
        open.push(i);
        StatementLimits.checkDepth(open.size());
      } else if (tokens.get(i).is(")") && !open.isEmpty()) {
        closing[open.pop()] = i;
      }
    }
  }

  int taken() {
    return index;
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int ahead) {
    return tokens.get(Math.min(index + ahead, tokens.size() - 1));
  }

  /** How far ahead the token lies that follows the parentheses opening at {@code ahead}. */
  int afterParentheses(int ahead) {
    return closing[index + ahead] + 1 - index;
  }

  Token next() {
    Token token = peek();
    index = Math.min(index + 1, tokens.size() - 1);
    return token;
  }

  boolean at(Type type) {
    return peek().type() == type;
  }

  /** Whether the next tokens are these, in this order. */
  boolean at(String... sequence) {
    for (int i = 0; i < sequence.length; i++) {
      if (!peek(i).is(sequence[i])) {
        return false;
      }
    }
    return true;
  }

  boolean atStatementEnd() {
    return at(";") || at(Type.END);
  }

  boolean accept(String... sequence) {
    boolean found = at(sequence);
    if (found) {
      index += sequence.length;
    }
    return found;
  }

  boolean acceptAny(String... choices) {
    return Arrays.stream(choices).anyMatch(this::accept);
  }

  void expect(String... sequence) {
    for (String expected : sequence) {
      if (!accept(expected)) {
        throw syntaxError();
      }
    }
  }

  String expect(Type type) {
    if (!at(type)) {
      throw syntaxError();
    }
    return next().text();
  }

  /** Refuses valid PostgreSQL that we lack, if it comes next. */
  void refuse(String... sequence) {
    if (at(sequence)) {
      throw SqlException.unsupported(Ascii.toUpperCase(String.join(" ", sequence)));
    }
  }

  void refuseAny(Set<String> words, String after) {
    if (peek().isIn(words)) {
      throw SqlException.unsupported((after + " " + Ascii.toUpperCase(peek().text())).strip());
    }
  }

  /** Whether a table or column name comes next. */
  boolean atName() {
    Token token = peek();
    return token.isWordOrName()
        && !token.isIn(Keywords.RESERVED)
        && !token.isIn(Keywords.FUNCTION_ONLY);
  }

  String name() {
    if (!atName()) {
      throw syntaxError();
    }
    return next().text();
  }

  /** A name in a place where even reserved words may stand. */
  String label() {
    if (!peek().isWordOrName()) {
      throw syntaxError();
    }
    return next().text();
  }

  QualifiedName qualifiedName() {
    return QualifiedName.of(dottedName());
  }

  /** The parts of a name such as {@code a.b.c}. */
  List<String> dottedName() {
    List<String> parts = new ArrayList<>(List.of(name()));
    while (accept(".")) {
      parts.add(label());
    }
    return parts;
  }

  /** The name of a schema that is not a catalog's. */
  String ownSchema() {
    String name = name();
    if (at(".")) {
      throw SqlException.unsupported("this statement on a catalog's schema");
    }
    return name;
  }

  String string() {
    return expect(Type.STRING);
  }

  int integer() {
    int sign = accept("-") ? -1 : 1;
    Integer value = at(Type.NUMBER) ? Ints.tryParse(peek().text()) : null;
    if (value == null) {
      throw syntaxError();
    }
    next();
    return sign * value;
  }

  /** One or more items between commas. */
  <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    return List.copyOf(items);
  }

  <T> T parenthesized(Supplier<T> content) {
    expect("(");
    T result = content.get();
    expect(")");
    return result;
  }

  <T> List<T> parenthesizedList(Supplier<T> item) {
    return parenthesized(() -> list(item));
  }

  /** Names in parentheses, or none if no parenthesis comes next. */
  List<String> optionalNames() {
    return at("(") ? parenthesizedList(this::name) : List.of();
  }

  /** Parses a rule that may contain itself. */
  <T> T nested(Supplier<T> rule) {
    StatementLimits.checkDepth(++depth);
    T result = rule.get();
    depth--;
    return result;
  }

  /** Checks a chain that is parsed in a loop but makes a tree of that depth. */
  void checkChain(int length) {
    StatementLimits.checkDepth(depth + length);
  }

  /** The text from that token up to the last one consumed. */
  String textFrom(Token first) {
    return sql.substring(first.start(), offset());
  }

  /** Where the last token that was taken ends. */
  int offset() {
    return tokens.get(index - 1).end();
  }

  Mentions mentions() {
    return mentions;
  }

  SqlException syntaxError() {
    Token token = peek();
    if (token.type() == Type.END) {
      return new SyntaxException("syntax error at end of input", sql, token.start());
    }
    // A string may be a password or a ticket's text.
    String near = token.type() == Type.STRING ? "'...'" : sql.substring(token.start(), token.end());
    return new SyntaxException(
        "syntax error at or near \"" + Ascii.truncate(near, MAX_QUOTED_CHARACTERS, "...") + "\"",
        sql,
        token.start());
  }
}
