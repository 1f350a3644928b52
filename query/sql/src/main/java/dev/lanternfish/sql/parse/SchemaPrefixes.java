package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.Mention;
import java.util.ArrayList;
import java.util.List;

/** Finds where a query's columns name a table's schema, as in {@code sales.orders.id}. */
public final class SchemaPrefixes {
  private SchemaPrefixes() {}

  /** Each schema with its dot. None if the table's name alone could mean something else. */
  public static List<CallPlaces.Span> of(String sql, Mention table) {
    List<Token> tokens = Lexer.tokens(sql);
    List<CallPlaces.Span> prefixes = new ArrayList<>();
    for (int i = 0; i < tokens.size(); i++) {
      Token name = tokens.get(i);
      if (!name.isWordOrName()
          || !name.text().equals(table.name().name())
          || (name.start() >= table.start() && name.start() < table.end())) {
        continue;
      }
      if (!tokens.get(i + 1).is(".")) {
        return List.of();
      }
      if (tokens.get(i - 1).is(".")) {
        prefixes.add(new CallPlaces.Span(tokens.get(i - 2).start(), name.start()));
      }
    }
    return prefixes;
  }
}
