package dev.lanternfish.net;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** A node could not be reached, went away, did not answer in time, or knows no secret of ours. */
public final class PeerLostException extends SqlException {
  private enum Sign {
    NONE,
    REFUSED,
    RESTARTED,
    OTHER_RELEASE
  }

  private final transient Peer peer;
  private final Sign sign;

  public PeerLostException(Peer peer, String reason) {
    this(peer, reason, Sign.NONE);
  }

  private PeerLostException(Peer peer, String reason, Sign sign) {
    this(peer, SqlState.CONNECTION_FAILURE, "lost node " + peer + ": " + reason, sign);
  }

  private PeerLostException(Peer peer, SqlState state, String message, Sign sign) {
    super(state, message);
    this.peer = peer;
    this.sign = sign;
  }

  static PeerLostException refused(Peer peer, String reason) {
    return new PeerLostException(peer, reason, Sign.REFUSED);
  }

  static PeerLostException restarted(Peer peer) {
    return new PeerLostException(peer, "it has restarted", Sign.RESTARTED);
  }

  static PeerLostException otherRelease(Peer peer, int protocol) {
    return new PeerLostException(
        peer,
        "it runs another release of Lanternfish, with protocol %d and not %d; all nodes must run the same one"
            .formatted(protocol, Handshake.PROTOCOL),
        Sign.OTHER_RELEASE);
  }

  static PeerLostException untrusted(Peer peer) {
    return new PeerLostException(
        peer,
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
        "node %s has a different cluster secret: LANTERNFISH_SECRET must be the same on all nodes"
            .formatted(peer),
        Sign.NONE);
  }

  /** Whether its port was closed, or a firewall said so. */
  public boolean wasRefused() {
    return sign == Sign.REFUSED;
  }

  /** Whether its end is proved. Otherwise it may be only frozen or cut off. Blocks. */
  public boolean hasEnded() {
    return sign == Sign.RESTARTED || (wasRefused() && peer.isVacant());
  }

  public boolean runsOtherRelease() {
    return sign == Sign.OTHER_RELEASE;
  }

  public Peer peer() {
    return peer;
  }
}
