package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.HOLD;
import static dev.lanternfish.cluster.protocol.Timing.LONG_HOLD;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SILENCE;

import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How long this leader's leases may run. A winning write gives it some seconds, and so does a
 * majority of the voters, each of which had not yet heard of a successor when it took a stamp.
 */
final class Hold {
  private final Map<Peer, Long> stamps = new HashMap<>();
  private final Map<Peer, Long> heardAt = new HashMap<>();
  private List<Peer> voters = List.of();
  private List<Peer> nextVoters = List.of();
  private long end = NEVER;
  private long latestEnd = NEVER;

  /** The ledger may land unbeknown to this leader, and a successor then counts on its voters. */
  void writing(ControlLedger next) {
    nextVoters = next.voters();
  }

  void won(ControlLedger ledger, long writeStarted) {
    voters = ledger.voters();
    nextVoters = voters;
    stamps.keySet().retainAll(Set.copyOf(voters));
    heardAt.keySet().retainAll(stamps.keySet());
    end = Math.max(end, writeStarted + HOLD);
    latestEnd = writeStarted + LONG_HOLD;
  }

  void vote(Peer voter, long stamp, long now) {
    heardAt.put(voter, now);
    stamps.merge(voter, stamp, Math::max);
  }

  void count() {
    long stamp = Math.min(stampOfMajority(voters), stampOfMajority(nextVoters));
    end = Math.max(end, Math.min(stamp + HOLD, latestEnd));
  }

  long end() {
    return end;
  }

  boolean canBeProlonged(long now) {
    return now < latestEnd;
  }

  /** Whether most voters have sent a heartbeat lately, and so know of no successor. */
  boolean isFollowed(long now) {
    return 2
            * voters.stream()
                .filter(voter -> now - heardAt.getOrDefault(voter, NEVER) < SILENCE)
                .count()
        > voters.size();
  }

  private long stampOfMajority(List<Peer> among) {
    long[] sorted =
        among.stream().mapToLong(voter -> stamps.getOrDefault(voter, NEVER)).sorted().toArray();
    return sorted.length == 0 ? NEVER : sorted[(sorted.length - 1) / 2];
  }
}
