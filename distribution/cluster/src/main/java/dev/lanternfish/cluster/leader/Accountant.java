package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.QuotaLimit.UNLIMITED;
import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.leader.ControlLedger.Account;
import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one gateway's account: moves permits toward the deal as fast as they come free. */
final class Accountant {
  private static final Logger LOG = LoggerFactory.getLogger(Accountant.class);

  /** An owner whose share is smaller gets room for a request of so many tokens by {@link Turns}. */
  private static final long LARGEST_REQUEST = 2_000_000;

  final String gateway;
  final Reach reach = new Reach();
  private final long firstLedger;
  private final Backoff backoff;
  private final TinyLimit tinyLimit = new TinyLimit();
  private final Turns turns = new Turns();
  private final RoomPool roomPool = new RoomPool();
  private final Lending lending = new Lending();
  private final Map<Peer, Holding> holdings = new HashMap<>();
  private final Map<Peer, Share> shares = new LinkedHashMap<>();
  private final Map<Peer, Amounts> targets = new HashMap<>();
  private final List<Peer> silent = new ArrayList<>();
  private Map<Peer, Integer> dealt = Map.of();

  /** The owners' shares of what lost nodes do not hold. */
  private Map<Peer, Amounts> fair = Map.of();

  private List<Peer> owners = List.of();
  private Map<String, String> standIns = Map.of();
  private Account written;

  /** This gateway and those that pools join it to. Their owners have one queue for them all. */
  private List<Accountant> group = List.of();

  private double sentPerSecond;
  private int leastOwners;
  private int lastCalledFor;

  /**
   * @param oldHoldEnd when the last lease that an earlier leader gives from the account ends
   */
  Accountant(String gateway, Account account, long firstLedger, ToLongFunction<Peer> oldHoldEnd) {
    this.gateway = gateway;
    this.firstLedger = firstLedger;
    this.backoff = new Backoff(account.requestRate());
    this.leastOwners = account.leastOwners();
    this.written = account;
    for (Share share : account.shares()) {
      holdings.put(
          share.holder(), new Holding(firstLedger, () -> oldHoldEnd.applyAsLong(share.holder())));
    }
    adopt(account);
  }

