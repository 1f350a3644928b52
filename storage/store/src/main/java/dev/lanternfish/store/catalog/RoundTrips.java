package dev.lanternfish.store.catalog;

import com.google.common.collect.Comparators;
import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Supplier;

/** How long the store takes to answer: the median of the last few reads. Thread-safe. */
final class RoundTrips {
  private static final int KEPT = 5;
  private static final Duration SHORTEST_PATIENCE = Duration.ofSeconds(1);
  private static final int ROUND_TRIPS_PER_PATIENCE = 12;

  private final Sleeper clock;
  private final long[] nanos = new long[KEPT];
  private int oldest;

  RoundTrips(Sleeper clock) {
    this.clock = clock;
  }

  <T> T measure(Supplier<T> request) {
    long start = clock.nanoTime();
    T reply = request.get();
    add(clock.nanoTime() - start);
    return reply;
  }

  synchronized Duration median() {
    return Duration.ofNanos(Arrays.stream(nanos).sorted().toArray()[KEPT / 2]);
  }

  /** The time of so many round trips, or the least, if that is longer. */
  Duration times(int count, Duration least) {
    return Comparators.max(median().multipliedBy(count), least);
  }

  /** How long another's step of a few requests is waited for, before it is taken for lost. */
  Duration patience() {
    return times(ROUND_TRIPS_PER_PATIENCE, SHORTEST_PATIENCE);
  }

  Sleeper clock() {
    return clock;
  }

  synchronized void add(long taken) {
    nanos[oldest] = taken;
    oldest = (oldest + 1) % KEPT;
  }
}
