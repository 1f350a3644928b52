package dev.lanternfish.engine.coordination;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.CancellableRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A commit that has a thread of its own, so that a client who cancels or leaves need not wait for a
 * silent store.
 */
public final class StoppableCommit {
  private static final Duration POLL = Duration.ofMillis(50);

  /** What is done about a commit that is left running. */
  public interface Leaving {
    /** Takes its end, and whether it may yet take effect. */
    void leave(CompletableFuture<?> end, boolean inDoubt);
  }

  private final Runnable checkNotStopped;
  private final Leaving leaving;
  private boolean proposed;
  private @Nullable SqlException stop;

  public StoppableCommit(Runnable checkNotStopped, Leaving leaving) {
    this.checkNotStopped = checkNotStopped;
    this.leaving = leaving;
  }

  static boolean isUnknown(SqlException outcome) {
    return outcome.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
  }

  /**
   * @param commit takes a check, which it must run before each request that can take effect
   * @throws SqlException 08007 if it was stopped while such a request may have been on its way
   */
  public <T> T run(Function<Runnable, T> commit) {
    CompletableFuture<T> outcome =
        CompletableFuture.supplyAsync(
            () -> commit.apply(this::propose), Thread::startVirtualThread);
    try {
      while (!endsWithin(outcome, POLL)) {
        checkNotStopped.run();
      }
    } catch (SqlException reason) {
      SqlException error = stop(reason);
      if (!endsWithin(outcome, CancellableRequest.GRACE)) {
        leaving.leave(outcome, isUnknown(error));
        throw error;
      }
    }
    if (outcome.isCompletedExceptionally()) {
      throw SqlException.from(outcome.exceptionNow());
    }
    return outcome.join();
  }

  private synchronized void propose() {
    if (stop != null) {
      throw stop;
    }
    proposed = true;
  }

  /** Returns what the client is told unless the commit ends. */
  private synchronized SqlException stop(SqlException reason) {
    stop = reason;
    return proposed
        ? new SqlException(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "the commit may or may not have happened, since the store had not answered: "
                + reason.getMessage())
        : reason;
  }

  private static boolean endsWithin(CompletableFuture<?> outcome, Duration time) {
    try {
      var _ = Uninterruptibles.getUninterruptibly(outcome, time);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return outcome.isDone();
    }
  }
}
