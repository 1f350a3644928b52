package dev.lanternfish.net;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A node could not be reached, went away, or did not answer in time. */
public final class PeerLostException extends SqlException {
  private final transient Peer peer;

  public PeerLostException(Peer peer, String reason) {
    super(SqlState.CONNECTION_FAILURE, "lost node " + peer + ": " + reason);
    this.peer = peer;
  }

  public Peer peer() {
    return peer;
  }
}
