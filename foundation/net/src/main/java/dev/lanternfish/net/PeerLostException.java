package dev.lanternfish.net;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A node could not be reached, went away, or did not answer in time. */
public final class PeerLostException extends SqlException {
  private final transient Peer peer;
  private final boolean ended;

  public PeerLostException(Peer peer, String reason) {
    this(peer, reason, false);
  }

  private PeerLostException(Peer peer, String reason, boolean ended) {
    super(SqlState.CONNECTION_FAILURE, "lost node " + peer + ": " + reason);
    this.peer = peer;
    this.ended = ended;
  }

  static PeerLostException ended(Peer peer, String reason) {
    return new PeerLostException(peer, reason, true);
  }

  /** Whether its port is closed or another's. Otherwise it may be only frozen or cut off. */
  public boolean hasEnded() {
    return ended;
  }

  public Peer peer() {
    return peer;
  }
}
