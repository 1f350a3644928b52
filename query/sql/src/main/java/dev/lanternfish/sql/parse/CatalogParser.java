package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Statements that define other systems' catalogs. */
final class CatalogParser {
  private final Tokens tokens;

  CatalogParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Optional<Statement> statement() {
    if (tokens.accept("create", "catalog")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      String name = tokens.name();
      tokens.expect("with");
      return Optional.of(
          new SchemaStatement.CreateCatalog(name, ifNotExists, OptionParser.options(tokens)));
    }
    if (tokens.accept("alter", "catalog")) {
      String name = tokens.name();
      if (tokens.accept("reset")) {
        return Optional.of(
            new SchemaStatement.AlterCatalog(
                name, Map.of(), tokens.parenthesizedList(tokens::label)));
      }
      tokens.expect("set");
      return Optional.of(
          new SchemaStatement.AlterCatalog(name, OptionParser.options(tokens), List.of()));
    }
    if (tokens.accept("drop", "catalog")) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(
          new SchemaStatement.DropCatalog(
              tokens.name(), ifExists, !tokens.accept("restrict") && tokens.accept("cascade")));
    }
    return Optional.empty();
  }
}
