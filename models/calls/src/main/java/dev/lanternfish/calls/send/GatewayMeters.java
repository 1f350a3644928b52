package dev.lanternfish.calls.send;

import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.gateway.provider.TokenUsage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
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

  /**
   * These exist from the start, since Prometheus sees no increase in a counter that is born at 1.
   */
  private static final int[] USUAL_STATUSES = {200, 400, 401, 403, 404, 429, 500, 502, 503, 504};

  private final MeterRegistry registry;
  private final String gateway;
  private final AtomicLong inFlight;
  private final IntObjectMap<Counter> replies = new IntObjectHashMap<>();
  private final Counter unanswered;
  private final List<Counter> requests;
  private final Counter throttled;
  private final Counter unreachable;
  private final Counter inputTokens;
  private final Counter outputTokens;
  private final Timer latency;

  /** {@code inFlight} is the node's count over all gateways. */
  GatewayMeters(String gateway, AtomicLong inFlight) {
    // Only a rehearsal's gateway has no name, and its requests are nobody's.
    registry = gateway.isEmpty() ? new CompositeMeterRegistry() : Metrics.globalRegistry;
    this.gateway = gateway;
    this.inFlight = inFlight;
    Arrays.stream(USUAL_STATUSES).forEach(status -> replies(status).increment(0));
    unanswered = counter("replies", gateway, "status", "none");
    requests =
        Arrays.stream(SiteTally.Purpose.values())
            .map(purpose -> purpose.name().toLowerCase(Locale.ROOT))
            .map(purpose -> counter("requests", gateway, "purpose", purpose))
            .toList();
    throttled = registry.counter("lanternfish.gateway.throttled", "gateway", gateway);
    unreachable = registry.counter("lanternfish.gateway.unreachable.checks", "gateway", gateway);
    inputTokens = counter("tokens", gateway, "direction", "input");
    outputTokens = counter("tokens", gateway, "direction", "output");
    latency =
        Timer.builder("lanternfish.gateway.latency")
            .tag("gateway", gateway)
            .serviceLevelObjectives(LATENCY_BUCKETS)
            .register(registry);
  }

  private Counter counter(String name, String gateway, String tag, String value) {
    return registry.counter("lanternfish.gateway." + name, "gateway", gateway, tag, value);
  }

  void sent(SiteTally.Purpose purpose) {
    inFlight.incrementAndGet();
    requests.get(purpose.ordinal()).increment();
  }

  void replied(int status) {
    replies(status).increment();
  }

  void unanswered() {
    unanswered.increment();
  }

  private Counter replies(int status) {
    return replies.computeIfAbsent(
        status, code -> counter("replies", gateway, "status", code.toString()));
  }

  void answered(long nanos, TokenUsage usage) {
    latency.record(nanos, TimeUnit.NANOSECONDS);
    inputTokens.increment(usage.inputTokens());
    outputTokens.increment(usage.outputTokens());
  }

  void unreachable() {
    unreachable.increment();
  }

  void throttled() {
    throttled.increment();
  }

  void ended() {
    inFlight.decrementAndGet();
  }
}
