package dev.lanternfish.cluster.keeper;

import static dev.lanternfish.cluster.protocol.Timing.HEARTBEAT;
import static dev.lanternfish.cluster.protocol.Timing.HOLD;
import static dev.lanternfish.cluster.protocol.Timing.QUOTA_LEASE;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static java.util.stream.Collectors.toSet;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.keeper.Ledger.Account;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.cluster.protocol.Message.NameTaken;
import dev.lanternfish.cluster.protocol.Message.Renewal;
import dev.lanternfish.cluster.protocol.Usage;
import dev.lanternfish.cluster.protocol.View;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** One unbroken run of ledgers by one keeper: answers heartbeats, and plans the next ledger. */
final class Term {
  private static final int VIEWS_KEPT = 32;

  private final Dealer dealer;
  private final long firstLedger;
  private final Roster roster;
  private final SortedMap<String, Accountant> accountants = new TreeMap<>();
  private final NavigableMap<Long, View> views = new TreeMap<>();
  private final Map<Long, View.Change> changesFrom = new HashMap<>();
  private Ledger ledger;
  private Set<Peer> members = Set.of();
  private Quotas quotas;
  private View nextView;
  private long dealtAtChange = -1;
  private long holdEnd;
  private long catalogInForce;
  private long wantedCatalog;
  private long lastTick;
  private long lastReview;

  /**
   * Begins with a ledger that this node has just won.
   *
   * @param oldHoldEnd when the last lease that an earlier keeper can give ends
   */
  Term(Dealer dealer, Ledger first, long oldHoldEnd, long writeStarted, long now) {
    this.dealer = dealer;
    this.firstLedger = first.number();
    this.roster = new Roster(first.view().members(), now);
    this.ledger = first;
    this.nextView = first.view();
    this.lastTick = now;
    this.lastReview = now;
    Map<String, Quota> inherited = new TreeMap<>();
    first
        .accounts()
        .forEach(
            (gateway, account) -> {
              accountants.put(gateway, new Accountant(account, firstLedger, oldHoldEnd));
              if (first.view().owners().containsKey(gateway)) {
                inherited.put(gateway, account.quota());
              }
            });
    this.quotas = new Quotas(first.catalogVersion(), inherited);
    adopt(first, writeStarted);
  }

  Ledger ledger() {
    return ledger;
  }

  Roster roster() {
    return roster;
  }

  void adopt(Ledger won, long writeStarted) {
    ledger = won;
    holdEnd = writeStarted + HOLD;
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

  /** A read of the catalog may be older than what an earlier keeper has already acted on. */
  void learn(Quotas read) {
    if (read.catalogVersion() >= quotas.catalogVersion()) {
      dealtAtChange = read.byGateway().equals(quotas.byGateway()) ? dealtAtChange : -1;
      quotas = read;
    }
  }

  boolean isCatalogAwaited() {
    return wantedCatalog > quotas.catalogVersion();
  }

  /** The answer to a heartbeat. A keeper whose hold has run out gives none. */
  Optional<Message> answer(Heartbeat beat, long now) {
    Optional<Member> rival = roster.rival(beat.member().peer());
    if (rival.isPresent()) {
      return rival.filter(member -> roster.isPlainlyAlive(member, now)).map(NameTaken::new);
    }
    if (beat.hearsKeeper()) {
      roster.heard(beat, now);
    }
    wantedCatalog = Math.max(wantedCatalog, beat.wantedCatalog());
    long lease = Math.min(QUOTA_LEASE, holdEnd - now);
    if (lease <= 0) {
      return Optional.empty();
    }
    Map<String, Allowance> allowances = new TreeMap<>();
    accountants.forEach(
        (gateway, accountant) ->
            accountant
                .renew(beat, beat.usage().getOrDefault(gateway, Usage.NONE), now + lease, now)
                .ifPresent(allowance -> allowances.put(gateway, allowance)));
    View.Change change =
        beat.viewVersion() == ledger.view().version() ? null : changeFrom(beat.viewVersion());
    return Optional.of(
        new Renewal(beat.askedAt(), ledger.number(), lease, allowances, change, catalogInForce));
  }

  void tick(long now) {
    if (now - lastTick > HEARTBEAT || now >= holdEnd) {
      roster.excuse(now - lastTick);
    }
    lastTick = now;
    roster.dropSilent(now);
    if (now - lastReview >= SECOND) {
      lastReview = now;
      accountants.forEach((gateway, accountant) -> accountant.reviewRefusals(gateway));
    }
    if (catalogInForce < ledger.catalogVersion()
        && accountants.values().stream()
            .allMatch(accountant -> accountant.hasSettled(ledger.quotasChangedIn(), now))) {
      catalogInForce = ledger.catalogVersion();
    }
  }

  Ledger plan(long now) {
    long number = ledger.number() + 1;
    if (dealtAtChange != roster.changes()) {
      dealtAtChange = roster.changes();
      nextView = deal(number);
    }
    SortedMap<String, Account> accounts = new TreeMap<>();
    long quotasChangedIn = ledger.quotasChangedIn();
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
    return new Ledger(
        Ledger.FORMAT,
        number,
        ledger.keeper(),
        roster.hearsWorkers(now),
        nextView,
        quotas.catalogVersion(),
        quotasChangedIn,
        accounts);
  }

  /** Whether someone is waiting for what a planned ledger changes. */
  boolean isUrgent(Ledger next) {
    return next.view().version() != ledger.view().version()
        || next.hearsWorkers() != ledger.hearsWorkers()
        || (wantedCatalog > ledger.catalogVersion()
            && next.catalogVersion() > ledger.catalogVersion())
        || !next.accounts().entrySet().stream()
            .allMatch(
                entry ->
                    accountant(entry.getKey(), entry.getValue().quota())
                        .grantsTheSame(entry.getValue()));
  }

  private View deal(long number) {
    accountants.forEach(
        (gateway, accountant) -> {
          if (!quotas.byGateway().containsKey(gateway)) {
            accountant.deal(List.of());
          }
        });
    Map<String, List<String>> owners = new TreeMap<>();
    quotas
        .byGateway()
        .forEach(
            (gateway, quota) -> {
              Accountant accountant = accountant(gateway, quota);
              accountant.deal(dealer.owners(gateway, quota, roster.candidates(gateway)));
              owners.put(gateway, accountant.owners().stream().map(Peer::name).toList());
            });
    View written = ledger.view();
    List<Member> alive = roster.members();
    return alive.equals(written.members()) && owners.equals(written.owners())
        ? written
        : new View(number, alive, owners);
  }

  private Accountant accountant(String gateway, Quota quota) {
    return accountants.computeIfAbsent(gateway, _ -> Accountant.open(quota, firstLedger));
  }

  private View.Change changeFrom(long version) {
    View old = views.getOrDefault(version, View.EMPTY);
    return changesFrom.computeIfAbsent(old.version(), _ -> ledger.view().since(old));
  }
}
