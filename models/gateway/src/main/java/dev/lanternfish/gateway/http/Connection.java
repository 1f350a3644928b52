package dev.lanternfish.gateway.http;

import java.net.SocketAddress;
import java.time.Duration;

/** A connection that has finished its handshakes. */
interface Connection {
  /** Hears when a connection's room changes. */
  interface Pool {
    /** A request has ended, or the gateway allows more streams. */
    void freed(Connection connection);

    /** A connection that was not writable may be so again. */
    void unblocked();

    void replied(Connection connection, int status);

    /**
     * @param fruitless whether the gateway ended it before any reply
     */
    void closed(Connection connection, boolean fruitless);

    Duration deliveryTimeout();

    Habits habits();

    ReplyBudget room();
  }

  /** How many more requests the gateway lets it carry. */
  int freeSlots();

  /** Whether a request written now would go to the wire without waiting behind others. */
  boolean writable();

  void send(Target target, Post post, Exchange exchange);

  /** Whether it has more to reset than the gateway would tolerate, and should be replaced. */
  default boolean isWorn() {
    return false;
  }

  /** Takes no more requests, and closes once nobody waits for a reply on it. */
  void retire();

  SocketAddress remoteAddress();

  void flush();

  /** The same for the last write of a burst. */
  default void flushLast() {
    flush();
  }

  /** Looks for arrivals that no event announces, and says whether it must be polled again. */
  boolean poll();

  /** How long it has carried no request. */
  long idleNanos(long now);

  /** How long the gateway has left our oldest write unacknowledged. */
  long silentNanos(long now);

  void close();
}
