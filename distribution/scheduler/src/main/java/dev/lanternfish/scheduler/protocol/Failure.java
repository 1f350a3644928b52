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
    /** The store refused the node. It may serve another. */
    STORE_REFUSED,
    /** The node got no answer from the store, and any statement's tasks there would wait too. */
    STORE_SILENT
  }

  /** Sorts what was thrown on a node, or while talking to it. */
  public static Failure of(Throwable thrown, Peer node) {
    SqlException error = SqlException.from(thrown);
    if (error instanceof PeerLostException lost) {
      return new Failure(
          Cause.NODE_LOST, lost.peer(), error.state(), String.valueOf(error.getMessage()));
    }
    Cause cause = Cause.STATEMENT;
    if (error instanceof StoreException store && store.state() == SqlState.IO_ERROR) {
      cause = store.isUnclear() ? Cause.STORE_SILENT : Cause.STORE_REFUSED;
    }
    return new Failure(cause, node, error.state(), String.valueOf(error.getMessage()));
  }

  public boolean retryable() {
    return cause != Cause.STATEMENT;
  }

  public SqlException toException() {
    return new SqlException(state, message);
  }
}
