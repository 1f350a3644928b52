package dev.lanternfish.cluster.keeper;

import static dev.lanternfish.cluster.protocol.Limit.UNLIMITED;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.keeper.Ledger.Account;
import dev.lanternfish.cluster.keeper.Ledger.Share;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.Limit;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Usage;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one gateway's account: moves permits toward the deal as fast as they come free. */
final class Accountant {
  private static final Logger LOG = LoggerFactory.getLogger(Accountant.class);

  private final long firstLedger;
  private final Backoff backoff;
  private final Map<Peer, Holding> holdings = new HashMap<>();
  private final Map<Peer, Share> shares = new LinkedHashMap<>();
  private final Map<Peer, Amounts> targets = new HashMap<>();
  private Map<Peer, Integer> dealt = Map.of();
  private List<Peer> owners = List.of();
  private Account written;

  /**
   * @param inheritedLeaseEnd when the last lease that an earlier keeper gave from the account ends
   */
  Accountant(Account account, long firstLedger, long inheritedLeaseEnd) {
    this.firstLedger = firstLedger;
    this.backoff = new Backoff(account.requestRate());
    this.written = account;
    for (Share share : account.shares()) {
      holdings.put(share.holder(), new Holding(firstLedger, inheritedLeaseEnd));
    }
    adopt(account);
  }

  static Accountant open(Quota quota, long firstLedger) {
    return new Accountant(new Account(quota, UNLIMITED, List.of()), firstLedger, NEVER);
  }

  /** Starts to act on an account, now that it is in the store. */
  void adopt(Account account) {
    written = account;
    shares.clear();
    account.shares().forEach(share -> shares.put(share.holder(), share));
    holdings.keySet().retainAll(shares.keySet());
    targets.clear();
    targets.putAll(split(Amounts.of(limit -> limit.dealt(account.quota())), account.shares()));
  }

  Quota quota() {
    return written.quota();
  }

  /** Takes a node's report, and leases it what the written account grants it, if anything. */
  Optional<Allowance> renew(Heartbeat beat, Usage usage, long leaseEnd, long now) {
    Peer holder = beat.member().peer();
    Share share = shares.get(holder);
    if (share == null) {
      return Optional.empty();
    }
    Holding holding = holding(holder);
    holding.heard(beat, usage, share, now);
    if (share.granted().isZero()) {
      return Optional.empty();
    }
    Amounts target = requireNonNull(targets.get(holder));
    long granted = share.granted().perSecond();
    boolean isShort =
        granted < holding.wanted(Limit.REQUESTS_PER_SECOND, share, target.perSecond(), now);
    double requestRate =
        Doubles.min(
            isShort ? granted : target.perSecond(),
            Limit.REQUESTS_PER_MINUTE.perSecond(target.perMinute()),
            backoff.rate() * share.shards() / Deal.SHARDS);
    return Optional.of(
        new Allowance(
            share.granted(),
            target,
            holding.lease(target, leaseEnd),
            requestRate,
            Limit.mostPerWrite(written.quota())));
  }

  void reviewRefusals(String gateway) {
    boolean wasBackingOff = backoff.isActive();
    Traffic total = Traffic.NONE;
    for (Peer holder : shares.keySet()) {
      total = total.plus(holding(holder).takeTraffic());
    }
    Quota quota = written.quota();
    backoff.review(
        total,
        Math.min(
            Limit.REQUESTS_PER_SECOND.dealt(quota), Limit.REQUESTS_PER_MINUTE.dealt(quota) / 60.0));
    if (wasBackingOff != backoff.isActive()) {
      LOG.info(
          wasBackingOff
              ? "Gateway {} is back at its full quota"
              : "Gateway {} refuses requests: backing off",
          gateway);
    }
  }

  boolean hasSettled(long ledger, long now) {
    return shares.values().stream()
        .allMatch(share -> holding(share.holder()).hasSettled(share, ledger, now));
  }

  void deal(List<Peer> nextOwners) {
    if (nextOwners.equals(owners)) {
      return;
    }
    owners = nextOwners;
    dealt = new LinkedHashMap<>();
    if (!owners.isEmpty()) {
      Deal deal = new Deal(owners);
      owners.forEach(owner -> dealt.put(owner, deal.shardCount(owner)));
    }
  }

