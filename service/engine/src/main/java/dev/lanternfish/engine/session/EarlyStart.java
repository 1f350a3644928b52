package dev.lanternfish.engine.session;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.StatementTracker;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.sql.statement.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A query that began at its Parse, since its Execute had already arrived. Its audit record is then
 * written beside the one read of the catalog that the two share, see {@link PipelinedRead}. For the
 * session's thread only.
 */
final class EarlyStart {
  private record Begun(Statement statement, TrackedStatement tracked) {}

  private final StatementTracker tracker;
  private @Nullable Begun begun;

  EarlyStart(StatementTracker tracker) {
    this.tracker = tracker;
  }

  void keep(Statement statement, TrackedStatement tracked) {
    abandon();
    begun = new Begun(statement, tracked);
  }

  /** Empty unless it is this very statement that has begun, and not just an equal one. */
  @SuppressWarnings("ReferenceEquality")
  Optional<TrackedStatement> take(Statement statement) {
    if (begun instanceof Begun own && own.statement() == statement) {
      begun = null;
      return Optional.of(own.tracked());
    }
    return Optional.empty();
  }

  /** Ends one whose Bind failed, or whose Execute was for another portal. */
  void abandon() {
    if (begun instanceof Begun unused) {
      begun = null;
      tracker.end(
          unused.tracked(),
          new SqlException(SqlState.QUERY_CANCELED, "the query was prepared, but not run"));
    }
  }
}
