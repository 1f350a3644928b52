package dev.lanternfish.gateway.http;

import dev.lanternfish.gateway.http.GatewayClient.Trouble;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Slows the opening of connections to a gateway that refuses them, or that accepts them only to end
 * them unused. A reply, or a new connection that lasts, lifts the brake.
 */
final class Reconnects {
  private static final long DELAY = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long LASTING = TimeUnit.SECONDS.toNanos(1);
  private static final int TOLERATED_FRUITLESS = 16;
  private static final Trouble ALL_CLOSED = new Trouble("it closes each new connection", false);

  /** When each connection was opened that has not yet lasted. */
  private final SequencedMap<Connection, Long> young = new LinkedHashMap<>();

  private @Nullable Trouble failure;
  private int fruitless;
  private long lastTryAt;

  @Nullable Trouble trouble() {
    return failure == null && fruitless > TOLERATED_FRUITLESS ? ALL_CLOSED : failure;
  }

  boolean allow(int connecting, long now) {
    return trouble() == null || (connecting == 0 && now - lastTryAt > DELAY);
  }

  void started(long now) {
    lastTryAt = now;
  }

  void failed(Trouble why, long now) {
    failure = why;
    lastTryAt = now;
  }

  void opened(Connection connection, long now) {
    failure = null;
    young.put(connection, now);
  }

  void closed(Connection connection, boolean withoutReply) {
    if (young.remove(connection) != null && withoutReply) {
      fruitless++;
    }
  }

  void replied() {
    fruitless = 0;
  }

  void review(long now) {
    while (!young.isEmpty() && now - young.firstEntry().getValue() > LASTING) {
      young.pollFirstEntry();
      fruitless = 0;
    }
  }
}
