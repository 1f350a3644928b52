package dev.lanternfish.catalog;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.Tables;
import java.util.List;

/**
 * The steps from format 1 to format 2, which are committed as one entry. A step reads old entries
 * as {@code ObjectNode}, since today's records may no longer fit them.
 */
public final class Upgrade {
  public static final Migration STEPS =
      Migration.of(List.of(Retention::upgrade, ModelUpgrade::changeOf));

  private Upgrade() {}

  /** For a store that is upgraded where it is, which a copy must not be. */
  public static Migration of(ObjectStore store) {
    return old -> {
      Tables.requireOwnFiles(old, store);
      return STEPS.changeOf(old);
    };
  }
}
