package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/** Brings unfinished erasures of answers to format 3, in which each names a pool. None needs it. */
final class ErasureUpgrade {
  private static final String PREFIX = "erasure/";

  private ErasureUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    Change change = Change.NONE;
    for (var erasure : old.list(PREFIX, ObjectNode.class).entrySet()) {
      change = change.put(PREFIX + erasure.getKey(), erasure.getValue().deepCopy().put("pool", ""));
    }
    return change;
  }
}
