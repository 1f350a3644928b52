package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.engine.metrics.Gauges;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.Map;

/** Metrics of what the whole cluster may use, and has spent today. They name no user. */
public final class SpendingMeters {
  private final Gauges quotas = new Gauges("gateway.quota");
  private final Gauges cost = new Gauges("model.cost.today");
  private final Gauges limitUsed = new Gauges("daily.limit.used.ratio");

  public void count(CatalogView catalog) {
    String today = UsageLedger.today().toString();
    quotas.set(quotas(catalog));
    Map<Tags, Double> byModel = new HashMap<>();
    for (UsageEntry entry : catalog.list(UsageEntry.KEYSPACE, today)) {
      entry
          .byModel()
          .forEach(
              (model, used) -> byModel.merge(Tags.of("model", model), used.cost(), Double::sum));
    }
    cost.set(byModel);
    limitUsed.set(
        catalog.list(RoleSpending.KEYSPACE, today).stream()
            .mapToDouble(spending -> shareOfLimit(catalog, spending))
            .max()
            .orElse(0));
  }

  private static Map<Tags, Long> quotas(CatalogView catalog) {
    Map<Tags, Long> limits = new HashMap<>();
    for (Gateway gateway : catalog.list(Keyspace.GATEWAYS)) {
      Quota quota = gateway.quota();
      Tags tags = Tags.of("gateway", gateway.name());
      limits.put(tags.and("limit", "requests_per_second"), quota.requestsPerSecond());
      limits.put(tags.and("limit", "requests_per_minute"), quota.requestsPerMinute());
      limits.put(tags.and("limit", "tokens_per_minute"), quota.tokensPerMinute());
      limits.put(tags.and("limit", "output_tokens_per_minute"), quota.outputTokensPerMinute());
      limits.put(tags.and("limit", "max_in_flight"), quota.maxInFlight());
    }
    limits.values().removeIf(limit -> limit == Quota.NONE);
    return limits;
  }

  private static double shareOfLimit(CatalogView catalog, RoleSpending spending) {
    return catalog
        .get(Keyspace.ROLES, spending.of().role())
        .filter(role -> role.id() == spending.of().id())
        .map(RoleEntry::dailyModelCost)
        .filter(limit -> limit > 0)
        .map(limit -> spending.total() / limit)
        .orElse(0.0);
  }
}
