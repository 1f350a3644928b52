package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.CallStats;
import java.time.LocalDate;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one user spent on one UTC day. Each life of a coordinator writes only its own figures, and
 * as totals, so a write whose outcome is unknown can be repeated.
 *
 * @param salt the user's, which tells them from others who had the name
 * @param byProcess each one's spending, by model
 */
public record UsageEntry(
    LocalDate day, String user, long salt, Map<Long, Map<String, CallStats>> byProcess) {
  static final Keyspace<UsageEntry> KEYSPACE = Keyspace.of("usage", UsageEntry.class);

  static UsageEntry read(CatalogView catalog, LocalDate day, String user, long salt) {
    var empty = new UsageEntry(day, user, salt, Map.of());
    return catalog.get(KEYSPACE, empty.key()).orElse(empty);
  }

  String key() {
    return Keyspace.path(day.toString(), salt == 0 ? user : user + "/" + salt);
  }

  public Map<String, CallStats> byModel() {
    Map<String, CallStats> totals = new TreeMap<>();
    byProcess
        .values()
        .forEach(
            models -> models.forEach((model, used) -> totals.merge(model, used, CallStats::plus)));
    return totals;
  }

  UsageEntry withTotals(long process, Map<String, CallStats> totals) {
    Map<Long, Map<String, CallStats>> changed = new TreeMap<>(byProcess);
    changed.put(process, new TreeMap<>(totals));
    return new UsageEntry(day, user, salt, changed);
  }
}
