package dev.lanternfish.calls.spending;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.cluster.StatementLeases.Voucher;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One statement's accounts on all nodes, as its coordinator last heard of them. */
final class StatementLedger {
  /**
   * An owner that waits for anything reports at least every 600 ms, so a silent one is gone or
   * idle.
   */
  private static final long SILENCE = SECONDS.toNanos(3);

  /** A shorter wait for permits is only the quota's pace. */
  private static final long QUIET = SECONDS.toNanos(5);

  /** One of an account's call sites. */
  private record Holder(long account, int position) {}

  private final class SiteBook {
    final Map<Holder, Reports.Site> shares = new LinkedHashMap<>();
    final SiteTotals totals = new SiteTotals();
    final HedgeBook hedges = new HedgeBook(maxHedgesPerSite);
    final SiteJudge judge = new SiteJudge(statement.workload().waitsOutOutages());
  }

  private record Heard(long sequence, long at) {}

  private final StatementContext statement;
  private final DailySpending daily;
  private final BudgetBook budget;
  private final long maxHedgesPerSite;
  private final Map<String, Latency> latencies;
  private final Map<Long, Heard> heard = new HashMap<>();
  private final Map<Integer, SiteBook> sites = new TreeMap<>();
  private final Set<String> nodes = new LinkedHashSet<>();
  private Reports.@Nullable Failure failure;

  private long lastCallAt;

  /** {@code latencies} outlives the ledger: one row alone has no median of its own. */
  StatementLedger(
      StatementContext statement,
      long maxHedgesPerSite,
      DailySpending daily,
      Map<String, Latency> latencies) {
    this.daily = daily;
    this.statement = statement;
    this.maxHedgesPerSite = maxHedgesPerSite;
    this.latencies = latencies;
    budget = new BudgetBook(statement, daily);
  }

  void tookPart(String node) {
    nodes.add(node);
  }

  List<String> nodes() {
    return List.copyOf(nodes);
  }

  /** False for a report that a newer one has overtaken. */
  boolean record(long sequence, Reports.Report report, long now) {
    if (heard.get(report.account()) instanceof Heard last && last.sequence() > sequence) {
      return false;
    }
    lastCallAt = heard.isEmpty() ? now : lastCallAt;
    heard.put(report.account(), new Heard(sequence, now));
    for (int position = 0; position < report.sites().size(); position++) {
      Reports.Site site = report.sites().get(position);
      Reports.Site before = book(site).shares.put(new Holder(report.account(), position), site);
      book(site).totals.replace(before, site);
      CallStats more = before == null ? site.stats() : site.stats().minus(before.stats());
      if (!more.equals(CallStats.ZERO)) {

        lastCallAt = more.calls() > 0 ? now : lastCallAt;
        daily.add(statement, site.model(), more);
      }
    }
    return true;
  }

  /** Answers a report that was just recorded. */
  Reports.Grant grant(String worker, Reports.Report report, int workers, long now) {
    tookPart(worker);
    List<Reports.SiteGrant> granted = new ArrayList<>();
    for (Reports.Site site : report.sites()) {
      SiteBook book = book(site);
      judge(book, worker, site, workers, now);
      Reports.Hedges hedges =
          statement.models().hedges()
              ? book.hedges.grant(
                  new Holder(report.account(), granted.size()),
                  site.races().wanted(),
                  book.totals,
                  remembered(site.kind()))
              : Reports.Hedges.NONE;
      granted.add(new Reports.SiteGrant(hedges, book.judge.isInDoubt()));
    }
    Amount ceiling = budget.grant(report.account(), report.claim(), now);
    if (failure == null && budget.refusal(now) instanceof String refusal) {
      failure = new Reports.Failure(SqlState.CONFIGURATION_LIMIT_EXCEEDED, refusal);
    }
    return new Reports.Grant(
        ceiling, granted, maxHedgesPerSite < Long.MAX_VALUE, budget.stake(), failure);
  }

  /** Whether a grant would now let an owner send whatever it is asked for at that site. */
  boolean needsNoGrant(CallSite site) {
    return failure == null
        && !statement.workload().job()
        && statement.models().budget().equals(ModelSettings.Budget.UNLIMITED)
        && !daily.binds(statement)
        && !(sites.get(site.id()) instanceof SiteBook book && book.judge.isInDoubt());
  }

  Advance advance(@Nullable Voucher voucher, CallSite site) {
    SiteTotals totals =
        sites.get(site.id()) instanceof SiteBook book ? book.totals : new SiteTotals();
    String kind = Reports.Site.kind(site.model().name(), site.function().sqlName());
    long hedgeAfter =
        statement.models().hedges() ? HedgeBook.firstAfterMillis(totals, remembered(kind)) : 0;
    return new Advance(voucher, maxHedgesPerSite < Long.MAX_VALUE, hedgeAfter);
  }

