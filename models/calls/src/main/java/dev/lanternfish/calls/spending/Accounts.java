package dev.lanternfish.calls.spending;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.StatementLeases.Voucher;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's accounts, reported to each coordinator in one batch. Confined to the loop. */
public final class Accounts {
  private static final long REPORT_EVERY = MILLISECONDS.toNanos(200);

  /** A lease can end just before the coordinator comes for the final figures. */
  private static final long KEEP_RETIRED = SECONDS.toNanos(5);

  /** An owner reports soon after it is asked, and its lease lapses if it is slower than this. */
  private static final long FIRST_REPORT_WITHIN = SECONDS.toNanos(10);

  /** A node that was frozen wakes to a lapsed lease and to replies that are paid for and unread. */
  private static final long READ_BEFORE_LAPSE = MILLISECONDS.toNanos(300);

  /** Beyond so many of one coordinator's accounts, those that are not urgent report in turn. */
  private static final int FEW_ACCOUNTS = 16;

  /** Each still reports well within the silence that a ledger allows. */
  private static final int ROUNDS_PER_TURN = 10;

  private final Rpc rpc;
  private final Cluster cluster;
  private final Loop loop;
  private final Ledgers ledgers;
  private final Map<StatementContext, Account> live = new LinkedHashMap<>();
  private final SequencedSet<Account> unsettled = new LinkedHashSet<>();
  private final Set<String> awaited = new HashSet<>();
  private final SetMultimap<String, Long> urgent = HashMultimap.create();
  private final Set<String> roundDue = new HashSet<>();
  private final ListMultimap<String, String> newlyAsked = ArrayListMultimap.create();
  private final Multiset<String> justSettled = HashMultiset.create();
  private long sequence;

  public Accounts(Rpc rpc, Cluster cluster, Loop loop, Ledgers ledgers) {
    this.ledgers = ledgers;
    this.rpc = rpc;
    this.cluster = cluster;
    this.loop = loop;
    rpc.handle(
        Reports.SETTLE,
        (peer, statement) ->
            CompletableFuture.supplyAsync(() -> settle(peer.name(), statement), loop));
    loop.repeat(this::reportAll, REPORT_EVERY);
  }

  /** A report and its answer, for a rehearsal. */
  public static List<Object> sampleMessages() {
    var times = new Reports.Times(Map.of(0, 1L), 0);
    var site =
        new Reports.Site(
            0,
            "",
            "",
            CallStats.ZERO,
            times,
            new Reports.Races(0, 0, 0),
            Health.IDLE,
            QuotaUse.NONE);
    var claim = new Reports.Claim(Amount.ZERO, Amount.ZERO, Amount.ZERO, Amount.ZERO, null);
    var grant = new Reports.Grant(null, List.of(Reports.SiteGrant.NONE), false, 0, null);
    return List.of(
        new Reports(0, List.of(new Reports.Report("", 0, List.of(site), claim))),
        new Reports.Grants(Map.of(0L, grant)));
  }

  /** The statement's live account, which is opened if there is none. */
  public Account of(StatementContext statement) {
    return live.computeIfAbsent(statement, _ -> open(statement, null));
  }

  /** For a lane that this node opens. Null unless it is the coordinator, and nothing is limited. */
  public @Nullable Advance advanceFor(StatementContext statement, CallSite site) {
    // An owner that is first asked after this node's settlement would be missed by it.
    return statement.coordinator().equals(rpc.self().name())
            && !justSettled.contains(statement.id())
        ? ledgers.advanceFor(statement.id(), site)
        : null;
  }

  /**
   * Opens the statement's account with no question to its coordinator. An advance that the
   * settlement has overtaken is void, since nobody would collect what was spent on it.
   */
  public void accept(Advance advance, StatementContext statement, CallSite site) {
    if (justSettled.contains(statement.id())) {
      return;
    }
    if (!live.containsKey(statement)) {
      Account account = open(statement, advance.voucher());
      account.take(advance);
      live.put(statement, account);
    }
    of(statement).tally(site).hedgeAfter(advance.hedgeAfterMillis());
  }

  /** Notes that this node begins to ask an owner, whose account the coordinator must collect. */
  public void asks(StatementContext statement, Peer owner) {
    newlyAsked.put(statement.id(), owner.name());
    loop.schedule(() -> newlyAsked.remove(statement.id(), owner.name()), FIRST_REPORT_WITHIN);
  }

  /** Completes, on any thread, with how many calls may be sent to a second worker. */
  public CompletableFuture<Integer> takeHedges(
      StatementContext statement, CallSite site, int wanted) {
    var request = new Reports.HedgesWanted(statement.id(), site.id(), wanted);
    return cluster
        .membership()
        .member(statement.coordinator())
        .map(member -> rpc.call(member.peer(), Reports.TAKE_HEDGES, request).exceptionally(_ -> 0))
        .orElseGet(() -> CompletableFuture.completedFuture(0));
  }