  List<Peer> owners() {
    return owners;
  }

  /** The account for the ledger of that number. */
  Account plan(Quota quota, Set<Peer> members, long number, long now) {
    List<Share> before = new ArrayList<>();
    LateWrites lateWrites = new LateWrites(quota, members);
    for (Share share : shares.values()) {
      Holding holding = holding(share.holder());
      boolean isMember = members.contains(share.holder());
      Amounts kept = holding.mayWriteLate(share, now) ? lateWrites.keepFor(share) : Amounts.ZERO;
      Amounts held =
          Amounts.of(
              limit -> Math.max(kept.get(limit), holding.mostInUse(limit, share, isMember, now)));
      int shards = dealt.getOrDefault(share.holder(), 0);
      if (shards > 0 || !share.granted().isZero() || blocksAny(quota, held)) {
        before.add(new Share(share.holder(), shards, share.granted(), held, share.loweredIn()));
      }
    }
    dealt.forEach(
        (owner, shards) -> {
          if (shards > 0 && !shares.containsKey(owner)) {
            before.add(new Share(owner, shards, Amounts.ZERO, Amounts.ZERO, number));
          }
        });
    Map<Peer, Amounts> nextTargets = split(Amounts.of(limit -> limit.dealt(quota)), before);
    Map<Peer, Amounts> fair =
        split(Amounts.of(limit -> notLost(limit, quota, before, members)), before);
    List<Amounts> wanted = new ArrayList<>();
    for (Share share : before) {
      Amounts target = requireNonNull(nextTargets.get(share.holder()));
      Holding holding = holding(share.holder());
      Amounts most = requireNonNull(fair.get(share.holder()));
      wanted.add(
          Amounts.of(
              limit ->
                  Math.min(most.get(limit), holding.wanted(limit, share, target.get(limit), now))));
    }
    return new Account(quota, backoff.rate(), Transfers.toward(wanted, before, quota, number));
  }

  /** Whether the account grants what the written one does, so that writing it can wait. */
  boolean grantsTheSame(Account next) {
    return next.quota().equals(written.quota())
        && next.shares().stream()
            .allMatch(
                share -> {
                  Share old = shares.get(share.holder());
                  return old != null && old.granted().equals(share.granted());
                });
  }

  /** The per-second count stays even with no such limit: it shows that requests may yet arrive. */
  private static boolean blocksAny(Quota quota, Amounts held) {
    return held.perSecond() > 0
        || Limit.ALL.stream()
            .anyMatch(limit -> held.get(limit) > 0 && limit.dealt(quota) < UNLIMITED);
  }

  /**
   * What lost nodes do not hold. All owners share the shortage, or a new one's shards would stall.
   * Per-minute permits come back too slowly to be moved about for that.
   */
  private static long notLost(Limit limit, Quota quota, List<Share> shares, Set<Peer> members) {
    long total = limit.dealt(quota);
    for (Share share : shares) {
      if (total < UNLIMITED
          && !limit.isPerMinute()
          && !members.contains(share.holder())
          && share.shards() == 0) {
        total = Math.max(0, total - share.held().get(limit));
      }
    }
    return total;
  }

  /** Splits each limit in proportion to shards, rounding so that the parts add up. */
  private static Map<Peer, Amounts> split(Amounts total, List<Share> shares) {
    Map<Peer, Amounts> targets = new HashMap<>();
    int counted = 0;
    for (Share share : shares) {
      int from = counted;
      int to = counted + share.shards();
      targets.put(share.holder(), Amounts.of(limit -> part(total.get(limit), from, to)));
      counted = to;
    }
    return targets;
  }

  private static long part(long total, int fromShard, int toShard) {
    return total == UNLIMITED && toShard > fromShard
        ? UNLIMITED
        : total * toShard / Deal.SHARDS - total * fromShard / Deal.SHARDS;
  }

  private Holding holding(Peer holder) {
    return holdings.computeIfAbsent(holder, _ -> new Holding(firstLedger, NEVER));
  }
}
