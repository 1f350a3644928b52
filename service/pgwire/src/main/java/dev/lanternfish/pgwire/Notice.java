package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlState;

/** A message that does not end a statement. */
public record Notice(Severity severity, SqlState state, String message) {
  public enum Severity {
    NOTICE,
    WARNING
  }

  public static Notice of(String message) {
    return new Notice(Severity.NOTICE, SqlState.SUCCESSFUL_COMPLETION, message);
  }

  public static Notice warning(SqlState state, String message) {
    return new Notice(Severity.WARNING, state, message);
  }
}
