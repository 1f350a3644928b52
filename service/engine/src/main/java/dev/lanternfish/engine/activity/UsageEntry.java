package dev.lanternfish.engine.activity;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import java.time.LocalDate;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one user spent on one UTC day. Each life of a coordinator writes only its own figures, and
 * as totals, so a write whose outcome is unknown can be repeated.
 *
 * @param byProcess each one's spending, by model
 * @param ceilings the total up to which each may go, while it runs statements under a daily limit
 */
public record UsageEntry(
    LocalDate day,
    String user,
    Map<Long, Map<String, CallStats>> byProcess,
    Map<Long, Double> ceilings) {
  static final Keyspace<UsageEntry> KEYSPACE = Keyspace.of("usage", UsageEntry.class);

  static UsageEntry read(Draft catalog, LocalDate day, String user) {
    var empty = new UsageEntry(day, user, Map.of(), Map.of());
    return catalog.get(KEYSPACE, empty.key()).orElse(empty);
  }

  static double cost(Map<String, CallStats> byModel) {
    return byModel.values().stream().mapToDouble(CallStats::cost).sum();
  }

  String key() {
    return Keyspace.path(day.toString(), user);
  }

  public Map<String, CallStats> byModel() {
    Map<String, CallStats> totals = new TreeMap<>();
    byProcess
        .values()
        .forEach(
            models -> models.forEach((model, used) -> totals.merge(model, used, CallStats::plus)));
    return totals;
  }

  double spent(long process) {
    return cost(byProcess.getOrDefault(process, Map.of()));
  }

  /** What a process has reserved and not yet spent. */
  double reserved(long process) {
    return Math.max(0, ceilings.getOrDefault(process, 0.0) - spent(process));
  }

  UsageEntry withTotals(long process, Map<String, CallStats> totals) {
    Map<Long, Map<String, CallStats>> changed = new TreeMap<>(byProcess);
    changed.put(process, totals);
    return new UsageEntry(day, user, changed, ceilings);
  }

  UsageEntry withReserved(long process, double amount) {
    Map<Long, Double> changed = new TreeMap<>(ceilings);
    changed.compute(process, (_, _) -> amount > 0 ? spent(process) + amount : null);
    return new UsageEntry(day, user, byProcess, changed);
  }
}