  private void judge(SiteBook book, String worker, Reports.Site site, int workers, long now) {
    List<Health> all = new ArrayList<>();
    List<Health> live = new ArrayList<>();
    if (book.totals.healthIfSound() instanceof Health sound) {
      all.add(sound);
      live.add(sound);
    } else {
      book.shares.forEach(
          (holder, share) -> {
            Health health = share.health();
            all.add(health);
            if (!health.isPending() || isRecent(holder, now)) {
              live.add(health);
            }
          });
    }
    String verdict = book.judge.judge(worker, site.health(), all, live, workers, now);
    if (failure == null && verdict != null) {
      failure = new Reports.Failure(SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, verdict);
    }
  }

  int takeHedges(int site, int wanted) {
    return sites.computeIfAbsent(site, _ -> new SiteBook()).hedges.move(wanted);
  }

  Map<Integer, CallStats> bySite() {
    Map<Integer, CallStats> stats = new TreeMap<>();
    sites.forEach(
        (id, book) ->
            book.shares.values().forEach(s -> stats.merge(id, s.stats(), CallStats::plus)));
    stats.replaceAll((id, sum) -> withHedges(sum, requireNonNull(sites.get(id)).hedges.moved()));
    return stats;
  }

  /** A substitute reports a hedge as a first call, and only once it has sent it. */
  private static CallStats withHedges(CallStats stats, long moved) {
    long sent = Math.min(moved, stats.calls() - stats.retries() - stats.hedges());
    return sent <= 0 ? stats : stats.plus(new CallStats(0, 0, sent, 0, 0, 0, 0, 0));
  }

  /** As the nodes that are not silent report it. */
  private Stream<Health> healths(long now) {
    return sites.values().stream()
        .flatMap(book -> book.shares.entrySet().stream())
        .filter(share -> isRecent(share.getKey(), now))
        .map(share -> share.getValue().health());
  }

  Bottleneck pace(long now) {
    return healths(now)
        .map(Health::pace)
        .max(Comparator.naturalOrder())
        .orElse(Bottleneck.NO_CALLS);
  }

  /** The mean over the owners that are not silent. */
  QuotaUse quotaUse(long now) {
    Map<Long, QuotaUse> byAccount = new HashMap<>();
    for (SiteBook book : sites.values()) {
      book.shares.forEach(
          (holder, site) -> {
            if (site.health().busy() && isRecent(holder, now)) {
              byAccount.put(holder.account(), site.quotaUse());
            } else if (site.stats().calls() > 0 && isRecent(holder, now)) {
              byAccount.putIfAbsent(holder.account(), QuotaUse.NONE);
            }
          });
    }
    return QuotaUse.mean(byAccount.values(), use -> use, _ -> 1);
  }

  private boolean isRecent(Holder holder, long now) {
    return now - requireNonNull(heard.get(holder.account())).at() < SILENCE;
  }

  /** While a sound owner waits for permits, it is the quota that sets the pace. */
  private Optional<String> holdup(long now) {
    if (healths(now).anyMatch(Health::usesItsPermits)) {
      return Optional.empty();
    }
    // Calls queue at an owner that lacks budget, through no fault of its own.
    if (budget.isShort(now)) {
      return Optional.of(Holdup.BUDGET + ": what is left is reserved");
    }
    return healths(now)
        .flatMap(health -> health.holdups().stream())
        .filter(Holdup::keepsCalls)
        .min(Comparator.comparing(Holdup::kind).thenComparing(Holdup::owner))
        .map(Holdup::describe);
  }

  Optional<String> objection() {
    return sites.values().stream()
        .map(book -> book.shares.values())
        .filter(shares -> shares.stream().allMatch(share -> share.stats().cacheHits() == 0))
        .map(shares -> shares.stream().map(Reports.Site::health).toList())
        .flatMap(healths -> SiteJudge.judgeAtEnd(healths).stream())
        .findFirst();
  }

  Optional<String> waitingFor(long now) {
    boolean waitsForPermits = now - lastCallAt > QUIET && pace(now) == Bottleneck.QUOTA;
    return sites.values().stream()
        .flatMap(book -> book.judge.waitingFor().stream())
        .findFirst()
        .or(
            () ->
                Optional.ofNullable(
                    waitsForPermits ? "its gateway's quota has no room for a request" : null))
        .or(() -> holdup(now));
  }

  /** Takes an account's last report. */
  void settle(long sequence, Reports.Report report, long now) {
    record(sequence, report, now);
    budget.settle(report.account(), report.claim(), now);
  }

  void close() {
    budget.close();
    daily.release(statement);
    for (SiteBook book : sites.values()) {
      if (book.shares.isEmpty()) {
        continue;
      }
      String kind = book.shares.values().iterator().next().kind();
      HedgeBook.remember(book.totals, remembered(kind))
          .ifPresent(latency -> latencies.put(kind, latency));
    }
  }

  private SiteBook book(Reports.Site site) {
    return sites.computeIfAbsent(site.id(), _ -> new SiteBook());
  }

  private Optional<Latency> remembered(String kind) {
    return Optional.ofNullable(latencies.get(kind));
  }
}
