package dev.lanternfish.store.catalog;

import com.google.common.collect.Comparators;
import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Supplier;

/** How long the store takes to answer: the median of the last few reads. Thread-safe. */
final class RoundTrips {
  private static final int KEPT = 5;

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

  /** The time of so many round trips, or the least, if that is longer. */
  synchronized Duration times(int count, Duration least) {
    long median = Arrays.stream(nanos).sorted().toArray()[KEPT / 2];
    return Comparators.max(Duration.ofNanos(median * count), least);
  }

  private synchronized void add(long taken) {
    nanos[oldest] = taken;
    oldest = (oldest + 1) % KEPT;
  }
}
