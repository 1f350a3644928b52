package dev.lanternfish.core.model;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A CREATE GATEWAY.
 *
 * @param apiKeyEnv the name of the workers' environment variable that holds the key
 */
public record Gateway(
    String name, URI url, Quota quota, @Nullable String apiKeyEnv, Duration timeout, Http http) {
  public enum Http {
    /** HTTP/2 where TLS negotiates it, else HTTP/1.1. */
    AUTO,
    HTTP_1_1,
    HTTP_2
  }
}
