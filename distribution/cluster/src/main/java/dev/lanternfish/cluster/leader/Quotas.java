package dev.lanternfish.cluster.leader;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.util.Map;
import java.util.TreeMap;

/** Each gateway's quota, as of one version of the catalog. */
public record Quotas(long catalogVersion, Map<String, Quota> byGateway) {
  public static Quotas of(CatalogSnapshot catalog) {
    Map<String, Quota> quotas = new TreeMap<>();
    catalog
        .list("gateway/", Gateway.class)
        .values()
        .forEach(gateway -> quotas.put(gateway.name(), gateway.quota().at(gateway)));
    return new Quotas(catalog.version(), quotas);
  }
}
