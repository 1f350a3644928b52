package dev.lanternfish.store;

import com.google.common.collect.Comparators;
import java.time.Instant;
import java.util.UUID;

/** The time by which a store dates its objects. Methods block. */
public final class StoreClock {
  private StoreClock() {}

  /** Writes an empty object for a moment, so it fails while the store takes no writes. */
  public static Instant read(ObjectStore store) {
    String key = RacingCheck.FOLDER + "clock-" + UUID.randomUUID();
    store.put(key, new byte[0]);
    try {
      return store.require(key, () -> store.stat(key)).modified();
    } finally {
      store.delete(key);
    }
  }

  /** The time to delete by: a node's, unless the store's clock has yet to reach that. */
  public static Instant agreedTime(ObjectStore store, Instant own) {
    return Comparators.min(own, read(store));
  }
}
