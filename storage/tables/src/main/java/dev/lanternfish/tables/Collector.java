package dev.lanternfish.tables;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.Chores;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Replaced;
import dev.lanternfish.tables.Retention.Pin;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableFiles;
import dev.lanternfish.tables.load.LoadRecord;
import io.micrometer.core.instrument.Metrics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One sweep, which deletes the files of failed writes and those that only old versions hold. Clocks
 * only choose how far to move the {@link Retention} horizons; what is then deleted follows from the
 * catalog alone.
 */
final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

  private final Catalog catalog;
  private final Storage storage;
  private final ObjectStore store;
  private final MetadataFiles files;
  private final CatalogSnapshot newest;
  private final long formerHorizon;
  private final long horizon;
  private final long latestHorizon;
  private final Map<String, Long> horizons = new HashMap<>();

  /** The versions that jobs have pinned. */
  private final Set<Long> pinned;

  private final AdoptedFolders adopted;

  /** It grows with the tables' files, and not with their commits. */
  private final Set<String> needed = new HashSet<>();

  /** The folders of the tables that some version needs. */
  private final Set<String> kept = new HashSet<>();

  /** Folders of which it is not known what they need. */
  private final Set<String> unreadable = new HashSet<>();

  /** Pinned folders that may be those of a bookmark which is lost, and which no pin names. */
  private final Set<String> unexplained = new HashSet<>();

  /** Takes a version that the caller has just won, which alone proves that it is the newest. */
  Collector(Catalog catalog, Storage storage, CatalogSnapshot newest, long formerHorizon) {
    this.catalog = catalog;
    this.storage = storage;
    this.store = storage.store();
    this.files = storage.metadata();
    this.newest = newest;
    this.formerHorizon = formerHorizon;
    horizon = Retention.horizon(newest);
    latestHorizon = Retention.latestHorizon(newest);
    pinned = Retention.pins(newest).stream().map(Pin::version).collect(Collectors.toSet());
    adopted = new AdoptedFolders(catalog, newest, this::namedFolders);
  }

  /**
   * What a sweep did.
   *
   * @param catalog the version that it went by
   * @param unreadable the folders that it had to leave alone
   * @param copiesErased whether every node confirmed that its cache has none of the deleted files
   */
  record Swept(CatalogSnapshot catalog, int files, Set<String> unreadable, boolean copiesErased) {}

  Swept sweep() {
    findNeeded();
    var deleted = new AtomicInteger();
    Deletions.Keys garbage =
        delete -> {
          store.forEachListed(
              FileNames.ROOT,
              file -> {
                adopted.note(file.key());
                if (isGarbage(file.key())) {
                  deleted.incrementAndGet();
                  delete.accept(file.key());
                }
              });
          adopted.forgetUnseen();
        };
    var copiesErased = new AtomicBoolean();
    Chores.runAll(
        () -> copiesErased.set(storage.delete(garbage, catalog::snapshot)),
        () -> store.discardUploads(FileNames.ROOT, this::isGarbage),
        () -> catalog.deleteBookmarks(version -> version < horizon && !pinned.contains(version)),
        // One horizon behind, which another coordinator's sweep may still be reading from. The
        // horizon's own entry says how far back the past can be read.
        () -> catalog.pruneBefore(Math.min(formerHorizon, Math.max(0, horizon - 1))));
    Metrics.counter("lanternfish.collected.files").increment(deleted.get());
    return new Swept(newest, deleted.get(), unreadable, copiesErased.get());
  }

  /** A version that was replaced by the horizon keeps nothing, so those commits are not read. */
  private void findNeeded() {
    TableEntry.all(newest).forEach(this::keep);
    needed.addAll(DerivedFiles.roots(newest));
    // A job needs no record of loads: it chooses its files at once, and commits to the newest.
    LoadRecord.segmentsIn(newest).forEach(segment -> needed.add(segment.key()));
    FreedVersions.forgetUpTo(formerHorizon, newest, store);
    FreedVersions.forEachSince(
        horizon,
        newest,
        catalog,
        store,
        freed -> {
          freed.tables().forEach(this::keepIfRetained);
          freed.segments().stream()
              .flatMap(old -> old.value().stream())
              .filter(
                  key ->
                      FileNames.parse(key)
                          .filter(file -> file.catalogVersion() < latestHorizon)
                          .isPresent())
              .forEach(needed::add);
        });
    Retention.pins(newest).forEach(this::keep);
    Retention.held(newest).forEach(version -> keep(version.table()));
  }

  /** The folders of all tables that are kept, or have been replaced since the last sweep. */
  private Set<String> namedFolders() {
    Set<String> folders = new HashSet<>(kept);
    FreedVersions.forEachSince(
        formerHorizon,
        newest,
        catalog,
        store,
        freed -> freed.tables().forEach(old -> folders.add(old.value().folder())));
    return folders;
  }

  private boolean isGarbage(String key) {
    return isUnneeded(DerivedFiles.rootOf(key).orElse(key))
        || DerivedFiles.sourceOf(key).filter(this::isUnneeded).isPresent();
  }

  private boolean isUnneeded(String key) {
    return !needed.contains(key)
        && FileNames.parse(key)
            .filter(file -> adopted.isOurs(file.folder()))
            .filter(file -> !unreadable.contains(file.folder()))
            .filter(file -> !unexplained.contains(file.folder()))
            .filter(file -> !pinned.contains(file.catalogVersion()) || !mayBeAJobs(file))
            // No VACUUM can name a table that was never committed, so any one clears it away.
            .filter(
                file ->
                    file.catalogVersion()
                        < (isUncommitted(file) ? latestHorizon : horizonOf(file.folder())))
            .isPresent();
  }

  private long horizonOf(String folder) {
    return horizons.computeIfAbsent(folder, _ -> Retention.horizon(newest, folder));
  }

  /** A job writes to the tables in its pin, and to those that it has yet to commit. */
  private boolean mayBeAJobs(FileNames.Parts file) {
    return Retention.isPinned(newest, file.catalogVersion(), file.folder()) || isUncommitted(file);
  }

  private boolean isUncommitted(FileNames.Parts file) {
    return FileNames.isMadeByJob(file.folder()) && !kept.contains(file.folder());
  }

  /**
   * Only files that are named for a version under the horizon are deleted. So a version that
   * brought in no such file need not be read. See journal/collecting-a-fed-table.md.
   */
  private void keepIfRetained(Replaced<TableEntry> old) {
    TableEntry table = old.value();
    long own = horizonOf(table.folder());
    if (old.until() <= own) {
      return;
    }
    kept.add(table.folder());
    if (old.since() <= own || table.oldestNewFile() < own) {
      keep(table);
    }
  }

  private void keep(Pin pin) {
    try {
      CatalogSnapshot pinned = new PinnedVersions(catalog, newest).read(pin.version());
      if (pin.bookmark() == null && pin.folders() instanceof Set<String> folders) {
        unexplained.addAll(Sets.difference(folders, PinnedVersions.folders(pinned)));
      }
      TableEntry.all(pinned).stream().filter(pin::holds).forEach(this::keep);
      DerivedFiles.roots(pinned).stream()
          .filter(root -> pin.holds(FileNames.parse(root).orElseThrow().folder()))
          .forEach(needed::add);
    } catch (SqlException e) {
      if (pin.folders() == null) {
        throw e;
      }
      LOG.warn("Collecting nothing from the tables of a job: {}", e.getMessage());
      unreadable.addAll(pin.folders());
    }
  }

  private void keep(TableEntry entry) {
    kept.add(entry.folder());
    if (unreadable.contains(entry.folder()) || !need(entry.metadataLocation())) {
      return;
    }
    try {
      TableFiles table = new TableFiles(files, files.table(entry.metadataLocation()));
      for (Snapshot snapshot : table.table().snapshots()) {
        need(snapshot.manifestListLocation());
        for (ManifestFile manifest : table.manifests(snapshot)) {
          if (need(manifest.path())) {
            table.contents(manifest).forEach(file -> need(file.location()));
          }
        }
      }
    } catch (SqlException e) {
      LOG.warn("Collecting nothing from table {}: {}", entry.name(), e.getMessage());
      unreadable.add(entry.folder());
    }
  }

  private boolean need(String uri) {
    return needed.add(FileNames.key(uri));
  }
}
