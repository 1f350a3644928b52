package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.leader.ControlLedger;
import dev.lanternfish.net.Peer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node's store is the leader's. A copy names the same leader, and the secret is the
 * same too, but it never gets the leader's next ledger. A replica does, but keeps this node's
 * writes to itself.
 */
final class StoreProof {
  private static final long PATIENCE = 10 * SECOND;

  private long firstSeen = -1;
  private long behindSince = Long.MAX_VALUE;
  private boolean readsProved;
  private boolean writesProved;

  boolean isProved() {
    return readsProved && writesProved;
  }

  boolean readsAreProved() {
    return readsProved;
  }

  void leaderSawWrite() {
    writesProved = true;
  }

  /** This node has itself won a ledger. */
  void wrote() {
    readsProved = true;
    writesProved = true;
  }

  void read(Optional<ControlLedger> newest, @Nullable Peer leader, long knownLedger, long now) {
    long number = newest.map(ControlLedger::number).orElse(0L);
    firstSeen = firstSeen < 0 ? number : firstSeen;
    readsProved |= number > firstSeen && newest.orElseThrow().leader().equals(leader);
    behindSince = number < knownLedger ? Math.min(behindSince, now) : Long.MAX_VALUE;
  }

  boolean isRefuted(long now) {
    return !readsProved && behindSince <= now - PATIENCE;
  }

  /** Whether the store was the leader's, and has for a while shown less than it once held. */
  boolean hasGoneBack(long now) {
    return readsProved && behindSince <= now - PATIENCE;
  }
}
