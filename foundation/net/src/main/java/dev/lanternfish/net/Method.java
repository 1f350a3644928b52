package dev.lanternfish.net;

import dev.lanternfish.core.Json;
import java.time.Duration;

/**
 * A request and its response, both sent as JSON. Use {@code Void.class} and null for no response. A
 * request of type {@code byte[]} is sent as it is.
 *
 * @param name unique in the cluster, such as "tasks.start"
 * @param timeout how long a caller waits for the response
 */
public record Method<Q, R>(String name, Class<Q> request, Class<R> response, Duration timeout) {
  public Method(String name, Class<Q> request, Class<R> response) {
    this(name, request, response, Duration.ofSeconds(30));
  }

  byte[] encodeRequest(Q value) {
    return value instanceof byte[] bytes ? bytes : Json.write(value);
  }

  Q decodeRequest(byte[] bytes) {
    return request == byte[].class ? request.cast(bytes) : Json.read(bytes, request);
  }
}
