package dev.lanternfish.cluster.leader;

import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Pools the room of owners that each wait to fit a large request into their minute of tokens. Each
 * would leave its own room unused for as long as it gathers the rest. Together they let the one
 * that lacks least go at once, which takes no time from the others in all.
 */
final class RoomPool {
  /** A smaller part of a share comes free by itself before permits could move. */
  private static final int LARGE_ONE_IN = 8;

  record Demand(Share share, long tokensInUse, long waitingTokens) {}

  /** An owner's room and what it lacks, in parts. */
  private record Waiter(Peer owner, int room, int lack) {}

  private final Map<Peer, Integer> borrowed = new HashMap<>();

  /** The parts beyond those of its shards; all owners' add up to 0. */
  int borrowedBy(Peer owner) {
    return borrowed.getOrDefault(owner, 0);
  }

  void callIn() {
    borrowed.clear();
  }

  /**
   * @param limit the tokens of a minute
   */
  void review(long limit, List<Demand> owners) {
    borrowed.clear();
    if (limit >= QuotaLimit.UNLIMITED) {
      return;
    }
    double partsPerToken = (double) Share.PARTS / limit;
    List<Waiter> waiters =
        owners.stream()
            .filter(each -> LARGE_ONE_IN * each.waitingTokens() * partsPerToken > ownParts(each))
            .map(each -> waiter(each, partsPerToken))
            .filter(each -> each.lack() > 0)
            .sorted(Comparator.comparingInt(Waiter::lack))
            .toList();
    if (waiters.size() > 1) {
      lend(waiters.getFirst(), waiters.subList(1, waiters.size()).reversed());
    }
  }

  private void lend(Waiter first, List<Waiter> lenders) {
    int lacking = first.lack();
    for (Waiter lender : lenders) {
      int lent = Math.clamp(lender.room(), 0, lacking);
      borrowed.put(lender.owner(), -lent);
      lacking -= lent;
    }
    borrowed.put(first.owner(), first.lack() - lacking);
  }

  private static Waiter waiter(Demand owner, double partsPerToken) {
    int room = ownParts(owner) - (int) Math.ceil(owner.tokensInUse() * partsPerToken);
    int needed = (int) Math.ceil(owner.waitingTokens() * partsPerToken);
    return new Waiter(owner.share().holder(), room, needed - room);
  }

  private static int ownParts(Demand owner) {
    return owner.share().shards() * Share.PARTS_PER_SHARD;
  }
}
