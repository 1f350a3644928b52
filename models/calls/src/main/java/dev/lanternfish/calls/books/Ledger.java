package dev.lanternfish.calls.books;

import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallStats;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;

/** One statement's accounts on all nodes, as its coordinator last heard of them. */
final class Ledger {
  final StatementContext statement;
  final BudgetBook budget;
  private final long maxHedgesPerSite;
  private final Map<String, Double> rememberedMedians;
  private final Map<Long, Long> sequenceByAccount = new HashMap<>();
  private final Map<Integer, Map<Long, Reports.Site>> sites = new HashMap<>();
  private final Map<Integer, HedgeBook> hedges = new HashMap<>();

  /** {@code rememberedMedians} outlives the ledger: one row alone has no median of its own. */
  Ledger(StatementContext statement, long maxHedgesPerSite, Map<String, Double> rememberedMedians) {
    this.statement = statement;
    this.maxHedgesPerSite = maxHedgesPerSite;
    this.rememberedMedians = rememberedMedians;
    budget = new BudgetBook(statement.models().budget());
  }

  void record(long sequence, Reports.Report report) {
    if (sequenceByAccount.merge(report.account(), sequence, Math::max) != sequence) {
      return;
    }
    report
        .sites()
        .forEach(
            (id, site) ->
                sites.computeIfAbsent(id, _ -> new HashMap<>()).put(report.account(), site));
  }

  Reports.Grant grant(Reports.Report report, BudgetBook.DailyRoom daily, long now) {
    Map<Integer, Reports.Hedges> granted = new HashMap<>();
    if (statement.models().hedging()) {
      report
          .sites()
          .forEach(
              (id, site) ->
                  granted.put(
                      id,
                      hedges
                          .computeIfAbsent(id, _ -> new HedgeBook(maxHedgesPerSite))
                          .grant(
                              report.account(),
                              site.hedgesWanted(),
                              sites.getOrDefault(id, Map.of()).values(),
                              remembered(site.kind()))));
    }
    Amount ceiling = budget.grant(report.account(), report.claim(), daily, now);
    return new Reports.Grant(ceiling, budget.refusal(now), granted);
  }

  Map<Integer, CallStats> bySite() {
    Map<Integer, CallStats> stats = new TreeMap<>();
    sites.forEach(
        (id, accounts) ->
            accounts.values().forEach(site -> stats.merge(id, site.stats(), CallStats::plus)));
    return stats;
  }

  double cost() {
    return bySite().values().stream().mapToDouble(CallStats::cost).sum();
  }

  void rememberMedians() {
    for (Map<Long, Reports.Site> accounts : sites.values()) {
      String kind = accounts.values().iterator().next().kind();
      HedgeBook.medianMillis(accounts.values(), remembered(kind))
          .ifPresent(median -> rememberedMedians.put(kind, median));
    }
  }

  private OptionalDouble remembered(String kind) {
    Double median = rememberedMedians.get(kind);
    return median == null ? OptionalDouble.empty() : OptionalDouble.of(median);
  }
}
