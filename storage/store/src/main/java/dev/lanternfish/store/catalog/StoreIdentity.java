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

  /** For each store that this one was restored from, at any remove, the version that was taken. */
  private static final String ANCESTORS = "store/ancestor/";

  /** Empty in a catalog of format 1. */
  public static Optional<StoreIdentity> of(CatalogSnapshot catalog) {
    return catalog.get(KEY, StoreIdentity.class);
  }

  /** The first version of format 2. */
  static long recordedAt(CatalogSnapshot catalog) {
    return catalog.version(KEY);
  }

  static Change descendFrom(CatalogSnapshot restored) {
    return of(restored)
        .map(parent -> Change.NONE.put(ANCESTORS + parent.id, restored.version()))
        .orElse(Change.NONE);
  }

  /**
   * The last version of the other's store that a catalog goes on from. Empty if they are unrelated.
   */
  public static Optional<Long> lastShared(CatalogSnapshot catalog, CatalogSnapshot other) {
    Optional<StoreIdentity> own = of(catalog);
    if (own.equals(of(other))) {
      return Optional.of(catalog.version());
    }
    // Format 1 has no id, so it is taken for whatever came before a store got one.
    return of(other).isPresent()
        ? catalog.get(ANCESTORS + of(other).get().id, Long.class)
        : Optional.of(recordedAt(catalog) - 1).filter(version -> version > 0);
  }

  public Change put() {
    return Change.NONE.put(KEY, this);
  }
}
