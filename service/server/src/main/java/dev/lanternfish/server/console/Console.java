package dev.lanternfish.server.console;

import com.google.common.io.Resources;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.leader.LedgerLog.LastWrite;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A coordinator's web pages, and the calls behind its logins. */
public final class Console implements Function<Request, Response> {
  private static final String API = "/api/";

  private final ConsoleApi api;
  private final IcebergEndpoint iceberg;
  private final Map<String, Response> files =
      Map.of(
          "/",
          file("index.html", "text/html; charset=utf-8"),
          "/console.css",
          file("console.css", "text/css"),
          "/icon.svg",
          file("icon.svg", "image/svg+xml"),
          "/console.js",
          file("console.js", "text/javascript"),
          "/elements.js",
          file("elements.js", "text/javascript"),
          "/api.js",
          file("api.js", "text/javascript"),
          "/query.js",
          file("query.js", "text/javascript"),
          "/work.js",
          file("work.js", "text/javascript"),
          "/pipelines.js",
          file("pipelines.js", "text/javascript"),
          "/gateways.js",
          file("gateways.js", "text/javascript"));

  public Console(
      Coordinator coordinator,
      GatewayHistory history,
      Membership membership,
      Rpc rpc,
      CompletableFuture<Optional<LastWrite>> beforeStart) {
    var overview =
        new Overview(coordinator, history, MissingNodes.watching(membership, rpc, beforeStart));
    api = new ConsoleApi(coordinator, overview, membership, rpc);
    iceberg = new IcebergEndpoint(coordinator);
  }

  @Override
  public Response apply(Request request) {
    if (!request.confidential()) {
      return new Response(
          308, Map.of("Location", "https://" + request.host() + request.uri()), new byte[0]);
    }
    if (request.path().startsWith(API) && request.method().equals("POST")) {
      return api.handle(request.path().substring(API.length()), request);
    }
    if (request.path().startsWith(IcebergEndpoint.ROOT + "/")) {
      return iceberg.handle(request);
    }
    return files.getOrDefault(request.path(), Response.NOT_FOUND);
  }

  private static Response file(String name, String contentType) {
    try {
      return Response.of(
          200, contentType, Resources.toByteArray(Resources.getResource("console/" + name)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
