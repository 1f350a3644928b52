package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.sql.statement.TransactionStatement.Isolation;
import dev.lanternfish.sql.statement.TransactionStatement.Modes;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Statements that start and end transactions. */
final class TransactionParser {
  private final Tokens tokens;

  TransactionParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Optional<Statement> statement() {
    if (command("begin") || tokens.accept("start", "transaction")) {
      return Optional.of(new TransactionStatement.Begin(modes()));
    }
    if (command("commit", "end")) {
      return Optional.of(new TransactionStatement.Commit());
    }
    if (command("rollback", "abort")) {
      return Optional.of(
          tokens.accept("to")
              ? new TransactionStatement.RollbackToSavepoint(savepoint())
              : new TransactionStatement.Rollback());
    }
    if (tokens.accept("savepoint")) {
      return Optional.of(new TransactionStatement.Savepoint(tokens.name()));
    }
    if (tokens.accept("release")) {
      return Optional.of(new TransactionStatement.ReleaseSavepoint(savepoint()));
    }
    boolean session = tokens.accept("set", "session", "characteristics", "as", "transaction");
    if (session || tokens.accept("set", "transaction")) {
      tokens.refuseAny(Set.of("snapshot"), "SET TRANSACTION");
      return Optional.of(new TransactionStatement.SetTransaction(modes(), session));
    }
    return Optional.empty();
  }

  private boolean command(String... spellings) {
    boolean found = tokens.acceptAny(spellings);
    if (found) {
      tokens.acceptAny("work", "transaction");
      tokens.refuse("and", "chain");
      tokens.refuseAny(Set.of("prepared"), "two-phase");
    }
    return found;
  }

  private String savepoint() {
    tokens.accept("savepoint");
    return tokens.name();
  }

  private Modes modes() {
    Isolation isolation = null;
    Boolean readOnly = null;
    while (!tokens.atStatementEnd()) {
      if (tokens.accept("isolation", "level")) {
        isolation = isolation();
      } else if (tokens.accept("read", "only")) {
        readOnly = true;
      } else if (tokens.accept("read", "write")) {
        readOnly = false;
      } else if (!tokens.accept("not", "deferrable") && !tokens.acceptAny("deferrable", ",")) {
        throw tokens.syntaxError();
      }
    }
    return new Modes(isolation, readOnly);
  }

  private Isolation isolation() {
    for (Isolation level : Isolation.values()) {
      if (tokens.accept(level.name().toLowerCase(Locale.ROOT).split("_"))) {
        return level;
      }
    }
    throw tokens.syntaxError();
  }
}
