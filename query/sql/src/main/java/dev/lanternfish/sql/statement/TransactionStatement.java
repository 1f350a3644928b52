package dev.lanternfish.sql.statement;

import org.jspecify.annotations.Nullable;

/** Statements that start and end transactions. */
public sealed interface TransactionStatement extends Statement {
  enum Isolation {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }

  /** Each part is null where the statement does not say. */
  record Modes(@Nullable Isolation isolation, @Nullable Boolean readOnly) {}

  record Begin(Modes modes) implements TransactionStatement {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code session}. */
  record SetTransaction(Modes modes, boolean session) implements TransactionStatement {}

  record Commit() implements TransactionStatement {}

  record Rollback() implements TransactionStatement {}

  record Savepoint(String name) implements TransactionStatement {}

  record ReleaseSavepoint(String name) implements TransactionStatement {}

  record RollbackToSavepoint(String name) implements TransactionStatement {}
}
