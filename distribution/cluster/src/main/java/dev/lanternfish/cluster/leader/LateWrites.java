package dev.lanternfish.cluster.leader;

import com.google.common.primitives.Longs;
import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.Set;

/**
 * Keeps one write's permits for each lost owner. Its machine may only be suspended, just after it
 * checked its lease, and it will then write when it wakes. A slack for every owner would cost as
 * much all the time.
 */
final class LateWrites {
  private final Quota quota;
  private final Set<Peer> members;
  private Amounts left;

  LateWrites(Quota quota, Set<Peer> members) {
    this.quota = quota;
    this.members = members;
    this.left = Amounts.of(limit -> limit.keptForAllLost(quota));
  }

  /** Nothing for a member, which reports what it holds, or for a node that was restarted. */
  Amounts keepFor(Share share) {
    Peer holder = share.holder();
    if (members.contains(holder)
        || members.stream().anyMatch(member -> member.name().equals(holder.name()))) {
      return Amounts.ZERO;
    }
    Amounts room = left;
    Amounts kept =
        Amounts.of(
            limit ->
                Longs.min(limit.keptForOneLost(quota), share.held().get(limit), room.get(limit)));
    left = Amounts.of(limit -> room.get(limit) - kept.get(limit));
    return kept;
  }
}
