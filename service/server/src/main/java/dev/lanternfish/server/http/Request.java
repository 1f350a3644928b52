package dev.lanternfish.server.http;

import java.util.Optional;

/**
 * An HTTP request.
 *
 * @param client its address
 * @param uri the path and query, still encoded
 * @param confidential whether it came over TLS or loopback, and so may carry a password
 */
public record Request(
    String client,
    String method,
    String uri,
    String host,
    String authorization,
    byte[] body,
    boolean confidential) {
  public String path() {
    int query = uri.indexOf('?');
    return query < 0 ? uri : uri.substring(0, query);
  }

  /** What follows the scheme in the Authorization header, if it has that scheme. */
  public Optional<String> credentials(String scheme) {
    return authorization.startsWith(scheme + " ")
        ? Optional.of(authorization.substring(scheme.length() + 1))
        : Optional.empty();
  }
}
