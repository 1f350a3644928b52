package dev.lanternfish.store.catalog;

import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Colleagues.Call;
import dev.lanternfish.store.catalog.Colleagues.Colleague;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** Waits for colleagues' replies, for as long as they pass checks of their health. Thread-safe. */
final class Watch {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** Every commit in the cluster waits this long for a colleague that has frozen. */
  private static final Duration SILENCE_OF_A_FOLLOWER = Duration.ofMillis(500);

  private static final Duration SILENCE_OF_A_LEADER = Duration.ofSeconds(1);

  /** A leader that reaches the store may still have lost one request. */
  private static final int PATIENCES_FOR_A_LEADER = 8;

  /** Fewer, so that the others do not pass over the leader meanwhile. */
  private static final int PATIENCES_FOR_A_TURN = 5;

  private record Check(Colleague colleague, Call<Boolean, Boolean> call) {}

  private final Sleeper clock;
  private final RoundTrips roundTrips;

  /** Those under way or just over, which all who wait share. */
  private final Map<Check, CompletableFuture<Boolean>> checks = new ConcurrentHashMap<>();

  Watch(RoundTrips roundTrips) {
    this.roundTrips = roundTrips;
    clock = roundTrips.clock();
  }

  /** Empty if the call fails, or is not answered in time. */
  <R> Optional<R> awaitFollower(Colleague follower, CompletableFuture<R> reply) {
    await(new Check(follower, Messages.PING), reply, SILENCE_OF_A_FOLLOWER, roundTrips.patience());
    return answer(reply);
  }

  /**
   * The same for one whose last proposal came too late. It would lose every race with a busy leader
   * too, so it gets a turn for as long as it reaches the store.
   */
  <R> Optional<R> awaitSlowFollower(Colleague follower, CompletableFuture<R> reply) {
    Duration patience = roundTrips.patience();
    if (await(new Check(follower, Messages.PING), reply, SILENCE_OF_A_FOLLOWER, patience)) {
      await(
          new Check(follower, Messages.PING_STORE),
          reply,
          patience,
          patience.multipliedBy(PATIENCES_FOR_A_TURN));
    }
    return answer(reply);
  }

  /**
   * The same for a leader. One that is slow but reaches the store is most likely waiting for a key,
   * and requests that went round it would only keep that key locked for longer.
   */
  <R> Optional<R> awaitLeader(Colleague leader, CompletableFuture<R> reply) {
    Duration patience = roundTrips.patience();
    if (await(
        new Check(leader, Messages.PING), reply, SILENCE_OF_A_LEADER, patience.dividedBy(2))) {
      await(
          new Check(leader, Messages.PING_STORE),
          reply,
          patience,
          patience.multipliedBy(PATIENCES_FOR_A_LEADER));
    }
    return answer(reply);
  }

  /** False if the colleague has failed a check. */
  private boolean await(Check check, CompletableFuture<?> reply, Duration silence, Duration limit) {
    long end = clock.nanoTime() + limit.toNanos();
    while (!clock.await(reply, INTERVAL) && clock.nanoTime() - end < 0) {
      CompletableFuture<Boolean> passed = run(check, silence);
      CompletableFuture.anyOf(reply, passed).exceptionally(_ -> false).join();
      if (!passed.getNow(true)) {
        return false;
      }
    }
    return true;
  }

  private CompletableFuture<Boolean> run(Check check, Duration silence) {
    var passed = new CompletableFuture<Boolean>();
    if (checks.putIfAbsent(check, passed) instanceof CompletableFuture<Boolean> shared) {
      return shared;
    }
    var _ = passed.thenCompose(_ -> clock.after(INTERVAL)).thenRun(() -> checks.remove(check));
    var _ = clock.after(silence).thenRun(() -> passed.complete(false));
    var _ = check.colleague.call(check.call, true).handle((_, e) -> passed.complete(e == null));
    return passed;
  }

  static <R> Optional<R> answer(CompletableFuture<R> reply) {
    return reply.state() == Future.State.SUCCESS
        ? Optional.of(reply.resultNow())
        : Optional.empty();
  }
}
