package dev.lanternfish.catalog;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;

/**
 * A change to the catalog, with the checks that it needs. It runs again on each newer catalog until
 * it commits, so it must have no other effect.
 */
@FunctionalInterface
public interface Edit {
  void apply(CatalogView catalog);

  /** This edit in the form that the store commits. */
  default Change changeOf(CatalogSnapshot snapshot) {
    var draft = new CatalogView(snapshot);
    apply(draft);
    return draft.change();
  }
}
