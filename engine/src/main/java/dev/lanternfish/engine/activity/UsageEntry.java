package dev.lanternfish.engine.activity;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import java.time.LocalDate;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one user spent on one UTC day.
 *
 * @param byProcess for each life of a coordinator, its totals by model. Each writes only its own
 *     totals, so a write whose outcome is unknown can be repeated.
 */
public record UsageEntry(LocalDate day, String user, Map<Long, Map<String, CallStats>> byProcess) {
  public static final Keyspace<UsageEntry> KEYSPACE = Keyspace.of("usage", UsageEntry.class);

  static UsageEntry read(Draft catalog, LocalDate day, String user) {
    var empty = new UsageEntry(day, user, Map.of());
    return catalog.get(KEYSPACE, empty.key()).orElse(empty);
  }

  public String key() {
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

  UsageEntry with(long process, Map<String, CallStats> totals) {
    Map<Long, Map<String, CallStats>> changed = new TreeMap<>(byProcess);
    changed.put(process, totals);
    return new UsageEntry(day, user, changed);
  }
}
