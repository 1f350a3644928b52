package dev.lanternfish.tables;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.PinnedSnapshot;
import dev.lanternfish.tables.Retention.Pin;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Reads the earlier versions that jobs have pinned. Jobs that share one each store their own part
 * of it, so the pins, and not a listing, say whether it is whole.
 *
 * @param pinning the catalog that has the pins
 */
public record PinnedVersions(Catalog log, CatalogSnapshot pinning) {
  public PinnedVersions(Catalog log) {
    this(log, log.cached());
  }

  public CatalogSnapshot read(long version) {
    return log.snapshotAt(version, bookmarks(version));
  }

  /** Fails for a missing bookmark even while the log can stand in for it. */
  public void verify(long version) {
    List<PinnedSnapshot> needed = bookmarks(version);
    if (!needed.isEmpty()) {
      log.verifyBookmarks(version, needed);
    }
  }

  private List<PinnedSnapshot> bookmarks(long version) {
    return Retention.pins(pinning).stream()
        .filter(pin -> pin.version() == version && pin.folders() != null)
        .map(this::bookmark)
        .toList();
  }

  /**
   * A pin also has the folders of tables that its job will make. But one that is there now, or was
   * dropped under the pin, was in the job's version.
   */
  private PinnedSnapshot bookmark(Pin pin) {
    if (pin.bookmark() instanceof UUID id) {
      return new PinnedSnapshot.Named(id);
    }
    Set<String> existed =
        Sets.filter(Sets.union(folders(pinning), pin.droppedFolders()), pin::holds);
    return new PinnedSnapshot.Unnamed(version -> folders(version).containsAll(existed));
  }

  static Set<String> folders(CatalogSnapshot catalog) {
    return TableEntry.all(catalog).stream().map(TableEntry::folder).collect(toSet());
  }
}
