package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.QuotaLimit.UNLIMITED;
import static dev.lanternfish.cluster.protocol.Timing.DRIFT;
import static dev.lanternfish.cluster.protocol.Timing.LAST_ARRIVAL;
import static dev.lanternfish.cluster.protocol.Timing.LAST_WRITE;
import static dev.lanternfish.cluster.protocol.Timing.LONGEST_FREEZE;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.QUOTA_LEASE;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static dev.lanternfish.cluster.protocol.Timing.SILENCE;

import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** What this leader has heard from and promised to the holder of one share. It is not stored. */
final class Holding {
  /** A holder may run ahead of its last report by this part of a per-minute share: 3 s of it. */
  private static final int REACH_DIVISOR = 20;

  /** A per-minute share is granted in this many steps, and a per-second one less a step if idle. */
  private static final int STEPS = 8;

  /** A grant runs a step ahead of its use, unless others still hold the permits. */
  private static final double FULL_MINUTE = 1 - 0.5 / STEPS;

  private static final long IDLE_AFTER = 5 * SECOND;

  /** How far ahead a holder whose per-minute share has shrunk is left room for its new pace. */
  private static final long LOOK_AHEAD_SECONDS = 2;

  private record Arrivals(long heardAt, Amounts total) {}

  private record Lease(long askedAt, Allowance allowance) {}

  final Traffic.Counter traffic = new Traffic.Counter();
  private final long firstLedger;
  private final LongSupplier oldHoldEnd;
  private final Deque<Arrivals> lastMinute = new ArrayDeque<>();

  /** Those that the holder may have obeyed since its last report, or may yet obey. */
  private final List<Lease> leases = new ArrayList<>();

  private Amounts arrivedAMinuteAgo = Amounts.ZERO;
  private PermitUsage usage = PermitUsage.NONE;
  private long askedAt = NEVER;
  private long heardAt = NEVER;
  private long adopted;
  private long adoptedOursAt = Long.MAX_VALUE;
  private long settled;
  private long leaseEnd = NEVER;
  private long busyUntil = NEVER;
  private long lostAt = NEVER;
  private long endedAt = Long.MAX_VALUE;

  /**
   * @param firstLedger the number of this leader's first ledger
   * @param oldHoldEnd when the last lease that an earlier leader can give it ends, or {@code NEVER}
   */
  Holding(long firstLedger, LongSupplier oldHoldEnd) {
    this.firstLedger = firstLedger;
    this.oldHoldEnd = oldHoldEnd;
  }

  /** Takes a report, and says whether it tells of new requests. */
  boolean heard(Heartbeat beat, PermitUsage reported, Share share, long now) {
    if (beat.askedAt() <= askedAt) {
      return false;
    }
    boolean sent = askedAt != NEVER && reported.requests() > usage.requests();
    askedAt = beat.askedAt();
    heardAt = now;
    lostAt = NEVER;
    endedAt = Long.MAX_VALUE;
    adopted = beat.adopted();
    if (adopted >= firstLedger) {
      // Only now can a deposed leader no longer renew it.
      adoptedOursAt = Math.min(adoptedOursAt, now);
    }
    leases.removeIf(lease -> lease.askedAt() < beat.echo().askedAt());
    settled = beat.settled();
    usage = reported;
    if (usage.inUse(QuotaLimit.REQUESTS_PER_SECOND) > share.granted().perSecond() / STEPS) {
      busyUntil = now + IDLE_AFTER;
    }
    traffic.heard(reported, askedAt);
    forgetOldArrivals(now);
    lastMinute.addLast(new Arrivals(now, reported.settled()));
    return sent;
  }

  void ended(long now) {
    endedAt = Math.min(endedAt, now);
  }

  boolean hasEnded() {
    return endedAt != Long.MAX_VALUE;
  }

  long waitingTokens() {
    return usage.waitingTokens();
  }

