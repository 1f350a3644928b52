package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.Map;

/**
 * The catalog keys that say which versions keep their files. The horizon is the oldest such
 * version. A transaction that began before it can no longer commit, so whatever it wrote is garbage
 * for certain, however long it was paused.
 */
final class Retention {
  static final String HORIZON = "collection/horizon";

  /** Versions that jobs hold until they let go. */
  static final String JOB_PINS = "pin/job/";

  /** The oldest version in use on each coordinator. These lapse unless they are renewed. */
  static final String NODE_PINS = "pin/node/";

  private Retention() {}

  static long horizon(CatalogSnapshot catalog) {
    return catalog.get(HORIZON, Long.class).orElse(CatalogSnapshot.ABSENT);
  }

  static void requireKept(CatalogSnapshot catalog, long version) {
    if (version < horizon(catalog)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "snapshot too old: its files were collected while its coordinator was paused or cut off");
    }
  }

  /** Moves the horizon as near to the target as the pins allow, and drops those that lapsed. */
  static Change advance(CatalogSnapshot catalog, long target) {
    long horizon = catalog.list(JOB_PINS, Long.class).values().stream().reduce(target, Math::min);
    Change lapsed = Change.NONE;
    for (Map.Entry<String, Long> pin : catalog.list(NODE_PINS, Long.class).entrySet()) {
      String key = NODE_PINS + pin.getKey();
      if (catalog.version(key) <= target) {
        lapsed = lapsed.delete(key);
      } else {
        horizon = Math.min(horizon, pin.getValue());
      }
    }
    return horizon > horizon(catalog) ? lapsed.put(HORIZON, horizon) : Change.NONE;
  }
}
