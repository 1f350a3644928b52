package dev.lanternfish.server.http;

import dev.lanternfish.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** An HTTP response. */
public record Response(int status, Map<String, String> headers, byte[] body) {
  public static final Response NOT_FOUND = text(404, "not found\n");

  public static Response of(int status, String contentType, byte[] body) {
    return new Response(status, Map.of("Content-Type", contentType), body);
  }

  public static Response text(int status, String text) {
    return of(status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
  }

  public static Response json(int status, Object value) {
    return of(status, "application/json", Json.write(value));
  }
}
