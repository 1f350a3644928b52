package dev.lanternfish.engine.metrics;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The series of one gauge, whose labels come and go. */
public final class Gauges {
  private final MultiGauge gauge;
  private final Map<Tags, Number> values = new ConcurrentHashMap<>();

  public Gauges(String name) {
    gauge = MultiGauge.builder("lanternfish." + name).register(Metrics.globalRegistry);
  }

  /** Series that stay are not registered anew, so that no scrape misses them. */
  public void set(Map<Tags, ? extends Number> latest) {
    values.putAll(latest);
    gauge.register(
        latest.keySet().stream()
            .map(tags -> MultiGauge.Row.of(tags, () -> values.getOrDefault(tags, Double.NaN)))
            .toList());
    values.keySet().retainAll(latest.keySet());
  }

  public void set(Number value) {
    set(Map.of(Tags.empty(), value));
  }
}
