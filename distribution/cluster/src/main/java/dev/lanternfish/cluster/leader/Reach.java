package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which workers should own none of a gateway's shards, because they cannot reach it. */
final class Reach {
  private static final long BUSY_FOR = 2 * SECOND;

  /** Owners report the start of an outage, and its end, up to this far apart. */
  private static final long REPORT_LAG = 2 * HEARTBEAT;

  private static final long FIRST_TRIAL_GAP = 4 * SECOND;
  private static final long LONGEST_TRIAL_GAP = 32 * SECOND;

  private final Map<Peer, Long> cutOffSince = new HashMap<>();
  private final Set<Peer> dealtOut = new HashSet<>();
  private long sentAt = NEVER;
  private long sendingSince = NEVER;
  private long trialAt = NEVER;
  private long trialGap = FIRST_TRIAL_GAP;

  /** An owner has sent requests, which it does only on a connection that is ready. */
  void sent(long now) {
    sendingSince = isBusy(now) ? sendingSince : now;
    sentAt = now;
  }

  boolean isBusy(long now) {
    return now - sentAt < BUSY_FOR;
  }

  /**
   * An owner that cannot reach the gateway is dealt out once another has. If none does, the gateway
   * is likely down for all, and others are tried only one at a time, ever more rarely.
   *
   * @param mayTryOthers false while the owners are busy with another gateway of the pool
   */
  Set<Peer> dealtOut(List<Peer> cutOff, Set<Peer> owners, boolean mayTryOthers, long now) {
    cutOffSince.keySet().retainAll(Set.copyOf(cutOff));
    dealtOut.retainAll(cutOffSince.keySet());
    if (othersHaveSentSince(trialAt)) {
      trialAt = NEVER;
      trialGap = FIRST_TRIAL_GAP / 2;
    }
    for (Peer peer : cutOff) {
      long since = cutOffSince.computeIfAbsent(peer, _ -> now);
      if (!owners.contains(peer) || othersHaveSentSince(since)) {
        dealtOut.add(peer);
      } else if (mayTryOthers && now - trialAt >= trialGap && dealtOut.add(peer)) {
        trialAt = now;
        trialGap = Math.min(LONGEST_TRIAL_GAP, 2 * trialGap);
      }
    }
    return dealtOut;
  }

  private boolean othersHaveSentSince(long time) {
    return sentAt > Math.max(time, sendingSince) + REPORT_LAG;
  }
}
