package dev.lanternfish.cluster;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of one gateway's quota. Every request, retries and hedges included, needs a
 * permit. Pacing, all the limits and the back-off after 429s are applied here. Any thread may call
 * any method, and none blocks.
 */
public interface Permits {
  /**
   * The longest that a written request may stay on its way. The quota relies on it, so connections
   * to a gateway set it as TCP_USER_TIMEOUT, along with SO_LINGER=0.
   */
  Duration DELIVERY_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The longest that may pass between the last check of a permit and the write. The quota relies on
   * it, so the kernel ends a process that is frozen there for longer.
   */
  Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A permit for one request, or null if none may be sent yet. Ask only once a connection is ready,
   * and write the request straight away.
   *
   * @param tokens the most that the gateway can count against tokens_per_minute for the request
   */
  @Nullable Permit tryAcquire(long tokens);

  /**
   * The same, keeping {@code spare} more tokens in the window until it is settled. They do not
   * count toward the pace.
   */
  default @Nullable Permit tryAcquire(long tokens, long spare) {
    return tryAcquire(tokens + spare);
  }

  /** The same, for an answer of up to {@code outputCap} against output_tokens_per_minute. */
  default @Nullable Permit tryAcquire(long tokens, long spare, long outputCap) {
    return tryAcquire(tokens, spare);
  }

  /** When to try again after a null: between 1 and 20 ms. Waking late by a few ms loses nothing. */
  long nanosUntilRetry(long tokens);

  /**
   * If max_in_flight is reached, runs the task once as soon as a request finishes, since no time
   * can be given for that. It replaces an earlier task, and must only hand over.
   */
  void onFreeSlot(Runnable task);

  /** How tokens are counted now, which may have changed since a statement began. */
  Quota.TokenCounting tokenCounting();

  /** What the permits are for now. Its URL may have changed since a statement began. */
  default @Nullable Gateway endpoint() {
    return null;
  }

  /** The most tokens that one request can have. A heavier one would never get a permit. */
  long heaviestRequest();

  /**
   * The most requests that may be gathered for one write. The quota keeps a slack of that many,
   * since a process can freeze between its last check and the write.
   */
  int mostPerWrite();

  /**
   * Says whether this node can reach the gateway. One that cannot is dealt out until it says
   * otherwise, so it must probe by connecting. If no worker can, all stay in.
   */
  void setReachable(boolean reachable);

  /** Says how many requests wait here. An owner that has fallen behind is lent permits. */
  default void setQueued(long requests) {}

  /** The right to send one request. Each method may be called more than once. */
  interface Permit {
    /** Whether the lease still runs. Check it last thing before the write. */
    boolean isValid();

    /**
     * The request is known to have reached the gateway's host. The permit cools from now, so each
     * millisecond of delay in saying so costs 0.1% of requests_per_second. Call it only on word
     * from that host, never for a connection that died: min_round_trip is credited for that word.
     */
    void delivered();

    /**
     * The gateway answered, and counted so many tokens against tokens_per_minute. They replace the
     * permit's own, whether more or fewer. Implies {@link #finished}, after which it does nothing.
     */
    void settle(long tokens);

    /**
     * The answer had so many tokens. Unless that is said before the permit ends, its cap counts.
     */
    default void produced(long outputTokens) {}

    /** No reply will give the count, so the spare tokens stay in the window once it is settled. */
    default void keepSpare() {}

    /** As {@link #settle}, for a request whose slot the gateway may free only a moment later. */
    default void hungUp(long tokens) {
      settle(tokens);
    }

    /** The gateway answered with a rate-limit 429. Implies {@link #finished}. */
    void refused();

    /** As {@link #refused}, for a model that gets nothing else. It does not lower the rate. */
    default void shutOut() {
      finished();
    }

    /**
     * The request was answered, was never written, or can no longer arrive because its connection
     * is closed. Every permit must end with this. Implies {@link #delivered}.
     */
    void finished();
  }
}
