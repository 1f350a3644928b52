package dev.lanternfish.cluster;

import dev.lanternfish.net.Peer;

/**
 * A live node.
 *
 * @param sqlPort 0 on a worker
 */
public record Member(Peer peer, Role role, State state, int sqlPort, int httpPort) {
  public enum Role {
    COORDINATOR,
    WORKER
  }

  public enum State {
    ACTIVE,
    /** About to stop: it finishes what it has, and is given no new tasks or shards. */
    DRAINING
  }

  public String name() {
    return peer.name();
  }

  public boolean isActiveWorker() {
    return role == Role.WORKER && state == State.ACTIVE;
  }

  public Member draining() {
    return new Member(peer, role, State.DRAINING, sqlPort, httpPort);
  }
}