  CatchUp.Queue queue(Share share) {
    return new CatchUp.Queue(
        usage.queued(),
        QuotaLimit.ALL.stream()
            .filter(QuotaLimit::isPerMinute)
            .anyMatch(limit -> usage.inUse(limit) > FULL_MINUTE * share.granted().get(limit)));
  }

  long tokensInUse() {
    return usage.inUse(QuotaLimit.TOKENS_PER_MINUTE);
  }

  long openRequests() {
    return usage.inUse(QuotaLimit.IN_FLIGHT);
  }

  /** How far the holder's totals may go under its next lease. */
  Amounts reach(Amounts target) {
    return Amounts.of(
        limit ->
            limit.isPerMinute()
                ? usage.spent().get(limit)
                    + target.get(limit) / REACH_DIVISOR
                    + waiting(limit, target.get(limit))
                : Long.MAX_VALUE);
  }

  void lease(Heartbeat beat, Allowance allowance, long until) {
    leaseEnd = Math.max(leaseEnd, until);
    leases.add(new Lease(beat.askedAt(), allowance));
  }

  /**
   * How much of its target the holder should be granted. An idle one gets less, though enough to
   * start at full pace: what nobody holds can be used at once if it or the whole cluster dies.
   */
  long wanted(QuotaLimit limit, Share share, long target, long now) {
    if (limit == QuotaLimit.IN_FLIGHT || target == UNLIMITED) {
      return target;
    }
    boolean inheritedAndUnheard = oldHoldEnd.getAsLong() != NEVER && askedAt == NEVER;
    if (inheritedAndUnheard) {
      return Math.min(target, share.granted().get(limit));
    }
    if (limit == QuotaLimit.REQUESTS_PER_SECOND) {
      return now < busyUntil ? target : target - target / STEPS;
    }
    long step = Math.max(1, target / STEPS);
    long needed = usage.inUse(limit) + waiting(limit, target);
    return Math.min(target, (needed / step + 2) * step);
  }

  /**
   * What it should keep of a per-minute grant, even above its target. Cut to a smaller target at
   * once, it would send nothing until the excess had cooled. Its pace brings the excess down
   * anyway.
   */
  long kept(QuotaLimit limit, Share share, long target, long now) {
    long granted = share.granted().get(limit);
    if (!limit.isPerMinute() || target == 0 || granted <= target || askedAt == NEVER) {
      return 0;
    }
    if (adopted < share.loweredIn()) {
      // Permits move on only once a lowering is obeyed, which another would put off.
      return granted;
    }
    long cooledSoon = usage.cooled().get(limit);
    for (Arrivals arrivals : lastMinute) {
      if (arrivals.heardAt() + limit.cooling() > now + LOOK_AHEAD_SECONDS * SECOND) {
        break;
      }
      cooledSoon = Math.max(cooledSoon, arrivals.total().get(limit));
    }
    long spentSoon = usage.spent().get(limit) + target * LOOK_AHEAD_SECONDS / 60;
    return Math.min(granted, Math.max(usage.inUse(limit), spentSoon - cooledSoon));
  }

  /** The most permits that the holder can have in use, now or later, unless it is granted more. */
  long mostInUse(QuotaLimit limit, Share share, boolean isMember, long now) {
    long most = share.held().get(limit);
    if (adopted >= share.loweredIn()) {
      most = Math.min(most, Math.max(share.granted().get(limit), usage.inUse(limit)));
    }
    if (isMember || !share.granted().isZero()) {
      return most;
    }
    // One that has woken and written late is heard before it is a member again.
    long reported =
        heardAt > lastLeaseEnd() && now < heardAt + limit.cooling() ? usage.inUse(limit) : 0;
    return Math.min(most, Math.max(reported, mostLeftByLost(limit, now)));
  }

