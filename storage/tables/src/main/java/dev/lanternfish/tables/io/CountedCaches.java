package dev.lanternfish.tables.io;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.cache.CaffeineStatsCounter;

/** Caches of what was read from the store, whose hits and misses a node's metrics show. */
public final class CountedCaches {
  private CountedCaches() {}

  public static Caffeine<Object, Object> named(String name) {
    return Caffeine.newBuilder()
        .recordStats(() -> new CaffeineStatsCounter(Metrics.globalRegistry, name));
  }
}
