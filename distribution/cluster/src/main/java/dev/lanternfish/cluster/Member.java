package dev.lanternfish.cluster;

import dev.lanternfish.net.Peer;
import org.jspecify.annotations.Nullable;

/**
 * A live node.
 *
 * @param sqlPort 0 on a worker
 * @param slowedBy null unless it is slow
 */
public record Member(
    Peer peer, Role role, State state, int sqlPort, int httpPort, @Nullable Resource slowedBy) {
  public enum Role {
    COORDINATOR,
    WORKER
  }

  public enum State {
    ACTIVE,
    /** The leader finds that it lags its peers. It has no tasks or shards until it recovers. */
    SLOW,
    /** About to stop: it finishes what it has, and is given no new tasks or shards. */
    DRAINING
  }

  public Member(Peer peer, Role role, State state, int sqlPort, int httpPort) {
    this(peer, role, state, sqlPort, httpPort, null);
  }

  public String name() {
    return peer.name();
  }

  public boolean isActiveWorker() {
    return role == Role.WORKER && state == State.ACTIVE;
  }

  public boolean isSlow() {
    return state == State.SLOW;
  }

  /** Slow for that cause, or active if there is none. A member that is draining stays so. */
  public Member withSlowedBy(@Nullable Resource cause) {
    return state == State.DRAINING || cause == slowedBy
        ? this
        : new Member(
            peer, role, cause == null ? State.ACTIVE : State.SLOW, sqlPort, httpPort, cause);
  }

  public Member draining() {
    return new Member(peer, role, State.DRAINING, sqlPort, httpPort);
  }
}