  private Account open(StatementContext statement, @Nullable Voucher voucher) {
    long id = loop.random().nextLong();
    var listener =
        new StatementLeases.Listener() {
          @Override
          public void onValid() {
            loop.execute(() -> ifLive(statement, id, Account::resume));
          }

          @Override
          public void onEnded(StatementLeases.End end) {
            long delay = end == StatementLeases.End.LAPSED ? READ_BEFORE_LAPSE : 0;
            loop.schedule(() -> ifLive(statement, id, Accounts.this::retire), delay);
          }
        };
    StatementLeases.Lease lease = cluster.leases().hold(statement, voucher, listener);
    Account account =
        new Account(
            id, statement, lease, () -> reportSoon(statement.coordinator(), id), this::correct);
    unsettled.add(account);
    return account;
  }

  private void correct(Reports.Correction correction) {
    cluster
        .membership()
        .member(correction.statement().coordinator())
        .ifPresent(member -> rpc.call(member.peer(), Reports.CORRECT, correction));
  }

  private void ifLive(StatementContext statement, long id, Consumer<Account> action) {
    if (live.get(statement) instanceof Account account && account.id() == id) {
      action.accept(account);
    }
  }

  /** Gives up every lease, as the node stops. */
  public void close() {
    List.copyOf(live.values()).forEach(this::retire);
  }

  private void retire(Account account) {
    if (live.remove(account.statement(), account)) {
      account.end();
      loop.schedule(() -> unsettled.remove(account), KEEP_RETIRED);
    }
  }

  private Reports.Settlement settle(String coordinator, String statement) {
    justSettled.add(statement);
    loop.schedule(() -> justSettled.remove(statement), KEEP_RETIRED);
    List<Reports.Report> reports = new ArrayList<>();
    for (Account account : accountsOf(coordinator)) {
      if (account.statement().id().equals(statement)) {
        retire(account);
        unsettled.remove(account);
        reports.add(account.report());
      }
    }
    return new Reports.Settlement(
        new Reports(++sequence, reports), List.copyOf(newlyAsked.get(statement)));
  }

  private void reportSoon(String coordinator, long account) {
    boolean first = !urgent.containsKey(coordinator);
    urgent.put(coordinator, account);
    if (first) {
      loop.execute(() -> report(coordinator));
    }
  }

  private void reportAll() {
    unsettled.stream()
        .filter(account -> !account.skipsRound())
        .map(account -> account.statement().coordinator())
        .distinct()
        .toList()
        .forEach(
            coordinator -> {
              roundDue.add(coordinator);
              report(coordinator);
            });
  }

  /** The accounts whose turn it is. A crowd that all reported each time would swamp its ledgers. */
  private List<Account> due(String coordinator) {
    Set<Long> pressing = urgent.removeAll(coordinator);
    List<Account> all =
        accountsOf(coordinator).stream()
            .filter(each -> !each.rests() || pressing.contains(each.id()))
            .toList();
    boolean round = roundDue.remove(coordinator);
    if (round && all.size() <= FEW_ACCOUNTS) {
      return all;
    }
    List<Account> inTurn =
        all.subList(
            0, round ? Math.max(FEW_ACCOUNTS, Math.ceilDiv(all.size(), ROUNDS_PER_TURN)) : 0);
    inTurn.forEach(unsettled::addLast);
    return Stream.concat(inTurn.stream(), all.stream().filter(each -> pressing.contains(each.id())))
        .distinct()
        .toList();
  }

  /** One batch is open at a time, so a grant always answers the latest claim. */
  private void report(String coordinator) {
    if (awaited.contains(coordinator)) {
      return;
    }
    List<Account> due = due(coordinator);
    Optional<Member> member = cluster.membership().member(coordinator);
    if (member.isEmpty()) {
      return;
    }
    Map<Account, Reports.Report> sent = new LinkedHashMap<>();
    for (Account account : due) {
      Reports.Report report = account.report();
      if (account.isNews(report)) {
        sent.put(account, report);
      }
    }
    if (sent.isEmpty()) {
      return;
    }
    awaited.add(coordinator);
    var batch = new Reports(++sequence, List.copyOf(sent.values()));
    rpc.call(member.get().peer(), Reports.REPORT, batch)
        .whenComplete((grants, _) -> loop.execute(() -> answered(coordinator, sent, grants)));
  }

  private void answered(
      String coordinator, Map<Account, Reports.Report> sent, Reports.@Nullable Grants grants) {
    awaited.remove(coordinator);
    if (grants != null) {
      sent.forEach(
          (account, report) -> {
            if (grants.byAccount().get(account.id()) instanceof Reports.Grant grant) {
              account.granted(report, grant);
            } else if (account.hasEnded()) {
              unsettled.remove(account);
            }
          });
    }
    if (urgent.containsKey(coordinator)) {
      report(coordinator);
    }
  }

  private List<Account> accountsOf(String coordinator) {
    return unsettled.stream()
        .filter(account -> account.statement().coordinator().equals(coordinator))
        .toList();
  }
}
