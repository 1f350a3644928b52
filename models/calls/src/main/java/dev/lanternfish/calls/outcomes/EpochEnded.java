package dev.lanternfish.calls.outcomes;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** The coordinator has given up an epoch's tasks, or this worker has given up the coordinator. */
public final class EpochEnded extends SqlException {
  EpochEnded() {
    super(SqlState.SERIALIZATION_FAILURE, "the statement's table of outcomes has been closed");
  }
}
