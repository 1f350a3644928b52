package dev.lanternfish.catalog;

import java.util.Set;
import java.util.function.Predicate;

/**
 * A table owner's word that a function's result needs none of a column's {@link ColumnRule}. Rules
 * refer to it, so its end reaches every copy of the column. See journal/released-columns.md.
 *
 * @param relation the oid of the column's table
 * @param function its oid
 */
public record ColumnRelease(String columnId, int relation, int function) {
  public static final Keyspace<ColumnRelease> KEYSPACE =
      Keyspace.of("column-release", ColumnRelease.class);

  /** Ends those of functions or tables that have a new owner, or of functions that are gone. */
  public static void endFor(CatalogView catalog, Set<Integer> oids) {
    removeIf(
        catalog, release -> oids.contains(release.function) || oids.contains(release.relation));
  }

  static void removeIf(CatalogView catalog, Predicate<ColumnRelease> unwanted) {
    catalog.removeAll(
        KEYSPACE,
        catalog.list(KEYSPACE).stream().filter(unwanted).map(ColumnRelease::columnId).toList());
  }
}
