package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/**
 * Another transaction has committed something that this one relied on not happening. Nothing of
 * this one is committed, and running it again on a newer snapshot may succeed.
 */
public final class ConflictException extends SqlException {
  public ConflictException(String message) {
    super(SqlState.SERIALIZATION_FAILURE, message);
  }

  /** A step that was allowed when it was staged, and that a newer catalog refuses. */
  ConflictException(SqlException refusal) {
    super(refusal.state(), String.valueOf(refusal.getMessage()), refusal);
  }

  static ConflictException on(TableName table) {
    return new ConflictException(
        "could not serialize access due to a concurrent change of table \"" + table + "\"");
  }
}
