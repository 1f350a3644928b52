package dev.lanternfish.store.catalog;

import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Colleagues.Colleague;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Waits for a colleague's reply, for as long as that colleague shows signs of life. */
record Watch(Sleeper clock) {
  private static final Duration PING_INTERVAL = Duration.ofMillis(200);

  /**
   * Empty if the call fails or is not answered in time.
   *
   * @param silence how long a ping may go unanswered
   */
  <R> Optional<R> await(
      Colleague colleague, CompletableFuture<R> reply, Duration silence, Duration limit) {
    long end = clock.nanoTime() + limit.toNanos();
    while (!clock.await(reply, PING_INTERVAL) && clock.nanoTime() - end < 0) {
      CompletableFuture<Boolean> ping = colleague.call(Messages.PING, true);
      if (!clock.await(CompletableFuture.anyOf(reply, ping), silence)
          || ping.isCompletedExceptionally()) {
        break;
      }
    }
    return answer(reply);
  }

  /** The same without pings. */
  <R> Optional<R> await(CompletableFuture<R> reply, Duration limit) {
    clock.await(reply, limit);
    return answer(reply);
  }

  private static <R> Optional<R> answer(CompletableFuture<R> reply) {
    return reply.state() == Future.State.SUCCESS
        ? Optional.of(reply.resultNow())
        : Optional.empty();
  }
}