  static Accountant open(String gateway, Quota quota, long firstLedger) {
    var empty = new Account(quota, UNLIMITED, 0, List.of());
    return new Accountant(gateway, empty, firstLedger, _ -> NEVER);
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
  Optional<Allowance> renew(Heartbeat beat, PermitUsage usage, long leaseEnd, long now) {
    Peer holder = beat.member().peer();
    Share share = shares.get(holder);
    if (share == null) {
      return Optional.empty();
    }
    Holding holding = holding(holder);
    if (holding.heard(beat, usage, share, now) && !beat.unreachable().contains(gateway)) {
      reach.sent(now);
    }
    if (share.granted().isZero()) {
      return Optional.empty();
    }
    Quota quota = written.quota();
    Amounts target = requireNonNull(targets.get(holder));
    double requestRate =
        Doubles.min(
            perSecondPace(share, target.perSecond(), now),
            QuotaLimit.REQUESTS_PER_MINUTE.perSecond(target.perMinute()),
            backoff.rate() * share.parts() / Share.PARTS);
    int ownParts = share.shards() * Share.PARTS_PER_SHARD;
    var allowance =
        new Allowance(
            share.granted(),
            holding.reach(target),
            requestRate,
            QuotaLimit.TOKENS_PER_MINUTE.perSecond(target.tokens()),
            mostInARequest(QuotaLimit.TOKENS_PER_MINUTE.dealt(quota), ownParts),
            QuotaLimit.OUTPUT_TOKENS_PER_MINUTE.perSecond(target.outputTokens()),
            mostInARequest(QuotaLimit.OUTPUT_TOKENS_PER_MINUTE.dealt(quota), ownParts),
            backoff.isNearLimit(),
            backoff.hasHeavyNoise(),
            QuotaLimit.mostPerWrite(quota),
            quota.minRoundTrip().toNanos(),
            quota.tokenCounting(),
            quota.endpoint());
    holding.lease(beat, allowance, leaseEnd);
    return Optional.of(allowance);
  }

  private static long mostInARequest(long tokens, int ownParts) {
    return Math.max(part(tokens, 0, ownParts), Math.min(tokens, LARGEST_REQUEST));
  }

  /** One that waits for others' permits to cool must use them nearly as fast as they come. */
  private double perSecondPace(Share share, long target, long now) {
    long granted = share.granted().perSecond();
    if (granted
        >= holding(share.holder()).wanted(QuotaLimit.REQUESTS_PER_SECOND, share, target, now)) {
      return target;
    }
    long due = Math.min(target, fair.getOrDefault(share.holder(), share.granted()).perSecond());
    return Math.max(granted, due * 7 / 8.0);
  }

  /** The lost owners for which permits are kept until they are known to have ended. */
  List<Peer> silentHolders() {
    return silent;
  }

  void ended(Peer holder, long now) {
    if (holdings.get(holder) instanceof Holding holding) {
      holding.ended(now);
    }
  }

  /** Acts on the traffic since the last call, about a second ago. */
  void review() {
    Traffic total = Traffic.NONE;
    long open = 0;
    List<Lending.Demand> demands = new ArrayList<>();
    List<Turns.Demand> waits = new ArrayList<>();
    List<RoomPool.Demand> rooms = new ArrayList<>();
    for (Share share : shares.values()) {
      Holding holding = holding(share.holder());
      boolean keptWaiting = holding.traffic.keptWaiting();
      Traffic traffic = holding.traffic.take();
      total = total.plus(traffic);
      if (share.shards() > 0 && dealt.getOrDefault(share.holder(), 0) == share.shards()) {
        open += holding.openRequests();
        demands.add(
            new Lending.Demand(share, use(share, traffic), keptWaiting, holding.queue(share)));
        rooms.add(new RoomPool.Demand(share, holding.tokensInUse(), holding.waitingTokens()));
        waits.add(new Turns.Demand(share, holding.waitingTokens(), traffic.sent() > 0));
      }
    }
    sentPerSecond = total.sentPerSecond();
    lending.review(
        demands,
        CatchUp.suits(written.quota(), sentPerSecond, demands.size()),
        group.stream().mapToDouble(each -> each.sentPerSecond).sum());
    turns.review(written.quota(), waits);
    roomPool.review(
        QuotaLimit.TOKENS_PER_MINUTE.dealt(written.quota()), lending.isIdle() ? rooms : List.of());
    reviewRefusals(total);
    tinyLimit.review(total, backoff.rate());
    // Owners are added for a load that lasts and has clearly grown, since each step moves shards.
    int calledFor = OwnerCount.ownersFor(total, open);
    if (Math.min(calledFor, lastCalledFor) > leastOwners * 5 / 4) {
      leastOwners = Math.min(calledFor, lastCalledFor);
    }
    lastCalledFor = calledFor;
  }

  private double use(Share share, Traffic traffic) {
    Amounts target = requireNonNull(targets.get(share.holder()));
    return Doubles.max(
        traffic.sentPerSecond() / Math.max(1, target.perSecond()),
        60 * traffic.sentPerSecond() / Math.max(1, target.perMinute()),
        60 * traffic.tokensPerSecond() / Math.max(1, target.tokens()),
        holding(share.holder()).openRequests() / (double) Math.max(1, target.inFlight()));
  }

  private void reviewRefusals(Traffic total) {
    boolean wasBackingOff = backoff.isActive();
    Quota quota = written.quota();
    backoff.review(
        total,
        Math.min(
            QuotaLimit.REQUESTS_PER_SECOND.dealt(quota),
            QuotaLimit.REQUESTS_PER_MINUTE.dealt(quota) / 60.0));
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

  OwnerCount.Need need(Quota quota) {
    if (!quota.equals(written.quota())) {
      leastOwners = 0;
    }
    return tinyLimit.isFound()
        ? OwnerCount.Need.ONE_OWNER
        : new OwnerCount.Need(quota, leastOwners);
  }

  List<Peer> writtenOwners() {
    return written.shares().stream().filter(s -> s.shards() > 0).map(Share::holder).toList();
  }

  /** Takes the owners for the next ledger. */
  void assign(List<Peer> chosen, Map<String, String> chosenStandIns, List<Accountant> joined) {
    group = joined;
    if (!chosen.equals(owners) || !chosenStandIns.equals(standIns)) {
      owners = chosen;
      standIns = chosenStandIns;
      lending.callIn();
      turns.callIn();
      roomPool.callIn();
      dealt = new LinkedHashMap<>();
      if (!owners.isEmpty()) {
        ShardAssignment assignment = new ShardAssignment(owners, standIns);
        owners.forEach(owner -> dealt.put(owner, assignment.shardCount(owner)));
      }
    }
  }

  List<Peer> owners() {
    return owners;
  }

  /** Those among the owners that were last chosen. */
  Map<String, String> standIns() {
    return standIns;
  }

  /** The account for the ledger of that number. */
  Account plan(Quota quota, Set<Peer> members, long number, long now) {
    List<Share> before = sharesHeld(quota, members, number, now);
    Map<Peer, Amounts> nextTargets = split(Amounts.of(limit -> limit.dealt(quota)), before);
    fair = split(Amounts.of(limit -> notLost(limit, quota, before, members)), before);
    List<Transfers.Wish> wishes = new ArrayList<>();
    for (Share share : before) {
      Amounts target = requireNonNull(nextTargets.get(share.holder()));
      Holding holding = holding(share.holder());
      Amounts most = requireNonNull(fair.get(share.holder()));
      wishes.add(
          new Transfers.Wish(
              Amounts.of(
                  limit ->
                      Math.min(
                          most.get(limit), holding.wanted(limit, share, target.get(limit), now))),
              Amounts.of(limit -> holding.kept(limit, share, target.get(limit), now))));
    }
    return new Account(
        quota, backoff.rate(), leastOwners, Transfers.toward(wishes, before, quota, number));
  }

  /** The next deal's shares, with the grants as they are and with what each can still hold. */
  private List<Share> sharesHeld(Quota quota, Set<Peer> members, long number, long now) {
    List<Share> next = new ArrayList<>();
    LateWrites lateWrites = new LateWrites(quota, members);
    silent.clear();
    for (Share share : shares.values()) {
      Peer holder = share.holder();
      Holding holding = holding(holder);
      boolean isMember = members.contains(holder);
      Amounts kept = holding.mayWriteLate(share, now) ? lateWrites.keepFor(share) : Amounts.ZERO;
      Amounts left =
          isMember
              ? Amounts.ZERO
              : Amounts.of(limit -> holding.leftBySilent(limit, share, quota, now));
      if (!left.isZero() && !holding.hasEnded()) {
        silent.add(holder);
      }
      Amounts held =
          Amounts.of(
              limit ->
                  Longs.max(
                      kept.get(limit),
                      left.get(limit),
                      holding.mostInUse(limit, share, isMember, now)));
      int shards = dealt.getOrDefault(holder, 0);
      if (shards > 0 || !share.granted().isZero() || blocksAny(quota, held)) {
        int borrowed =
            turns
                .borrowedBy(holder)
                .orElse(lending.borrowedBy(holder) + roomPool.borrowedBy(holder));
        next.add(new Share(holder, shards, borrowed, share.granted(), held, share.loweredIn()));
      }
    }
    dealt.forEach(
        (owner, shards) -> {
          if (shards > 0 && !shares.containsKey(owner)) {
            next.add(new Share(owner, shards, 0, Amounts.ZERO, Amounts.ZERO, number));
          }
        });
    return next;
  }

  /** Per-minute permits come free all the time, and may wait a moment to move on. */
  boolean isUrgent(Account next, long sinceLastWrite) {
    return !next.quota().equals(written.quota())
        || next.shares().stream()
            .anyMatch(
                share -> {
                  Share old = shares.get(share.holder());
                  return old == null
                      || old.granted().perSecond() != share.granted().perSecond()
                      || old.granted().inFlight() != share.granted().inFlight()
                      || (sinceLastWrite >= HEARTBEAT && !old.granted().equals(share.granted()));
                });
  }

  /** The per-second count stays even with no such limit: it shows that requests may yet arrive. */
  private static boolean blocksAny(Quota quota, Amounts held) {
    return held.perSecond() > 0
        || QuotaLimit.ALL.stream()
            .anyMatch(limit -> held.get(limit) > 0 && limit.dealt(quota) < UNLIMITED);
  }

  /**
   * What lost nodes do not hold. All owners share the shortage, or a new one's shards would stall.
   * Per-minute permits come back too slowly to be moved about for that.
   */
  private static long notLost(
      QuotaLimit limit, Quota quota, List<Share> shares, Set<Peer> members) {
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

  /** Splits each limit in proportion to the shares' parts, rounding so that they add up. */
  private static Map<Peer, Amounts> split(Amounts total, List<Share> shares) {
    Map<Peer, Amounts> targets = new HashMap<>();
    int counted = 0;
    for (Share share : shares) {
      int from = counted;
      int to = counted + share.parts();
      targets.put(share.holder(), Amounts.of(limit -> part(total.get(limit), from, to)));
      counted = to;
    }
    return targets;
  }

  private static long part(long total, int from, int to) {
    return total == UNLIMITED && to > from ? UNLIMITED : upTo(total, to) - upTo(total, from);
  }

  private static long upTo(long total, int parts) {
    return total / Share.PARTS * parts + total % Share.PARTS * parts / Share.PARTS;
  }

  private Holding holding(Peer holder) {
    return holdings.computeIfAbsent(holder, _ -> new Holding(firstLedger, () -> NEVER));
  }
}
