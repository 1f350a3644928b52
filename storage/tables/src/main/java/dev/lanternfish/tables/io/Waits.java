package dev.lanternfish.tables.io;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.store.CancellableRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lets a reader wait for bytes that someone else is fetching. */
public final class Waits {
  /** Up to this long, a driver keeps its thread's place, as it does for a request of its own. */
  private static final long BRIEF_NANOS = Duration.ofMillis(100).toNanos();

  private Waits() {}

  /** Waits at most so long, and says whether it is done. Fails if the statement is stopped. */
  public static boolean until(CompletableFuture<?> done, long nanos) {
    if (done.isDone()) {
      return true;
    }
    if (!(Requester.current().orElse(null) instanceof Requester requester)) {
      return CancellableRequest.await(() -> within(done, nanos));
    }
    if (!within(CompletableFuture.anyOf(done, requester.stopped()), Math.min(nanos, BRIEF_NANOS))
        && nanos > BRIEF_NANOS) {
      requester
          .blocker()
          .accept(
              () ->
                  within(CompletableFuture.anyOf(done, requester.stopped()), nanos - BRIEF_NANOS));
    }
    if (!done.isDone() && requester.stopped().isDone()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the task has ended");
    }
    return done.isDone();
  }

  private static boolean within(CompletableFuture<?> done, long nanos) {
    return done.handle((_, _) -> true).completeOnTimeout(false, nanos, NANOSECONDS).join();
  }
}
