package dev.lanternfish.server;

import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** What a node serves on its HTTP port. Metrics and health checks need no login. */
final class Endpoints implements Function<Request, Response> {
  private final NodeMetrics metrics;
  private volatile BooleanSupplier ready = () -> false;
  private volatile Function<Request, Response> console = _ -> Response.NOT_FOUND;

  Endpoints(NodeMetrics metrics) {
    this.metrics = metrics;
  }

  void readyWhile(BooleanSupplier condition) {
    ready = condition;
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
          ready.getAsBoolean() ? Response.text(200, "ready\n") : Response.text(503, "not ready\n");
      default -> console.apply(request);
    };
  }
}
