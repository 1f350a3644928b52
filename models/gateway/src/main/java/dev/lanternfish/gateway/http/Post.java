package dev.lanternfish.gateway.http;

import java.time.Duration;

/**
 * A request with a JSON body.
 *
 * @param operation the path below the gateway's URL
 * @param maxReplyBytes a longer reply fails the request, and is not read to its end
 * @param leastTimeout holds where the gateway's own timeout is shorter
 */
public record Post(String operation, byte[] body, int maxReplyBytes, Duration leastTimeout) {
  public Post(String operation, byte[] body, int maxReplyBytes) {
    this(operation, body, maxReplyBytes, Duration.ZERO);
  }
}
