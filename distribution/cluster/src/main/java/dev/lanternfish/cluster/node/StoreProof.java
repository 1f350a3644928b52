package dev.lanternfish.cluster.node;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.keeper.Ledger;
import dev.lanternfish.net.Peer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node's store is the keeper's. A copy names the same keeper, and the secret is the
 * same too, but it never gets the keeper's next ledger. A replica does, but keeps this node's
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

  void keeperSawWrite() {
    writesProved = true;
  }

  /** This node has itself won a ledger. */
  void wrote() {
    readsProved = true;
    writesProved = true;
  }

  void read(Optional<Ledger> newest, @Nullable Peer keeper, long knownLedger, long now) {
    long number = newest.map(Ledger::number).orElse(0L);
    firstSeen = firstSeen < 0 ? number : firstSeen;
    readsProved |= number > firstSeen && newest.orElseThrow().keeper().equals(keeper);
    behindSince = number < knownLedger ? Math.min(behindSince, now) : Long.MAX_VALUE;
  }

  boolean isRefuted(long now) {
    return !readsProved && behindSince <= now - PATIENCE;
  }

  /** Whether the store was the keeper's, and has for a while shown less than it once held. */
  boolean hasGoneBack(long now) {
    return readsProved && behindSince <= now - PATIENCE;
  }
}
