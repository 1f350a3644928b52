package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The errors of a statement that reads rows through a policy, or a view whose tables its user may
 * not read.
 */
final class HiddenRows {
  /**
   * The errors that no row behind a barrier can word. They come from model calls and from writing,
   * which both stand above it, or from the loss of a node.
   */
  private static final Set<SqlState> TELL_OF_NO_ROW =
      Set.of(
          SqlState.EXTERNAL_ROUTINE_EXCEPTION,
          SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          SqlState.NOT_NULL_VIOLATION,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.CONNECTION_FAILURE,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.QUERY_CANCELED);

  private HiddenRows() {}

  static SqlException refusalOf(QualifiedName view) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        """
        permission denied for view %1$s: its model calls would tell you of rows or columns that \
        you may not read. Its owner can run CREATE MATERIALIZED VIEW %1$s_stored AS TABLE %2$s and \
        grant you that, or call models only in its outermost select list, on columns that it also shows\
        """
            .formatted(view.name(), view));
  }

  /**
   * Takes a step that reads hidden rows. An error keeps its SQLSTATE and loses its message, which
   * may quote a value or name a file. Operators do not say on which side of the barrier they
   * failed, so that goes for the reader's own expressions too.
   */
  static <T extends @Nullable Object> T withoutMessages(
      TrackedStatement statement, Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException thrown) {
      statement.checkNotCancelled();
      SqlException error = SqlException.from(thrown);
      if (TELL_OF_NO_ROW.contains(error.state())
          || AssignmentFailure.passes(error)
          || isViolationOfPolicy(error)) {
        throw thrown;
      }
      throw new SqlException(
          error.state(),
          Quantities.print(error.state()).replace('_', ' ')
              + " (the details are withheld, since a policy or a view hides rows from you; its owner can see them)",
          thrown);
    }
  }

  private static boolean isViolationOfPolicy(SqlException error) {
    return error.state() == SqlState.INSUFFICIENT_PRIVILEGE
        && String.valueOf(error.getMessage()).contains(RowPolicies.VIOLATION);
  }
}
