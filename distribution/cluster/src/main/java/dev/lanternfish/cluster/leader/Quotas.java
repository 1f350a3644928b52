package dev.lanternfish.cluster.leader;

import com.google.common.collect.Maps;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each gateway's quota, as of one version of the catalog.
 *
 * @param pools by id, those that have or have had more than one gateway
 */
public record Quotas(long catalogVersion, Map<String, Quota> byGateway, Map<String, Pool> pools) {
  public static Quotas of(CatalogSnapshot catalog) {
    Map<String, Quota> quotas = new TreeMap<>();
    catalog
        .list("gateway/", Gateway.class)
        .values()
        .forEach(gateway -> quotas.put(gateway.name(), gateway.quota().at(gateway)));
    return new Quotas(catalog.version(), quotas, Map.of());
  }

  public Quotas with(List<Pool> all) {
    return new Quotas(catalogVersion, byGateway, new TreeMap<>(Maps.uniqueIndex(all, Pool::id)));
  }
}
