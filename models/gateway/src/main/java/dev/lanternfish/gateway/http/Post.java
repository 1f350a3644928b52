package dev.lanternfish.gateway.http;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A request.
 *
 * @param operation the path below the gateway's URL
 * @param maxReplyBytes a longer reply fails the request, and is not read to its end
 * @param leastTimeout holds where the gateway's own timeout is shorter
 * @param contentType the same for all of an operation's requests; null for the target's, which is
 *     usually JSON
 */
public record Post(
    String operation,
    byte[] body,
    int maxReplyBytes,
    Duration leastTimeout,
    @Nullable String contentType) {
  public Post(String operation, byte[] body, int maxReplyBytes, Duration leastTimeout) {
    this(operation, body, maxReplyBytes, leastTimeout, null);
  }

  public Post(String operation, byte[] body, int maxReplyBytes) {
    this(operation, body, maxReplyBytes, Duration.ZERO);
  }

  public Post withBody(byte[] other) {
    return new Post(operation, other, maxReplyBytes, leastTimeout, contentType);
  }
}
