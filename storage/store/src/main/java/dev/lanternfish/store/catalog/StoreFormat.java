package dev.lanternfish.store.catalog;

import dev.lanternfish.store.Sealed;

/** The format of one version of the catalog, and the change that brings it to today's. */
public final class StoreFormat {
  private static final String KEY = "store/format";

  private StoreFormat() {}

  /** Formats 1 and 2 did not record their number, but only the second has an identity. */
  static int of(CatalogSnapshot catalog) {
    return catalog.get(KEY, Integer.class).orElse(StoreIdentity.of(catalog).isPresent() ? 2 : 1);
  }

  /** Whether only older releases have run on it, though a tool may have upgraded it in memory. */
  public static boolean isOfOlderRelease(CatalogSnapshot catalog) {
    return isOld(catalog) || catalog.version(KEY) >= catalog.version();
  }

  static boolean isOld(CatalogSnapshot catalog) {
    return of(catalog) < Sealed.FORMAT;
  }

  static Change putCurrent() {
    return Change.NONE.put(KEY, Sealed.FORMAT);
  }

  /** A version as it would be in today's format. Nothing is written. */
  public static CatalogSnapshot upgraded(CatalogSnapshot catalog, Migration migration) {
    return catalog.with(upgrade(catalog, Change.NONE, migration));
  }

  /**
   * @param identity is given to a catalog that has none
   */
  static Change upgrade(CatalogSnapshot catalog, Change identity, Migration migration) {
    if (!isOld(catalog)) {
      return Change.NONE;
    }
    Change named = StoreIdentity.of(catalog).isPresent() ? Change.NONE : identity;
    return named
        .and(migration.changeOf(catalog.with(named.put(KEY, of(catalog)))))
        .and(putCurrent());
  }
}
