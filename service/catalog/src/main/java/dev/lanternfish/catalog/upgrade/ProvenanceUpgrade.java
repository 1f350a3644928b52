package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.lanternfish.catalog.Provenance;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * Removes the notes of format 3 that quote a query to PostgreSQL, and so may hold values of rows.
 */
final class ProvenanceUpgrade {
  private ProvenanceUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    String prefix = Provenance.KEYSPACE.key("");
    Change change = Change.NONE;
    for (var entry : old.list(prefix, ObjectNode.class).entrySet()) {
      ObjectNode provenance = entry.getValue().deepCopy();
      provenance
          .path("commits")
          .forEach(
              commit ->
                  Iterables.removeIf(
                      commit.path("notes"), note -> note.asText().startsWith("Asked of ")));
      if (!provenance.equals(entry.getValue())) {
        change = change.put(prefix + entry.getKey(), provenance);
      }
    }
    return change;
  }
}
