package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.syntax.TypeName;
import java.util.List;
import java.util.Set;

/** Type names, including those that SQL spells with several words. */
final class TypeParser {
  static final Set<String> INTERVAL_FIELDS = Keywords.words("year month day hour minute second");

  private TypeParser() {}

  static TypeName type(Tokens tokens) {
    TypeName element = elementType(tokens);
    boolean array = tokens.accept("array");
    while (tokens.accept("[")) {
      array = true;
      if (!tokens.at("]")) {
        tokens.integer();
      }
      tokens.expect("]");
    }
    return new TypeName(element.name(), element.modifiers(), array);
  }

  /** Whether a type and then a string come next, as in {@code date '2027-01-04'}. */
  static boolean atTypedLiteral(Tokens tokens) {
    int ahead = tokens.at("pg_catalog", ".") ? 3 : 1;
    if (tokens.at("double", "precision") || tokens.at("character", "varying")) {
      ahead++;
    }
    if (tokens.peek(ahead).is("(")) {
      ahead = tokens.afterParentheses(ahead);
    }
    if (tokens.peek(ahead + 1).is("time") && tokens.peek(ahead + 2).is("zone")) {
      ahead += tokens.peek(ahead).is("with") || tokens.peek(ahead).is("without") ? 3 : 0;
    }
    return tokens.atName() && tokens.peek(ahead).type() == Token.Type.STRING;
  }

  private static TypeName elementType(Tokens tokens) {
    if (tokens.accept("pg_catalog", ".") || tokens.at(Token.Type.QUOTED_NAME)) {
      String name = tokens.label();
      return name.equals("char")
          ? TypeName.of(TypeName.ONE_BYTE)
          : new TypeName(name, modifiers(tokens), false);
    }
    tokens.accept("national");
    String name = tokens.accept("nchar") ? "char" : tokens.name();
    if (tokens.at(name.equals("double") ? "precision" : "varying")) {
      name += " " + tokens.next().text();
    }
    if (name.equals("interval")) {
      tokens.refuseAny(INTERVAL_FIELDS, "type INTERVAL");
    }
    List<Integer> modifiers = modifiers(tokens);
    if (!tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone")) {
      name += " with time zone";
    }
    return new TypeName(name, modifiers, false);
  }

  private static List<Integer> modifiers(Tokens tokens) {
    return tokens.at("(") ? tokens.parenthesizedList(tokens::integer) : List.of();
  }
}
