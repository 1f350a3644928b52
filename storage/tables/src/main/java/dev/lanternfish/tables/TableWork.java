package dev.lanternfish.tables;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** The kinds of work on tables of which a gauge shows how much is under way on this node. */
public enum TableWork {
  GROUP_COMMIT,
  MERGE,
  COLLECTION;

  private static final Map<TableWork, AtomicInteger> UNDER_WAY =
      Maps.toMap(List.of(values()), TableWork::register);

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  private AtomicInteger register() {
    var count = new AtomicInteger();
    Metrics.gauge("lanternfish.table.work", Tags.of("kind", label()), count);
    return count;
  }

  interface Running extends AutoCloseable {
    @Override
    void close();
  }

  Running begin() {
    AtomicInteger count = Objects.requireNonNull(UNDER_WAY.get(this));
    count.incrementAndGet();
    return count::decrementAndGet;
  }
}
