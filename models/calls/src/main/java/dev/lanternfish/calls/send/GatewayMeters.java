package dev.lanternfish.calls.send;

import dev.lanternfish.calls.spending.Tally;
import dev.lanternfish.gateway.provider.Usage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** This node's metrics for one gateway. */
final class GatewayMeters {
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(50, 100, 200, 300, 500, 1_000, 2_000, 5_000, 10_000, 30_000, 60_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final AtomicLong inFlight;
  private final List<Counter> requests;
  private final Counter throttled;
  private final Counter inputTokens;
  private final Counter outputTokens;
  private final Timer latency;

  /** {@code inFlight} is the node's count over all gateways. */
  GatewayMeters(String gateway, AtomicLong inFlight) {
    this.inFlight = inFlight;
    requests =
        Arrays.stream(Tally.Purpose.values())
            .map(purpose -> purpose.name().toLowerCase(Locale.ROOT))
            .map(purpose -> counter("requests", gateway, "purpose", purpose))
            .toList();
    throttled = Metrics.counter("lanternfish.gateway.throttled", "gateway", gateway);
    inputTokens = counter("tokens", gateway, "direction", "input");
    outputTokens = counter("tokens", gateway, "direction", "output");
    latency =
        Timer.builder("lanternfish.gateway.latency")
            .tag("gateway", gateway)
            .serviceLevelObjectives(LATENCY_BUCKETS)
            .register(Metrics.globalRegistry);
  }

  private static Counter counter(String name, String gateway, String tag, String value) {
    return Metrics.counter("lanternfish.gateway." + name, "gateway", gateway, tag, value);
  }

  void sent(Tally.Purpose purpose) {
    inFlight.incrementAndGet();
    requests.get(purpose.ordinal()).increment();
  }

  void answered(long nanos, Usage usage) {
    latency.record(nanos, TimeUnit.NANOSECONDS);
    inputTokens.increment(usage.inputTokens());
    outputTokens.increment(usage.outputTokens());
  }

  void throttled() {
    throttled.increment();
  }

  void ended() {
    inFlight.decrementAndGet();
  }
}
