package dev.lanternfish.scheduler;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.exec.call.SearchOrder;
import io.trino.spi.Page;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A running plan. One thread reads it; any may cancel it or ask for its figures. */
public interface Execution extends AutoCloseable {
  /**
   * Paces the root fragment's model calls for a client that asks for a few rows at a time. Without
   * a call before the first {@link #nextPage}, all rows are wanted.
   *
   * @param totalRows how many rows the client has asked for so far, or {@code Long.MAX_VALUE}
   */
  void want(long totalRows);

  /**
   * Blocks for the next page, and returns null after the last. A plan that writes gives its rows of
   * files only once it has finished, all from attempts that count, so it survives lost workers.
   *
   * @throws SqlException if it failed or was cancelled; 40001 if a worker was lost after rows had
   *     been returned
   */
  @Nullable Page nextPage();

  /** Stops all work and calls without blocking. {@link #nextPage} then throws the reason. */
  void cancel(SqlException reason);

  /** The figures so far. They can still be read after {@link #close}. */
  ExecutionStats stats();

  /** Must not block. */
  default ResourceUsage demand() {
    return ResourceUsage.NONE;
  }

  /**
   * Stops or resumes its work, without blocking. A plan that can begin again at no cost but
   * processor time gives up all that it holds. Any other pauses.
   */
  default void setHeld(boolean held) {}

  /** How long its calls were held back only by the slack that a LIMIT allows. */
  default Duration slackWait() {
    return Duration.ZERO;
  }

  /** The order of its searches under a LIMIT. It is plain, unless learning is allowed here. */
  default SearchOrder searchOrder() {
    return new SearchOrder();
  }

  /** Stops whatever still runs. */
  @Override
  void close();
}
