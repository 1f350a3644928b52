package dev.lanternfish.acceptance.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A provider that has finished the batches which were open in an old store, and sells no more. */
final class RecordedBatches implements AutoCloseable {
  private final Map<String, byte[]> replies;
  private final List<String> posts = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  RecordedBatches(String archive, String host, int port) throws IOException {
    replies = OldStore.filesOf(archive);
    server = HttpServer.create(new InetSocketAddress(host, port), 0, "/v1/", this::reply);
    server.start();
  }

  Instant created() {
    return replies.entrySet().stream()
        .filter(reply -> reply.getKey().startsWith("batches/"))
        .map(reply -> Json.read(reply.getValue(), JsonNode.class).path("created_at").asLong())
        .map(Instant::ofEpochSecond)
        .findAny()
        .orElseThrow();
  }

  /** The paths of all calls, uploads, creations and cancels. */
  List<String> posts() {
    return posts;
  }

  private void reply(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().substring("/v1/".length());
      if (exchange.getRequestMethod().equals("POST")) {
        posts.add(path);
      }
      byte[] body = exchange.getRequestMethod().equals("GET") ? replies.get(path) : null;
      if (body == null) {
        exchange.sendResponseHeaders(404, -1);
      } else {
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
