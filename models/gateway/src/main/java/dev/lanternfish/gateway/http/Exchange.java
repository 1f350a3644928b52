package dev.lanternfish.gateway.http;

import java.util.Set;

/** One request on its way. */
public final class Exchange {
  /** Hears {@link #arrived} exactly once, and then or earlier one ending unless it aborts. */
  public interface Listener {
    /** The request has reached the gateway's host or never will, so its permit may cool. */
    void arrived();

    void replied(Reply reply);

    void failed(String cause);

    /** The gateway proved that it did not process the request, which is no fault of the input. */
    void turnedAway();
  }

  final long sentAt = System.nanoTime();
  private final Listener listener;
  private final Set<Exchange> open;
  private Runnable hangUp = () -> {};
  private boolean arrived;

  /** {@code open} holds the exchange until it ends. */
  Exchange(Listener listener, Set<Exchange> open) {
    this.listener = listener;
    this.open = open;
    open.add(this);
  }

  /** Resets the stream or the connection. The listener hears no ending. */
  public void abort() {
    if (open.remove(this)) {
      hangUp.run();
    }
  }

  void onAbort(Runnable hangUp) {
    this.hangUp = hangUp;
  }

  boolean hasArrived() {
    return arrived;
  }

  void arrive() {
    if (!arrived) {
      arrived = true;
      listener.arrived();
    }
  }

  void reply(Reply reply) {
    arrive();
    if (open.remove(this)) {
      listener.replied(reply);
    }
  }

  void fail(String cause) {
    if (open.remove(this)) {
      hangUp.run();
      listener.failed(cause);
    }
  }

  void turnAway() {
    if (open.remove(this)) {
      listener.turnedAway();
    }
  }
}
