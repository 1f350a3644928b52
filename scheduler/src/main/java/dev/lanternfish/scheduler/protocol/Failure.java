package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.store.StoreException;

/**
 * Why an assignment failed.
 *
 * @param node the one to blame, unless the statement itself is
 */
public record Failure(Cause cause, Peer node, SqlState state, String message) {
  public enum Cause {
    /** It would fail the same way anywhere. */
    STATEMENT,
    NODE_LOST,
    /** The node could not use the store. Another may be able to. */
    STORE
  }

  /** Sorts what was thrown on a node, or while talking to it. */
  public static Failure of(Throwable thrown, Peer node) {
    SqlException error = SqlException.from(thrown);
    if (error instanceof PeerLostException lost) {
      return new Failure(
          Cause.NODE_LOST, lost.peer(), error.state(), String.valueOf(error.getMessage()));
    }
    boolean store = error instanceof StoreException && error.state() == SqlState.IO_ERROR;
    return new Failure(
        store ? Cause.STORE : Cause.STATEMENT,
        node,
        error.state(),
        String.valueOf(error.getMessage()));
  }

  public boolean retryable() {
    return cause != Cause.STATEMENT;
  }

  public SqlException toException() {
    return new SqlException(state, message);
  }
}
