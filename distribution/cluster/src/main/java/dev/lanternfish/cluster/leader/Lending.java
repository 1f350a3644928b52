package dev.lanternfish.cluster.leader;

import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves the pace of idle owners to those with a backlog. A lender keeps at least a quarter of its
 * share and twice what it uses, and has it all back once it runs short. While none is idle, those
 * that have fallen behind {@linkplain CatchUp catch up}.
 */
final class Lending {
  private static final int IDLE_REVIEWS = 2;
  private static final double FULL = 0.85;

  /**
   * How an owner did since the last review.
   *
   * @param use the part that it used of the limit that binds it most
   * @param keptWaiting whether requests waited for permits all the time
   */
  record Demand(Share share, double use, boolean keptWaiting, CatchUp.Queue queue) {
    int ownParts() {
      return share.shards() * Share.PARTS_PER_SHARD;
    }

    double usedParts() {
      return use * share.parts();
    }
  }

  private CatchUp catchUp = new CatchUp();
  private Map<Peer, Integer> idleReviews = Map.of();
  private Map<Peer, Integer> borrowed = Map.of();

  /** The parts beyond those of its shards; all owners' add up to 0. */
  int borrowedBy(Peer owner) {
    return borrowed.getOrDefault(owner, 0);
  }

  boolean isIdle() {
    return borrowed.isEmpty();
  }

  void callIn() {
    idleReviews = Map.of();
    borrowed = Map.of();
    catchUp = new CatchUp();
  }

  /**
   * @param perSecond how many requests leave all the owners' queues, for any gateway
   */
  void review(List<Demand> owners, boolean mayCatchUp, double perSecond) {
    Map<Peer, Integer> idle = new HashMap<>();
    Map<Peer, Integer> next = new HashMap<>();
    List<Peer> borrowers = new ArrayList<>();
    int spare = 0;
    for (Demand demand : owners) {
      Share share = demand.share();
      int own = demand.ownParts();
      double used = demand.usedParts();
      if (used < own / 2.0 && demand.use() < FULL && !demand.keptWaiting()) {
        idle.put(share.holder(), idleReviews.getOrDefault(share.holder(), 0) + 1);
        if (idleReviews.getOrDefault(share.holder(), 0) + 1 >= IDLE_REVIEWS) {
          int kept = share.shards() * Math.max(1, (int) Math.ceil(2 * used / share.shards()));
          next.put(share.holder(), kept - own);
          spare += own - kept;
        }
      } else if (used >= FULL * own) {
        borrowers.add(share.holder());
      }
    }
    for (int i = 0; i < borrowers.size(); i++) {
      next.put(borrowers.get(i), (spare + i) / borrowers.size());
    }
    idleReviews = idle;
    Map<Peer, Integer> toCatchUp = catchUp.review(mayCatchUp ? owners : List.of(), perSecond);
    borrowed = borrowers.isEmpty() || spare == 0 ? toCatchUp : next;
  }
}
