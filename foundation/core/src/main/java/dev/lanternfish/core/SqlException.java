package dev.lanternfish.core;

import com.google.common.base.Throwables;
import org.jspecify.annotations.Nullable;

/** A failure as a client sees it: a SQLSTATE and a message that names the cause. */
public class SqlException extends RuntimeException {
  private final SqlState state;

  public SqlException(SqlState state, String message) {
    this(state, message, null);
  }

  public SqlException(SqlState state, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.state = state;
  }

  public static SqlException unsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /**
   * The first SqlException or lack of memory or stack among the causes, or else an internal error.
   */
  public static SqlException from(Throwable failure) {
    Heap.noteFailure(failure);
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof SqlException found) {
        return found;
      }
      if (cause instanceof OutOfMemoryError) {
        return Heap.shortage(failure);
      }
      if (cause instanceof StackOverflowError) {
        return new SqlException(
            SqlState.STATEMENT_TOO_COMPLEX, "the statement is nested too deeply", failure);
      }
    }
    return new SqlException(
        SqlState.INTERNAL_ERROR, "internal error: " + Throwables.getRootCause(failure), failure);
  }

  public SqlState state() {
    return state;
  }
}
