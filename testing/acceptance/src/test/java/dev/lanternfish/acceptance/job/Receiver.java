package dev.lanternfish.acceptance.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A webhook on loopback that remembers what it was sent. */
public final class Receiver implements AutoCloseable {
  /** The part of its address that must never be shown. */
  static final String SECRET = "T0-s3cr3t";

  record Request(JsonNode body, int status) {}

  private final HttpServer server;
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  volatile int status = 200;

  public Receiver() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/" + SECRET, this::answer);
    server.start();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request = new Request(Json.MAPPER.readTree(exchange.getRequestBody()), status);
      requests.add(request);
      exchange.sendResponseHeaders(request.status(), -1);
    }
  }

  public String url() {
    return "http://127.0.0.1:%d/%s".formatted(server.getAddress().getPort(), SECRET);
  }

  List<Request> about(String job) {
    return requests.stream().filter(each -> each.body().get("job").asText().equals(job)).toList();
  }

  /** The event and SQLSTATE of each notice that it has taken about a job, without repeats. */
  public List<String> taken(String job) {
    return about(job).stream()
        .filter(each -> each.status() == 200)
        .map(Request::body)
        .distinct()
        .map(body -> body.get("event").asText() + " " + body.get("sqlstate").asText())
        .toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
