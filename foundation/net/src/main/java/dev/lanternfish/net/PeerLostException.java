package dev.lanternfish.net;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A node could not be reached, went away, did not answer in time, or knows no secret of ours. */
public final class PeerLostException extends SqlException {
  private final transient Peer peer;
  private final boolean ended;

  public PeerLostException(Peer peer, String reason) {
    this(peer, reason, false);
  }

  private PeerLostException(Peer peer, String reason, boolean ended) {
    this(peer, SqlState.CONNECTION_FAILURE, "lost node " + peer + ": " + reason, ended);
  }

  private PeerLostException(Peer peer, SqlState state, String message, boolean ended) {
    super(state, message);
    this.peer = peer;
    this.ended = ended;
  }

  static PeerLostException ended(Peer peer, String reason) {
    return new PeerLostException(peer, reason, true);
  }

  static PeerLostException untrusted(Peer peer) {
    return new PeerLostException(
        peer,
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
        "node %s has a different cluster secret: LANTERNFISH_SECRET must be the same on all nodes"
            .formatted(peer),
        false);
  }

  /** Whether its port is closed or another's. Otherwise it may be only frozen or cut off. */
  public boolean hasEnded() {
    return ended;
  }

  public Peer peer() {
    return peer;
  }
}
