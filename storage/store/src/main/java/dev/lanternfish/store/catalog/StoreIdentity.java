package dev.lanternfish.store.catalog;

import java.util.Optional;
import java.util.UUID;

/**
 * Which store this is. A copy has the same id in another location; a restored backup has a new id.
 *
 * @param location as {@code ObjectStore.uri("")} gave it when the store was made
 */
public record StoreIdentity(UUID id, String location) {
  private static final String KEY = "store/identity";

  /** Empty in a catalog of format 1. */
  public static Optional<StoreIdentity> of(CatalogSnapshot catalog) {
    return catalog.get(KEY, StoreIdentity.class);
  }

  /** The first version of format 2. */
  static long recordedAt(CatalogSnapshot catalog) {
    return catalog.version(KEY);
  }

  public Change put() {
    return Change.NONE.put(KEY, this);
  }
}
