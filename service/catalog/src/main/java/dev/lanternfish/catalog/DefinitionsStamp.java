package dev.lanternfish.catalog;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/**
 * Stands for every entry of a committed catalog that is not known to leave the results of queries
 * alone. Catalogs with equal stamps have the same such entries: a write raises {@code newest}, and
 * without one they can only become fewer.
 *
 * @param newest the highest version among those entries
 */
public record DefinitionsStamp(long newest, long count) {
  /** A query sees these only through its tables' snapshots, or through system tables. */
  private static final Set<String> HARMLESS =
      Set.of(
          "batch",
          "batch-order",
          "batch-spending",
          "claim",
          "collection",
          "commit-turn",
          "derived",
          "dropped-relation",
          "erasure",
          "job",
          "job-audience",
          "job-ceilings",
          "job-definition",
          "job-history",
          "job-notice",
          "job-open-commit",
          "job-pieces",
          "loaded-files",
          "pin",
          "provenance",
          "schedule",
          "schedule-run",
          "schedule-statement",
          "spending",
          "staged-generation",
          "table",
          "table-columns",
          "usage",
          "view-generation",
          Change.UNCOUNTED + "posted-record",
          Change.UNCOUNTED + "record",
          Change.UNCOUNTED + "record-writer");

  private static final LoadingCache<CatalogSnapshot, DefinitionsStamp> RECENT =
      CacheBuilder.newBuilder()
          .weakKeys()
          .maximumSize(64)
          .build(CacheLoader.from(DefinitionsStamp::compute));

  /**
   * It leaves out the tables that have no grants or policies, so add the version of each that is
   * read.
   */
  public static DefinitionsStamp of(CatalogView catalog) {
    return RECENT.getUnchecked(catalog.base().committed());
  }

  private static DefinitionsStamp compute(CatalogSnapshot catalog) {
    LongSummaryStatistics versions =
        catalog.versions(kind -> !HARMLESS.contains(kind)).entrySet().stream()
            .filter(entry -> !isPrivateTable(catalog, entry.getKey()))
            .mapToLong(Map.Entry::getValue)
            .summaryStatistics();
    return new DefinitionsStamp(versions.getMax(), versions.getCount());
  }

  /** Analysts create and drop those all day. */
  private static boolean isPrivateTable(CatalogSnapshot catalog, String key) {
    return key.startsWith(Keyspace.RELATIONS.key(""))
        && catalog
            .get(key, RelationEntry.class)
            .filter(entry -> entry.body() instanceof RelationEntry.Stored)
            .filter(entry -> entry.query().isEmpty())
            .filter(entry -> entry.access().equals(Access.ownedBy(entry.access().owner())))
            .isPresent();
  }
}
