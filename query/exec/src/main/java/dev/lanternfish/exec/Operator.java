package dev.lanternfish.exec;

import io.trino.spi.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One step of a pipeline. One thread at a time calls it, and each call should return within some
 * tens of milliseconds, so long work is done a piece to each {@link #getOutput}. Waiting is a
 * return value: see {@link #blocked}.
 */
public interface Operator extends AutoCloseable {
  CompletableFuture<Void> NOT_BLOCKED = CompletableFuture.completedFuture(null);

  /** Whether {@link #addInput} may be called now. An operator pushes back by saying no. */
  boolean needsInput();

  /** Takes a page of one or more rows. */
  void addInput(Page page);

  /** Says, once, that no more input will come. */
  void finish();

  /**
   * The next page, or null if there is none yet. It is called only when the next operator wants a
   * page, and on the last operator of a pipeline at every turn.
   */
  @Nullable Page getOutput();

  /** Whether all output has been taken. If that is so early, all that feeds it is closed. */
  boolean isFinished();

  /**
   * What this operator waits for. It is asked after a turn in which no page moved, and the pipeline
   * sleeps until a future of one of its operators completes. If none waits, it takes another turn.
   * An operator that is only waiting for input, or for its output to be taken, is not blocked.
   */
  default CompletableFuture<?> blocked() {
    return NOT_BLOCKED;
  }

  /**
   * Whether a call of {@link #getOutput} would get on with some work even if it returned null. Such
   * a pipeline does not sleep, though another of its operators is blocked.
   */
  default boolean isWorking() {
    return false;
  }

  /**
   * Hears how many more rows a LIMIT further on lacks from it, and returns how many more input rows
   * that takes at least. It is asked after a turn in which no page moved, when every row put out so
   * far has had its effect. {@code Long.MAX_VALUE} means all.
   */
  default long pace(long lackingRows) {
    return lackingRows;
  }

  /** The next row, if it has failed. The driver raises that once it is sure to be needed. */
  default @Nullable PendingFailure failedRow() {
    return null;
  }

  /**
   * Hears that the next input row has failed, and so can put out the groups that end before it. It
   * is told only while it needs input, and perhaps again.
   *
   * @return the same row, in those of its own columns that stay in order. Null while it awaits
   *     answers for earlier rows.
   */
  default @Nullable PendingFailure endGroupsBefore(PendingFailure next) {
    return next.only(List.of());
  }

  /** Called once, finished or not. Its reservations and spill files are freed for it afterwards. */
  @Override
  default void close() {}
}
