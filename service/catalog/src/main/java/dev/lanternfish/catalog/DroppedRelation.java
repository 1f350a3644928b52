package dev.lanternfish.catalog;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The last grants of a relation that was dropped. They still bind the jobs and transactions that
 * read it in their snapshots.
 */
public record DroppedRelation(int oid, Access access, Instant dropped) {
  public static final Keyspace<DroppedRelation> KEYSPACE =
      Keyspace.of("dropped-relation", DroppedRelation.class);

  public static void drop(CatalogView catalog, List<RelationEntry> relations) {
    Set<Integer> functions = new HashSet<>();
    for (RelationEntry relation : relations) {
      catalog.remove(Keyspace.RELATIONS, relation.key());
      Provenance.forget(catalog, relation);
      if (relation.routine().isPresent()) {
        functions.add(relation.oid());
      }
      if (!relation.temporary()) {
        new DroppedRelation(relation.oid(), relation.access(), Instant.now()).put(catalog);
      }
    }
    ColumnRelease.endFor(catalog, functions);
  }

  /** The newest grants of a relation that may since have been renamed or dropped. */
  public static Access lastAccess(CatalogView catalog, RelationEntry seen) {
    return catalog
        .get(Keyspace.RELATIONS, seen.key())
        .filter(found -> found.oid() == seen.oid())
        .map(RelationEntry::access)
        .or(() -> catalog.get(KEYSPACE, String.valueOf(seen.oid())).map(DroppedRelation::access))
        .or(
            () ->
                catalog.list(Keyspace.RELATIONS, seen.schema()).stream()
                    .filter(found -> found.oid() == seen.oid())
                    .map(RelationEntry::access)
                    .findFirst())
        .orElse(seen.access());
  }

  public static void changeAll(CatalogView catalog, UnaryOperator<Access> change) {
    for (DroppedRelation each : catalog.list(KEYSPACE)) {
      Access changed = change.apply(each.access);
      if (!changed.equals(each.access)) {
        new DroppedRelation(each.oid, changed, each.dropped).put(catalog);
      }
    }
  }

  /** Forgets those that were dropped before anything still running began. */
  public static void forgetBefore(CatalogView catalog, Instant time) {
    catalog.list(KEYSPACE).stream()
        .filter(each -> each.dropped.isBefore(time))
        .forEach(each -> catalog.remove(KEYSPACE, String.valueOf(each.oid)));
    ColumnRule.forgetUnused(catalog);
  }

  private void put(CatalogView catalog) {
    catalog.put(KEYSPACE, String.valueOf(oid), this);
  }
}
