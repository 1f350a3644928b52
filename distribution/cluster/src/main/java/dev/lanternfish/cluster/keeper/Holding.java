package dev.lanternfish.cluster.keeper;

import static dev.lanternfish.cluster.protocol.Limit.UNLIMITED;
import static dev.lanternfish.cluster.protocol.Timing.LAST_ARRIVAL;
import static dev.lanternfish.cluster.protocol.Timing.LONGEST_FREEZE;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.keeper.Ledger.Share;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.Limit;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Usage;
import java.util.ArrayDeque;
import java.util.Deque;

/** What this keeper has heard from and promised to the holder of one share. It is not stored. */
final class Holding {
  /** A holder may run ahead of its last report by this part of a per-minute share: 3 s of it. */
  private static final int REACH_DIVISOR = 20;

  /** A per-minute share is granted in this many steps, and a per-second one less a step if idle. */
  private static final int STEPS = 8;

  private static final long IDLE_AFTER = 5 * SECOND;

  private record Arrivals(long heardAt, Amounts total) {}

  private final long firstLedger;

  private final Deque<Arrivals> lastMinute = new ArrayDeque<>();
  private final Traffic.Counter traffic = new Traffic.Counter();
  private Amounts arrivedAMinuteAgo = Amounts.ZERO;
  private Amounts reach = Amounts.ZERO;
  private Usage usage = Usage.NONE;
  private long askedAt = NEVER;
  private long adopted;
  private long settled;
  private long inheritedLeaseEnd;
  private long leaseEnd = NEVER;
  private long busyUntil = NEVER;

  /**
   * @param firstLedger the number of this keeper's first ledger
   * @param inheritedLeaseEnd when the last lease that an earlier keeper can have given ends
   */
  Holding(long firstLedger, long inheritedLeaseEnd) {
    this.firstLedger = firstLedger;
    this.inheritedLeaseEnd = inheritedLeaseEnd;
  }

  void heard(Heartbeat beat, Usage reported, Share share, long now) {
    if (beat.askedAt() <= askedAt) {
      return;
    }
    askedAt = beat.askedAt();
    adopted = beat.adopted();
    if (adopted >= firstLedger) {
      // Only now can a deposed keeper no longer renew it.
      inheritedLeaseEnd = Math.min(inheritedLeaseEnd, now);
    }
    settled = beat.settled();
    usage = reported;
    if (usage.inUse(Limit.REQUESTS_PER_SECOND) > share.granted().perSecond() / STEPS) {
      busyUntil = now + IDLE_AFTER;
    }
    traffic.heard(reported, askedAt);
    forgetOldArrivals(now);
    lastMinute.addLast(new Arrivals(now, reported.settled()));
  }

  /** Records a lease, and returns how far the holder's totals may go under it. */
  Amounts lease(Amounts target, long until) {
    leaseEnd = Math.max(leaseEnd, until);
    Amounts before = reach;
    reach =
        Amounts.of(
            limit ->
                limit.isPerMinute()
                    ? Math.max(before.get(limit), reachFromNow(limit, target.get(limit)))
                    : Long.MAX_VALUE);
    return reach;
  }

  /**
   * How much of its target the holder should be granted. An idle one gets less, though enough to
   * start at full pace: what nobody holds can be used at once if it or the whole cluster dies.
   */
  long wanted(Limit limit, Share share, long target, long now) {
    if (limit == Limit.IN_FLIGHT || target == UNLIMITED) {
      return target;
    }
    boolean inheritedAndUnheard = inheritedLeaseEnd != NEVER && askedAt == NEVER;
    if (inheritedAndUnheard) {
      return Math.min(target, share.granted().get(limit));
    }
    if (limit == Limit.REQUESTS_PER_SECOND) {
      return now < busyUntil ? target : target - target / STEPS;
    }
    long step = Math.max(1, target / STEPS);
    long needed = usage.inUse(limit) + Math.min(target, limit.weight(usage.waitingTokens()));
    return Math.min(target, (needed / step + 2) * step);
  }

  /** The most permits that the holder can have in use, now or later, unless it is granted more. */
  long mostInUse(Limit limit, Share share, boolean isMember, long now) {
    long most = share.held().get(limit);
    if (adopted >= share.loweredIn()) {
      most = Math.min(most, Math.max(share.granted().get(limit), usage.inUse(limit)));
    }
    if (isMember || !share.granted().isZero()) {
      return most;
    }
    // Nobody will report the end of a lost owner's requests in flight: they get a second.
    if (now >= lastArrival() + Math.max(SECOND, limit.cooling())) {
      return 0;
    }
    if (limit.isPerMinute() && adopted >= firstLedger) {
      forgetOldArrivals(now);
      long spent = Math.max(reach.get(limit), usage.spent().get(limit));
      long cooled = Math.max(arrivedAMinuteAgo.get(limit), usage.cooled().get(limit));
      most = Math.min(most, spent - cooled);
    }
    return most;
  }

  /** Whether the holder may be frozen with permits in hand. One that gave them up is not. */
  boolean mayWriteLate(Share share, long now) {
    boolean gaveUp = share.granted().isZero() && settled >= share.loweredIn();
    return !gaveUp && now < lastArrival() + LONGEST_FREEZE;
  }

  /** Whether the holder has its grant, and no request that an older ledger allowed can arrive. */
  boolean hasSettled(Share share, long ledger, long now) {
    return settled >= ledger || (share.granted().isZero() && now >= lastArrival());
  }

  Traffic takeTraffic() {
    return traffic.take();
  }

  private long reachFromNow(Limit limit, long target) {
    long waiting = Math.min(target, limit.weight(usage.waitingTokens()));
    return usage.spent().get(limit) + target / REACH_DIVISOR + waiting;
  }

  private long lastArrival() {
    return Math.max(leaseEnd, inheritedLeaseEnd) + LAST_ARRIVAL;
  }

  private void forgetOldArrivals(long now) {
    long cooling = Limit.TOKENS_PER_MINUTE.cooling();
    while (!lastMinute.isEmpty() && lastMinute.getFirst().heardAt() + cooling <= now) {
      arrivedAMinuteAgo = lastMinute.removeFirst().total();
    }
  }
}
