package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * Takes away each catalog's {@code locations}, whose folders were open to all of its tables. Only
 * an administrator can say whose they are.
 */
final class LakeUpgrade {
  private LakeUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    String prefix = CatalogEntry.KEYSPACE.key("");
    Change change = Change.NONE;
    for (var entry : old.list(prefix, ObjectNode.class).entrySet()) {
      ObjectNode catalog = entry.getValue().deepCopy();
      if (catalog.withObjectProperty("options").remove(CatalogEntry.LOCATIONS) != null) {
        change = change.put(prefix + entry.getKey(), catalog);
      }
    }
    return change;
  }
}
