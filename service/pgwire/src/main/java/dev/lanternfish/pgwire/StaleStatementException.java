package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A prepared statement's columns are no longer those that the client was told of. */
public final class StaleStatementException extends SqlException {
  /** Drivers prepare the statement again when an error names this routine of PostgreSQL's. */
  static final String ROUTINE = "RevalidateCachedQuery";

  public StaleStatementException() {
    super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
