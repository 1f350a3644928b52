package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * Declares {@code share_answers = 'all'}, the default before format 5, for the models that relied
 * on it. Their stored answers name no payer, so under today's default nobody would find them.
 */
final class SharingUpgrade {
  private SharingUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    String prefix = Keyspace.MODELS.key("");
    Change change = Change.NONE;
    for (var entry : old.list(prefix, ObjectNode.class).entrySet()) {
      if (!entry.getValue().path("options").has(ModelEntry.SHARE_ANSWERS)) {
        ObjectNode model = entry.getValue().deepCopy();
        model.withObjectProperty("options").put(ModelEntry.SHARE_ANSWERS, "all");
        change = change.put(prefix + entry.getKey(), model);
      }
    }
    return change;
  }
}
