package dev.lanternfish.engine.activity;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A cancel that nobody asked for at the time. */
public final class StatementTimeout extends SqlException {
  StatementTimeout() {
    super(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  }
}
