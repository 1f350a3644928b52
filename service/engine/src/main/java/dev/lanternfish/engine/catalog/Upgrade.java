package dev.lanternfish.engine.catalog;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.Tables;
import java.util.List;

/**
 * The steps from format 1 to format 2, which are committed as one entry. A step reads old entries
 * as {@code ObjectNode}, since today's records may no longer fit them.
 */
public final class Upgrade {
  private Upgrade() {}

  public static Migration of(ObjectStore store) {
    return Migration.of(
        List.of(
            // Comes first, so that a copy is refused as it is.
            old -> Tables.upgrade(old, store),
            ModelUpgrade::changeOf));
  }
}
