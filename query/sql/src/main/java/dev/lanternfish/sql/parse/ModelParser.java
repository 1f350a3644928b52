package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Statements about gateways and models. */
final class ModelParser {
  private final Tokens tokens;

  ModelParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Optional<Statement> statement() {
    if (tokens.accept("clear", "model", "cache")) {
      return Optional.of(
          new ModelStatement.ClearModelCache(tokens.accept("for", "model") ? tokens.name() : null));
    }
    boolean gateway = tokens.peek(1).is("gateway");
    String object = gateway ? "gateway" : "model";
    if (tokens.accept("create", object)) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      String name = tokens.name();
      tokens.expect("with");
      Map<String, String> options = OptionParser.options(tokens);
      return Optional.of(
          gateway
              ? new ModelStatement.CreateGateway(name, ifNotExists, options)
              : new ModelStatement.CreateModel(name, ifNotExists, options));
    }
    if (tokens.accept("alter", object)) {
      String name = tokens.name();
      if (!gateway && tokens.accept("set", "default")) {
        return Optional.of(new ModelStatement.SetDefaultModel(name));
      }
      if (!gateway && tokens.accept("add", "gateway")) {
        String added = tokens.name();
        return Optional.of(
            new ModelStatement.AddToPool(
                name, added, tokens.accept("with") ? OptionParser.options(tokens) : Map.of()));
      }
      if (!gateway && tokens.accept("drop", "gateway")) {
        return Optional.of(new ModelStatement.DropFromPool(name, tokens.name()));
      }
      List<String> reset = List.of();
      Map<String, String> options = Map.of();
      if (tokens.accept("reset")) {
        reset = tokens.parenthesizedList(tokens::label);
      } else {
        tokens.expect("set");
        options = OptionParser.options(tokens);
      }
      return Optional.of(
          gateway
              ? new ModelStatement.AlterGateway(name, options, reset)
              : new ModelStatement.AlterModel(name, options, reset));
    }
    if (tokens.accept("drop", object)) {
      boolean ifExists = tokens.accept("if", "exists");
      return Optional.of(
          gateway
              ? new ModelStatement.DropGateway(tokens.name(), ifExists)
              : new ModelStatement.DropModel(tokens.name(), ifExists));
    }
    return Optional.empty();
  }
}
