package dev.lanternfish.server;

import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.server.http.Response;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;

/** Publishes every module's meters, and the JVM's, to Prometheus. */
final class NodeMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  NodeMetrics() {
    Metrics.addRegistry(registry);
    List.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  void watch(Supplier<NodeLoad> load, Supplier<Number> members) {
    Gauge.builder("lanternfish.node.calls.in.flight", () -> load.get().callsInFlight())
        .register(registry);
    Gauge.builder("lanternfish.node.buffered.bytes", () -> load.get().bufferedBytes())
        .register(registry);
    Gauge.builder("lanternfish.cluster.members", members).register(registry);
  }

  Response scrape() {
    return Response.of(
        200,
        "text/plain; version=0.0.4; charset=utf-8",
        registry.scrape().getBytes(StandardCharsets.UTF_8));
  }
}
