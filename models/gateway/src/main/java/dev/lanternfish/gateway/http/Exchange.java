package dev.lanternfish.gateway.http;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request on its way. */
public final class Exchange {
  /**
   * Hears {@link #arrived} exactly once, and then or earlier one ending: {@link #released} if it
   * has aborted, and else one of the others.
   */
  public interface Listener {
    /** The request has reached the gateway's host or never will, so its permit may cool. */
    void arrived();

    void replied(Reply reply);

    /** Work on a successful reply that another thread may do, before this one hears of it. */
    default Runnable readingOf(Reply reply) {
      return () -> {};
    }

    void failed(String cause);

    /** The connection ended under several requests, or by our own doing. */
    default void lost(String cause) {
      failed(cause);
    }

    /** The gateway proved that it did not process the request, which is no fault of the input. */
    void turnedAway();

    /** The aborted request no longer takes one of the gateway's slots. */
    default void released() {}
  }

  final long sentAt = System.nanoTime();
  final int maxReplyBytes;
  private final Target target;
  final Duration leastTimeout;
  private final Listener listener;
  private final Runnable onArrival;
  private final Set<Exchange> open;
  private final Habits habits;
  private final ReplyReaders readers;
  private Runnable hangUp = () -> {};
  private @Nullable String timedOut;
  private boolean arrived;
  private boolean wanted = true;

  /** Whether its reply has come, and is with the readers. */
  private boolean beingRead;

  /** {@code open} holds the exchange until it ends. */
  Exchange(
      Target target,
      Post post,
      Listener listener,
      Runnable onArrival,
      Set<Exchange> open,
      Habits habits,
      ReplyReaders readers) {
    this.readers = readers;
    this.target = target;
    this.onArrival = onArrival;
    maxReplyBytes = post.maxReplyBytes();
    leastTimeout = post.leastTimeout();
    this.listener = listener;
    this.open = open;
    this.habits = habits;
    open.add(this);
  }

  /** Hangs up as soon as the gateway tolerates it, unless that would only hide a running call. */
  public void abort() {
    if (wanted && open.contains(this)) {
      wanted = false;
      if (habits.stopsAbortedCalls()) {
        hangUp();
      }
    }
  }

  void onHangUp(Runnable hangUp) {
    this.hangUp = hangUp;
  }

  boolean isWanted() {
    return wanted;
  }

  boolean hasArrived() {
    return arrived;
  }

  void arrive() {
    if (!arrived) {
      arrived = true;
      onArrival.run();
      listener.arrived();
    }
  }

  void reply(Reply reply) {
    target.onStatus.drew(reply.status());
    arrive();
    if (target.onStatus.excuses(reply.status())) {
      turnAway();
    } else if (reply.status() == 200
        && wanted
        && timedOut == null
        && open.contains(this)
        && readers.wants(reply.body().length)) {
      beingRead = true;
      // Its connection may carry another request by then.
      hangUp = () -> {};
      readers.add(reply.body().length, listener.readingOf(reply), () -> deliver(reply));
    } else {
      deliver(reply);
    }
  }

  private void deliver(Reply reply) {
    if (end()) {
      listener.replied(reply);
    }
  }

  void fail(String cause) {
    if (open.contains(this)) {
      boolean heard = end();
      hangUp();
      if (heard) {
        listener.failed(cause);
      }
    }
  }

  /** It fails once the connection has hung up, since until then it takes one of the slots. */
  void timeOut(String cause) {
    if (!beingRead) {
      timedOut = cause;
      hangUp();
    }
  }

  void lose(String cause) {
    if (end()) {
      listener.lost(cause);
    }
  }

  void turnAway() {
    if (end()) {
      listener.turnedAway();
    }
  }

  /** Returns whether the listener still waits to hear how it ended. */
  boolean end() {
    if (!open.remove(this)) {
      return false;
    }
    if (!wanted) {
      listener.released();
    } else if (timedOut != null) {
      listener.failed(timedOut);
    }
    return wanted && timedOut == null;
  }

  /** The identity's hash would cost each request a call into the JVM. */
  @Override
  public int hashCode() {
    return Long.hashCode(sentAt);
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  private void hangUp() {
    Runnable once = hangUp;
    hangUp = () -> {};
    once.run();
  }
}
