package dev.lanternfish.engine.activity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.CallStats;
import java.time.LocalDate;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one user spent on one UTC day, in one resource group. Each life of a coordinator writes only
 * its own figures, and as totals, so a write whose outcome is unknown can be repeated.
 *
 * @param salt the user's, which tells them from others who had the name
 * @param group the resource group, or null before store format 5
 * @param byProcess each one's spending, by model
 */
public record UsageEntry(
    LocalDate day,
    String user,
    long salt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String group,
    Map<Long, Map<String, CallStats>> byProcess) {
  static final Keyspace<UsageEntry> KEYSPACE = Keyspace.of("usage", UsageEntry.class);

  static UsageEntry read(
      CatalogView catalog, LocalDate day, String user, long salt, @Nullable String group) {
    var empty = new UsageEntry(day, user, salt, group, Map.of());
    return catalog.get(KEYSPACE, empty.key()).orElse(empty);
  }

  String key() {
    String whose = salt == 0 && group == null ? user : user + "/" + salt;
    return Keyspace.path(day.toString(), group == null ? whose : whose + "/" + group);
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
    return new UsageEntry(day, user, salt, group, changed);
  }
}
