package dev.lanternfish.bench.job;

import dev.lanternfish.fakemodel.Stats;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Keeps reading a gateway's counts, so that they outlast its death. What it counted after the last
 * reading is lost.
 */
final class GatewayWatch implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * @param lives the last counts of each process that has served as the gateway
   * @param secondsUp for how long it has been seen to answer
   */
  record Reading(GatewayPool.Member member, List<Stats> lives, double secondsUp) {
    double sum(ToDoubleFunction<Stats> count) {
      return lives.stream().mapToDouble(count).sum();
    }

    long max(ToLongFunction<Stats> count) {
      return lives.stream().mapToLong(count).max().orElseThrow();
    }

    double requestsPerSecond() {
      return member.capacity(lives.getFirst());
    }
  }

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private volatile Reading reading;
  private boolean reachable = true;

  /** Clears the gateway's counts. */
  GatewayWatch(GatewayPool.Member member) {
    member.service().reset();
    reading = new Reading(member, List.of(member.service().stats()), 0);
    var _ = timer.scheduleWithFixedDelay(this::poll, 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  Reading reading() {
    return reading;
  }

  private void poll() {
    GatewayPool.Member member = reading.member;
    try {
      Stats stats = member.service().stats();
      List<Stats> lives = new ArrayList<>(reading.lives);
      Stats last = lives.getLast();
      if (stats.arrivals < last.arrivals || (last.arrivals > 0 && stats.firstArrival > last.now)) {
        member.configure();
      } else {
        lives.removeLast();
      }
      lives.add(stats);
      reading =
          new Reading(member, lives, reading.secondsUp + (reachable ? stats.now - last.now : 0));
      reachable = true;
    } catch (UncheckedIOException _) {
      reachable = false;
    }
  }

  /** Takes a last reading. */
  @Override
  public void close() {
    if (!timer.isShutdown()) {
      timer.close();
      poll();
    }
  }
}
