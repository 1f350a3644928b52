package dev.lanternfish.net;

import java.time.Duration;

/**
 * A request and its response, both sent as JSON. Use {@code Void.class} and null for no response.
 *
 * @param name unique in the cluster, such as "tasks.start"
 * @param timeout how long a caller waits for the response
 */
public record Method<Q, R>(String name, Class<Q> request, Class<R> response, Duration timeout) {
  public Method(String name, Class<Q> request, Class<R> response) {
    this(name, request, response, Duration.ofSeconds(30));
  }
}
