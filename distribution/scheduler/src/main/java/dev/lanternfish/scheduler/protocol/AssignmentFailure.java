package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.ScratchException;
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
public record AssignmentFailure(Cause cause, Peer node, SqlState state, String message) {
  public enum Cause {
    /** It would fail the same way anywhere. */
    STATEMENT,
    NODE_LOST,
    /** The store refused the node. It may serve another. */
    STORE_REFUSED,
    /** The node got no answer from the store, and any statement's tasks there would wait too. */
    STORE_SILENT,
    STORE_FULL,
    /** The node's own disk is full or faulty. */
    DISK;

    /** Whether it is trouble with the store that is no fault of the work, so a job waits for it. */
    public boolean passes() {
      return this == STORE_SILENT || this == STORE_FULL;
    }
  }

  /** Sorts what was thrown on a node, or while talking to it. */
  public static AssignmentFailure of(Throwable thrown, Peer node) {
    SqlException error = SqlException.from(thrown);
    if (error instanceof PeerLostException lost) {
      return new AssignmentFailure(
          Cause.NODE_LOST, lost.peer(), error.state(), String.valueOf(error.getMessage()));
    }
    // A node that is stopping turns requests away.
    Cause cause = error.state() == SqlState.CANNOT_CONNECT_NOW ? Cause.NODE_LOST : causeOf(error);
    String where = cause == Cause.DISK ? " (on node " + node.name() + ")" : "";
    return new AssignmentFailure(cause, node, error.state(), error.getMessage() + where);
  }

  /** Whether the store, or a commit's unknown outcome, may be all that is wrong. */
  public static boolean passes(SqlException error) {
    return causeOf(error).passes() || error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
  }

  private static Cause causeOf(SqlException error) {
    if (!(error instanceof StoreException store)) {
      return error instanceof ScratchException ? Cause.DISK : Cause.STATEMENT;
    }
    return switch (store.state()) {
      case IO_ERROR -> store.isUnclear() ? Cause.STORE_SILENT : Cause.STORE_REFUSED;
      case DISK_FULL -> Cause.STORE_FULL;
      default -> Cause.STATEMENT;
    };
  }

  public boolean retryable() {
    return cause != Cause.STATEMENT;
  }

  public SqlException toException() {
    return new SqlException(state, message);
  }

  /** The error once the work has been lost too often. */
  public SqlException toFinalException() {
    return cause == Cause.NODE_LOST ? toRetryableException() : toException();
  }

  public SqlException toRetryableException() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "%s; the statement could not go on and has changed nothing, so it can be run again"
            .formatted(message));
  }
}
