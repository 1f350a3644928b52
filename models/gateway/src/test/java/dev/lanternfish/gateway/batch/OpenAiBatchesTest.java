package dev.lanternfish.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.net.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a server on loopback, for replies that the fake model does not give. */
class OpenAiBatchesTest {
  @Test
  @KnownBug(value = "Z6723", failure = "BatchException: HTTP 404")
  void anUploadThatIsNotFoundAtOnceIsWaitedFor(@TempDir Path scratch) throws IOException {
    var creations = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/files", exchange -> reply(exchange, 200, "file", "processed"));
    server.createContext(
        "/v1/batches",
        exchange ->
            reply(exchange, creations.incrementAndGet() == 1 ? 404 : 200, "batch", "validating"));
    server.start();
    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/v1"),
            new Quota(0, 0, 0, 0),
            "KEY",
            Gateway.DEFAULT_TIMEOUT,
            Gateway.Http.AUTO);
    List<byte[]> bodies = List.of("{}".getBytes(UTF_8));

    try (var transport = new Transport("test", 1);
        BatchApi api = new BatchApis(transport, Map.of("KEY", "sk-test"), scratch).open(gateway)) {
      assertThat(api.create("tag", "chat/completions", bodies::forEach, () -> true).id())
          .isEqualTo("batch");
    } finally {
      server.stop(0);
    }
  }

  private static void reply(HttpExchange exchange, int status, String id, String state)
      throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      byte[] body = "{\"id\": \"%s\", \"status\": \"%s\"}".formatted(id, state).getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
