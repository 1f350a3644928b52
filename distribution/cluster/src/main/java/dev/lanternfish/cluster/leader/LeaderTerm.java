package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.QUOTA_LEASE;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.leader.ControlLedger.Account;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Message.NameTaken;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.cluster.protocol.PermitUsage;
import dev.lanternfish.cluster.protocol.View;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.Sealed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** One unbroken run of ledgers by one leader: answers heartbeats, and plans the next ledger. */
final class LeaderTerm {
  private static final int VIEWS_KEPT = 32;

  /** Deals also depend on time and traffic, so they are made again this often. */
  private static final long ASSIGNMENTS = 2 * HEARTBEAT;

  private final GatewayGroups groups;
  private final long firstLedger;
  private final Roster roster;
  private final Hold hold = new Hold();
  private final Succession succession;
  private final SortedMap<String, Accountant> accountants = new TreeMap<>();
  private final NavigableMap<Long, View> views = new TreeMap<>();
  private final Map<Long, View.Change> changesFrom = new HashMap<>();

  private ControlLedger ledger;
  private Set<Peer> members = Set.of();
  private Quotas quotas;
  private View nextView;
  private long dealtAtChange = -1;
  private long dealtAt = NEVER;
  private long catalogInForce;
  private long wantedCatalog;
  private boolean ledgerWanted;
  private long lastTick;
  private long lastReview;

  /**
   * Begins with a ledger that this node has just won.
   *
   * @param seenAt a time by which the ledger before it had been written
   */
  LeaderTerm(OwnerCount ownerCount, ControlLedger first, long seenAt, long writeStarted, long now) {
    this.groups = new GatewayGroups(ownerCount);
    this.firstLedger = first.number();
    this.roster = new Roster(first.view().members(), now);
    this.succession = new Succession(first, seenAt);
    this.ledger = first;
    this.nextView = first.view();
    this.lastTick = now;
    this.lastReview = now;
    Map<String, Quota> inherited = new TreeMap<>();
    first
        .accounts()
        .forEach(
            (gateway, account) -> {
              accountants.put(
                  gateway, new Accountant(gateway, account, firstLedger, succession::oldHoldEnd));
              if (first.view().owners().containsKey(gateway)) {
                inherited.put(gateway, account.quota());
              }
            });
    this.quotas = new Quotas(first.catalogVersion(), inherited, first.view().pools());
    adopt(first, writeStarted);
  }

  ControlLedger ledger() {
    return ledger;
  }

  Roster roster() {
    return roster;
  }

  List<Peer> stragglers(long now) {
    return succession.stragglers(now);
  }

  /** Whether enough stragglers are left to prolong an earlier leader's hold. */
  boolean awaitsVoters(long now) {
    return succession.inheritedVoters(now) != null;
  }

  void abstain(List<Peer> voters, long now) {
    succession.voteNoMore(voters, now);
  }

  List<Peer> silentHolders() {
    return accountants.values().stream()
        .flatMap(accountant -> accountant.silentHolders().stream())
        .distinct()
        .toList();
  }

  /** The process is gone, and its connections with it. */
  void ended(Peer peer, long now) {
    accountants.values().forEach(accountant -> accountant.ended(peer, now));
  }

  void writing(ControlLedger next) {
    ledgerWanted = false;
    hold.writing(next);
  }

  void adopt(ControlLedger won, long writeStarted) {
    ledger = won;
    hold.won(won, writeStarted);
    accountants.keySet().retainAll(won.accounts().keySet());
    won.accounts().forEach((name, account) -> accountant(name, account.quota()).adopt(account));
    if (views.put(won.view().version(), won.view()) == null) {
      members = won.view().members().stream().map(Member::peer).collect(toSet());
      changesFrom.clear();
      if (views.size() > VIEWS_KEPT) {
        views.pollFirstEntry();
      }
    }
  }

  /** A read of the catalog may be older than what an earlier leader has already acted on. */
  void learn(Quotas read) {
    if (read.catalogVersion() >= quotas.catalogVersion()) {
      boolean same =
          read.byGateway().equals(quotas.byGateway()) && read.pools().equals(quotas.pools());
      dealtAtChange = same ? dealtAtChange : -1;
      quotas = read;
    }
  }

  boolean isCatalogAwaited() {
    return wantedCatalog > quotas.catalogVersion();
  }

  /** The answer to a heartbeat. A leader whose hold has run out can only ask for votes. */
  Optional<Message> answer(Heartbeat beat, boolean stalled, long now) {
    Peer peer = beat.member().peer();
    hold.vote(peer, beat.echo().stamp(), now);
    succession.heard(beat, now);
    Optional<Member> rival = roster.rival(beat);
    if (rival.isPresent()) {
      return rival.filter(member -> roster.isPlainlyAlive(member, now)).map(NameTaken::new);
    }
    if (beat.hearsLeader()) {
      roster.heard(beat, now);
    }
    wantedCatalog = Math.max(wantedCatalog, beat.wantedCatalog());
    ledgerWanted |= beat.wantsLedger();
    if (!hold.canBeProlonged(now)) {
      return hold.isFollowed(now) ? Optional.of(new Message.NoLease()) : Optional.empty();
    }
    long lease = Math.clamp(hold.end() - now, 0, QUOTA_LEASE);
    Map<String, Allowance> allowances = lease > 0 ? renew(beat, now + lease, now) : Map.of();
    View.Change change =
        beat.viewVersion() == ledger.view().version() ? null : changeFrom(beat.viewVersion());
    return Optional.of(
        new Renewal(
            beat.askedAt(),
            ledger.number(),
            lease,
            allowances,
            change,
            catalogInForce,
            now,
            stalled));
  }