  /**
   * What a holder that is no member may use after its lease, should it only be frozen or cut off:
   * the slots of its open requests, and the permits of one write. One that was dropped before its
   * silence could count had its connection broken, as a killed process has, and its requests went
   * the same way.
   */
  long leftBySilent(QuotaLimit limit, Share share, Quota quota, long now) {
    lostAt = lostAt == NEVER ? now : lostAt;
    if (lostAt - heardAt < SILENCE || limit.dealt(quota) == UNLIMITED) {
      return 0;
    }
    long most =
        limit == QuotaLimit.IN_FLIGHT
            ? mostStillOpen(quota, now)
            : mayWriteLate(share, now) ? mostInALateWrite(limit, quota, now) : 0;
    return Math.min(most, share.held().get(limit));
  }

  private long mostStillOpen(Quota quota, long now) {
    Duration timeout =
        quota.endpoint() instanceof Gateway place ? place.timeout() : Gateway.DEFAULT_TIMEOUT;
    if (now >= Math.min(endedAt, lastArrival() + timeout.toNanos())) {
      return 0;
    }
    if (adopted < firstLedger) {
      return UNLIMITED;
    }
    long byTheSecond =
        Math.ceilDiv(QUOTA_LEASE, SECOND) * mostLeased(lease -> lease.granted().perSecond());
    long byTheMinute = mostSpent(QuotaLimit.REQUESTS_PER_MINUTE) - usage.spent().perMinute();
    return openRequests() + Math.min(byTheSecond, byTheMinute);
  }

  private long mostInALateWrite(QuotaLimit limit, Quota quota, long now) {
    if (now >= Math.min(endedAt, lastLeaseEnd() + LAST_WRITE) + LAST_ARRIVAL + limit.cooling()) {
      return 0;
    }
    if (QuotaLimit.ON_REQUESTS.contains(limit)) {
      return Math.max(QuotaLimit.mostPerWrite(quota), mostLeased(Allowance::mostPerWrite));
    }
    return adopted < firstLedger ? UNLIMITED : mostSpent(limit) - usage.settled().get(limit);
  }

  /** The most that its running total of a per-minute limit can have come to. */
  private long mostSpent(QuotaLimit limit) {
    return Math.max(mostLeased(lease -> lease.reach().get(limit)), usage.spent().get(limit));
  }

  private long mostLeftByLost(QuotaLimit limit, long now) {
    if (now >= lastArrival() + Math.max(SECOND, limit.cooling())) {
      return 0;
    }
    if (adopted < firstLedger) {
      return UNLIMITED;
    }
    if (limit.isPerMinute()) {
      forgetOldArrivals(now);
      long cooled = Math.max(arrivedAMinuteAgo.get(limit), usage.cooled().get(limit));
      return mostSpent(limit) - cooled;
    }
    if (limit == QuotaLimit.REQUESTS_PER_SECOND
        && now >= lastLeaseEnd() + DRIFT + limit.cooling()) {
      return Math.max(mostLeased(Allowance::mostUndelivered), usage.undelivered());
    }
    return UNLIMITED;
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

  private long waiting(QuotaLimit limit, long target) {
    return Math.min(target, limit.weight(usage.waitingTokens(), usage.waitingTokens()));
  }

  private long mostLeased(ToLongFunction<Allowance> amount) {
    return leases.stream().map(Lease::allowance).mapToLong(amount).max().orElse(0);
  }

  private long lastLeaseEnd() {
    return Math.max(leaseEnd, Math.min(oldHoldEnd.getAsLong(), adoptedOursAt));
  }

  private long lastArrival() {
    return lastLeaseEnd() + LAST_ARRIVAL;
  }

  private void forgetOldArrivals(long now) {
    long cooling = QuotaLimit.TOKENS_PER_MINUTE.cooling();
    while (!lastMinute.isEmpty() && lastMinute.getFirst().heardAt() + cooling <= now) {
      arrivedAMinuteAgo = lastMinute.removeFirst().total();
    }
  }
}
