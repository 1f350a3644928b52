package dev.lanternfish.engine.results;

import com.google.common.base.Stopwatch;
import dev.lanternfish.engine.activity.TrackedStatement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A running query, for whose result equal queries wait. Thread-safe. */
final class Flight {
  /** A query advances only as its client reads, and others wait no longer than this for that. */
  private static final Duration CLIENT_PATIENCE = Duration.ofSeconds(1);

  /**
   * @param rowLimit how many rows the client asks for at first. One who wants a few does not wait
   *     for a query that makes them all.
   */
  record Key(ResultKey result, long rowLimit) {}

  /** What those who waited do next. */
  enum Advice {
    /** The result is there, or one of them is to lead. */
    ASK_AGAIN,
    /** Another leader would fare no better, so they do not wait for each other in turn. */
    RUN_ALONE
  }

  private final Key key;
  private final CompletableFuture<Advice> ended = new CompletableFuture<>();
  private final Stopwatch withClient = Stopwatch.createUnstarted();
  private CompletableFuture<Advice> timer = new CompletableFuture<>();

  Flight(Key key) {
    this.key = key;
  }

  Key key() {
    return key;
  }

  /** Lets those who wait go once the client has taken too long in all. */
  synchronized void beginWaitForClient() {
    withClient.start();
    timer =
        new CompletableFuture<Advice>()
            .completeOnTimeout(
                Advice.RUN_ALONE,
                CLIENT_PATIENCE.minus(withClient.elapsed()).toNanos(),
                TimeUnit.NANOSECONDS);
    var _ = timer.thenAccept(this::end);
  }

  synchronized void endWaitForClient() {
    withClient.stop();
    timer.cancel(false);
  }

  boolean isWorthWaitingFor() {
    return !ended.isDone();
  }

  void end(Advice advice) {
    ended.complete(advice);
  }

  /** Throws only if the waiting statement itself is cancelled. */
  Advice await(TrackedStatement waiting) {
    return waiting.awaitAnother(ended);
  }
}
