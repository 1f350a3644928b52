package dev.lanternfish.engine.coordination;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A commit for which a client waits. It has a thread of its own, so that the session can leave it
 * if the store is silent. Before the client is told 08007, every coordinator is told to settle it.
 */
public final class ClientCommit {
  private static final Duration POLL = Duration.ofMillis(50);

  /** After a cancel, a store that answers has this long to give the true outcome. */
  private static final Duration GRACE = Duration.ofMillis(1500);

  private final LostCommits lost;
  private final Runnable checkNotStopped;
  private final Consumer<CompletableFuture<?>> leave;
  private boolean proposed;
  private @Nullable SqlException stop;

  /**
   * @param leave takes the end of a commit that is left running
   */
  public ClientCommit(
      LostCommits lost, Runnable checkNotStopped, Consumer<CompletableFuture<?>> leave) {
    this.checkNotStopped = checkNotStopped;
    this.lost = lost;
    this.leave = leave;
  }

  /**
   * @param commit takes a check, which it must run for each entry before it sends that
   * @throws SqlException 08007 if it was stopped while an entry may have been on its way
   */
  public <T> T run(Function<Runnable, T> commit) {
    try {
      return await(commit);
    } catch (SqlException e) {
      if (isUnknown(e)) {
        lost.announce();
      }
      throw e;
    }
  }

  private static boolean isUnknown(SqlException outcome) {
    return outcome.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
  }

  private <T> T await(Function<Runnable, T> commit) {
    CompletableFuture<T> outcome =
        CompletableFuture.supplyAsync(
            () -> commit.apply(this::propose), Thread::startVirtualThread);
    try {
      while (!endsWithin(outcome, POLL)) {
        checkNotStopped.run();
      }
    } catch (SqlException reason) {
      SqlException error = stop(reason);
      if (!endsWithin(outcome, GRACE)) {
        if (isUnknown(error)) {
          lost.doubtNextEntry();
        }
        leave.accept(outcome);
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
