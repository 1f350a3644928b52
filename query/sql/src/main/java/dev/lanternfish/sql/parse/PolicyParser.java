package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP POLICY. */
record PolicyParser(Tokens tokens, ExpressionParser expressions) {
  Optional<Statement> statement() {
    if (tokens.accept("create", "policy")) {
      return Optional.of(
          new SchemaStatement.CreatePolicy(
              tokens.name(), table(), restrictive(), command(), parts()));
    }
    if (tokens.accept("alter", "policy")) {
      String name = tokens.name();
      QualifiedName table = table();
      return Optional.of(
          tokens.accept("rename", "to")
              ? new SchemaStatement.RenamePolicy(name, table, tokens.name())
              : new SchemaStatement.AlterPolicy(name, table, parts()));
    }
    if (tokens.accept("drop", "policy")) {
      boolean ifExists = tokens.accept("if", "exists");
      Statement drop = new SchemaStatement.DropPolicy(tokens.name(), table(), ifExists);
      tokens.acceptAny("cascade", "restrict");
      return Optional.of(drop);
    }
    return Optional.empty();
  }

  private QualifiedName table() {
    tokens.expect("on");
    return tokens.qualifiedName();
  }

  private boolean restrictive() {
    if (!tokens.accept("as") || tokens.accept("permissive")) {
      return false;
    }
    tokens.expect("restrictive");
    return true;
  }

  private @Nullable Privilege command() {
    if (!tokens.accept("for") || tokens.accept("all")) {
      return null;
    }
    if (!tokens.peek().isIn(Set.of("select", "insert", "update", "delete"))) {
      throw tokens.syntaxError();
    }
    return Privilege.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
  }

  private SchemaStatement.PolicyParts parts() {
    return new SchemaStatement.PolicyParts(
        tokens.accept("to") ? tokens.list(this::role) : List.of(),
        tokens.accept("using") ? tokens.parenthesized(this::condition) : null,
        tokens.accept("with", "check") ? tokens.parenthesized(this::condition) : null);
  }

  private String role() {
    tokens.refuseAny(Set.of("current_user", "current_role", "session_user"), "a policy for");
    return tokens.name();
  }

  private String condition() {
    Token first = tokens.peek();
    expressions.expression();
    return tokens.textFrom(first);
  }
}