  private Map<String, Allowance> renew(Heartbeat beat, long leaseEnd, long now) {
    Map<String, Allowance> allowances = new TreeMap<>();
    accountants.forEach(
        (gateway, accountant) ->
            accountant
                .renew(beat, beat.usage().getOrDefault(gateway, PermitUsage.NONE), leaseEnd, now)
                .ifPresent(allowance -> allowances.put(gateway, allowance)));
    return allowances;
  }

  void tick(long now) {
    if (hold.end() - now < QUOTA_LEASE + HEARTBEAT) {
      hold.count();
    }
    if (now - lastTick > HEARTBEAT || now >= hold.end()) {
      roster.excuse(now - lastTick);
    }
    lastTick = now;
    roster.dropSilent(now);
    if (now - lastReview >= SECOND) {
      lastReview = now;
      accountants.values().forEach(Accountant::review);
      roster.reviewStalls(accountants.values().stream().map(Accountant::owners).toList(), now);
    }
    if (catalogInForce < ledger.catalogVersion()
        && accountants.values().stream()
            .allMatch(accountant -> accountant.hasSettled(ledger.quotasChangedIn(), now))) {
      catalogInForce = ledger.catalogVersion();
    }
  }

  ControlLedger plan(long now) {
    long number = ledger.number() + 1;
    if (dealtAtChange != roster.changes() || now - dealtAt >= ASSIGNMENTS) {
      dealtAtChange = roster.changes();
      dealtAt = now;
      nextView = assignment(number, now);
    }
    SortedMap<String, Account> accounts = new TreeMap<>();
    long quotasChangedIn =
        nextView.pools().equals(ledger.view().pools()) ? ledger.quotasChangedIn() : number;
    for (var entry : accountants.entrySet()) {
      String gateway = entry.getKey();
      Quota quota = quotas.byGateway().getOrDefault(gateway, entry.getValue().quota());
      Account account = entry.getValue().plan(quota, members, number, now);
      // A dropped gateway's permits must come back first, in case it is created again.
      if (quotas.byGateway().containsKey(gateway) || !account.shares().isEmpty()) {
        accounts.put(gateway, account);
      }
      if (!quota.equals(entry.getValue().quota())
          || nextView.owners().containsKey(gateway)
              != ledger.view().owners().containsKey(gateway)) {
        quotasChangedIn = number;
      }
    }
    return new ControlLedger(
        Sealed.FORMAT,
        number,
        ledger.leader(),
        roster.hearsWorkers(now),
        succession.inheritedVoters(now),
        nextView,
        quotas.catalogVersion(),
        quotasChangedIn,
        accounts);
  }

  /** Whether someone is waiting for what a planned ledger changes. */
  boolean isUrgent(ControlLedger next, long sinceLastWrite) {
    return ledgerWanted
        || next.view().version() != ledger.view().version()
        || next.hearsWorkers() != ledger.hearsWorkers()
        || (wantedCatalog > ledger.catalogVersion()
            && next.catalogVersion() > ledger.catalogVersion())
        || next.accounts().entrySet().stream()
            .anyMatch(
                entry ->
                    accountant(entry.getKey(), entry.getValue().quota())
                        .isUrgent(entry.getValue(), sinceLastWrite));
  }

  private View assignment(long number, long now) {
    accountants.forEach(
        (gateway, accountant) -> {
          if (!quotas.byGateway().containsKey(gateway)) {
            accountant.assign(List.of(), Map.of(), List.of());
          }
        });
    groups.assign(
        quotas,
        gateway -> accountant(gateway, requireNonNull(quotas.byGateway().get(gateway))),
        roster.candidates(),
        now);
    Map<String, List<String>> owners = new TreeMap<>();
    Map<String, Map<String, String>> standIns = new TreeMap<>();
    quotas
        .byGateway()
        .forEach(
            (gateway, quota) -> {
              List<Peer> dealt = accountant(gateway, quota).owners();
              owners.put(gateway, dealt.stream().map(Peer::name).toList());
              standIns.put(gateway, accountant(gateway, quota).standIns());
            });
    View written = ledger.view();
    List<Member> alive = roster.members();
    return alive.equals(written.members())
            && owners.equals(written.owners())
            && standIns.equals(written.standIns())
            && quotas.pools().equals(written.pools())
        ? written
        : new View(number, alive, owners, standIns, quotas.pools());
  }

  private Accountant accountant(String gateway, Quota quota) {
    return accountants.computeIfAbsent(gateway, _ -> Accountant.open(gateway, quota, firstLedger));
  }

  private View.Change changeFrom(long version) {
    View old = views.getOrDefault(version, View.EMPTY);
    return changesFrom.computeIfAbsent(old.version(), _ -> ledger.view().since(old));
  }
}
