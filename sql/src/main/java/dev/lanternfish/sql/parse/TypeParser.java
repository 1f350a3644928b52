package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.syntax.TypeName;
import java.util.List;
import java.util.Set;

/** Type names, including those that SQL spells with several words. */
final class TypeParser {
  static final Set<String> INTERVAL_FIELDS = Keywords.words("year month day hour minute second");
  private static final int MAX_REAL_BITS = 24;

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
      return new TypeName(tokens.label(), modifiers(tokens), false);
    }
    if (tokens.accept("double", "precision")) {
      return TypeName.of("float8");
    }
    String word = tokens.name();
    boolean character = word.equals("char") || word.equals("character");
    boolean varying = character && tokens.accept("varying");
    if (word.equals("interval")) {
      tokens.refuseAny(INTERVAL_FIELDS, "type INTERVAL");
    }
    List<Integer> modifiers = modifiers(tokens);
    if (character && !varying) {
      return new TypeName("bpchar", modifiers.isEmpty() ? List.of(1) : modifiers, false);
    }
    if (word.equals("float")) {
      return TypeName.of(
          !modifiers.isEmpty() && modifiers.getFirst() <= MAX_REAL_BITS ? "float4" : "float8");
    }
    String name =
        switch (word) {
          case "char", "character" -> "varchar";
          case "smallint" -> "int2";
          case "int", "integer" -> "int4";
          case "bigint" -> "int8";
          case "real" -> "float4";
          case "dec", "decimal" -> "numeric";
          case "boolean" -> "bool";
          case "time", "timestamp" -> withTimeZone(tokens) ? word + "tz" : word;
          default -> word;
        };
    return new TypeName(name, modifiers, false);
  }

  private static boolean withTimeZone(Tokens tokens) {
    return !tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone");
  }

  private static List<Integer> modifiers(Tokens tokens) {
    return tokens.at("(") ? tokens.parenthesizedList(tokens::integer) : List.of();
  }
}
