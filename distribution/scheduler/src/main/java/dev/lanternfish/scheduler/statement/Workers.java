package dev.lanternfish.scheduler.statement;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The workers that one statement may use: the active ones, less those that just failed it. */
final class Workers {
  /** Longer than the leader takes to drop a silent node. */
  private static final Duration AFTER_LOSS = Duration.ofSeconds(5);

  private static final Duration AFTER_STORE_FAILURE = Duration.ofSeconds(60);

  /** Long enough for a job that starts over to get past the plan that lost the worker. */
  static final Duration AFTER_SETBACK = Duration.ofMinutes(10);

  private static final Duration IF_NO_OTHER = Duration.ofSeconds(1);

  record Blame(long nanos, Duration lasts) {
    boolean isNewerThan(Duration age) {
      return System.nanoTime() - nanos < age.toNanos();
    }
  }

  private final Membership membership;
  private final Seniority seniority = new Seniority();
  private final Map<Peer, Blame> blamedByAll;
  private final Map<Peer, Blame> blamed = new ConcurrentHashMap<>();

  private volatile Predicate<Peer> late = _ -> false;

  /**
   * @param blamedByAll shared by all of a coordinator's statements
   */
  Workers(Membership membership, Map<Peer, Blame> blamedByAll) {
    this.blamedByAll = blamedByAll;
    this.membership = membership;
  }

  /** In random order, so that small statements spread over the cluster. */
  List<Peer> usable() {
    List<Peer> active = membership.activeWorkers().stream().map(Member::peer).toList();
    List<Peer> usable = new ArrayList<>(active);
    usable.removeIf(peer -> isBlamed(peer, false) || isLate(peer));
    if (usable.isEmpty()) {
      usable.addAll(active);
      usable.removeIf(peer -> isBlamed(peer, true));
    }
    Collections.shuffle(usable);
    return usable;
  }

  /** The same, in an order that lasts for this statement. */
  List<Peer> bySeniority() {
    return seniority.sort(usable());
  }

  private boolean isBlamed(Peer peer, boolean desperate) {
    return isBlamedIn(blamed, peer, desperate) || isBlamedIn(blamedByAll, peer, desperate);
  }

  private static boolean isBlamedIn(Map<Peer, Blame> blames, Peer peer, boolean desperate) {
    return blames.get(peer) instanceof Blame blame
        && blame.isNewerThan(desperate ? IF_NO_OTHER : blame.lasts());
  }

  /** Also those that are draining or slow, or that it may not use. */
  Set<Peer> all() {
    return membership.members().stream()
        .filter(member -> member.role() == Member.Role.WORKER)
        .map(Member::peer)
        .collect(Collectors.toSet());
  }

  int active() {
    return membership.activeWorkers().size();
  }

  /** Whether a task on that node may be given further splits. */
  boolean takesSplits(Peer peer) {
    return !isDraining(peer) && !isSlow(peer);
  }

  boolean isSlow(Peer peer) {
    return membership.isSlow(peer);
  }

  /** For a small statement, which loses little by keeping off a worker on a false alarm. */
  void keepOff(Predicate<Peer> late) {
    this.late = late;
  }

  boolean isLate(Peer peer) {
    return late.test(peer);
  }

  boolean isDraining(Peer peer) {
    return membership
        .member(peer.name())
        .filter(each -> each.state() == Member.State.DRAINING)
        .isPresent();
  }

  /**
   * Keeps all statements off a worker whose store is silent, unless so many are in that state that
   * the store itself must be at fault. Then moving their work would only waste it.
   */
  boolean tryLeaveOut(Peer worker) {
    synchronized (blamedByAll) {
      blamedByAll.values().removeIf(blame -> !blame.isNewerThan(blame.lasts()));
      int active = membership.activeWorkers().size();
      if (!blamedByAll.containsKey(worker)
          && blamedByAll.size() >= Math.min(active - 1, Math.ceilDiv(active, 4))) {
        return false;
      }
      blamedByAll.put(worker, new Blame(System.nanoTime(), AFTER_STORE_FAILURE));
      return true;
    }
  }

  /** Leaves out a worker whose loss made this job start over at that time. */
  void blameForSetback(Peer worker, long nanos) {
    blamed.put(worker, new Blame(nanos, AFTER_SETBACK));
  }

  void blame(AssignmentFailure failure) {
    Duration lasts =
        failure.cause() == AssignmentFailure.Cause.NODE_LOST ? AFTER_LOSS : AFTER_STORE_FAILURE;
    blamed.put(failure.node(), new Blame(System.nanoTime(), lasts));
    if (failure.cause() == AssignmentFailure.Cause.STORE_SILENT) {
      tryLeaveOut(failure.node());
    }
  }
}
