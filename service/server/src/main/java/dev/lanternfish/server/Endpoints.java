package dev.lanternfish.server;

import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a node serves on its HTTP port. Metrics and health checks need no login. */
final class Endpoints implements Function<Request, Response> {
  private final NodeMetrics metrics;
  private volatile Supplier<Optional<String>> obstacle = () -> Optional.of("it is starting");
  private volatile Function<Request, Response> console = _ -> Response.NOT_FOUND;

  Endpoints(NodeMetrics metrics) {
    this.metrics = metrics;
    Gauge.builder("lanternfish.ready", () -> obstacle.get().isEmpty() ? 1 : 0)
        .register(Metrics.globalRegistry);
  }

  void readyUnless(Supplier<Optional<String>> reason) {
    obstacle = reason;
  }

  void notReadySince(String reason) {
    readyUnless(() -> Optional.of(reason));
  }

  void serveConsole(Function<Request, Response> handler) {
    console = handler;
  }

  @Override
  public Response apply(Request request) {
    return switch (request.path()) {
      case "/metrics" -> metrics.scrape();
      case "/health" -> Response.text(200, "alive\n");
      case "/ready" ->
          obstacle
              .get()
              .map(why -> Response.text(503, "not ready: " + why + "\n"))
              .orElseGet(() -> Response.text(200, "ready\n"));
      default -> console.apply(request);
    };
  }
}
