package dev.lanternfish.tables;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.Chores;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Replaced;
import dev.lanternfish.tables.Retention.Pin;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableFiles;
import dev.lanternfish.tables.load.LoadRecord;
import io.micrometer.core.instrument.Metrics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** Our tables' folders that lack the store's mark: from format 1, or from a backup. */
  private static final String ADOPTED = "collection/adopted";

  private record Adopted(Set<String> folders) {}

  private final Catalog catalog;
  private final Storage storage;
  private final ObjectStore store;
  private final MetadataFiles files;
  private final CatalogSnapshot newest;
  private final Set<String> needed = new HashSet<>();

  /** The folders of the tables that some version needs. */
  private final Set<String> kept = new HashSet<>();

  /** Folders of which it is not known what they need. */
  private final Set<String> unreadable = new HashSet<>();

  /** Pinned folders that may be those of a bookmark which is lost, and which no pin names. */
  private final Set<String> unexplained = new HashSet<>();

  /** Takes a version that the caller has just won, which alone proves that it is the newest. */
  Collector(Catalog catalog, Storage storage, CatalogSnapshot newest) {
    this.catalog = catalog;
    this.storage = storage;
    this.store = storage.store();
    this.files = storage.metadata();
    this.newest = newest;
  }

  /**
   * What a sweep did.
   *
   * @param catalog the version that it went by
   * @param unreadable the folders that it had to leave alone
   * @param copiesErased whether every node confirmed that its cache has none of the deleted files
   */
  record Swept(CatalogSnapshot catalog, int files, Set<String> unreadable, boolean copiesErased) {}

  Swept sweep(long formerHorizon) {
    FreedVersions freed = FreedVersions.since(formerHorizon, newest, catalog, store);
    List<Replaced<TableEntry>> replaced = freed.tables();
    TableEntry.all(newest).forEach(this::keep);
    needed.addAll(DerivedFiles.roots(newest));
    replaced.forEach(this::keepIfRetained);
    Retention.pins(newest).forEach(this::keep);
    keepLoadRecords(freed.segments());
    Retention.held(newest).forEach(version -> keep(version.table()));

    String mark = FileNames.storeMark(newest);
    Set<String> adopted =
        Stream.of(
                adopted(newest).stream(),
                kept.stream(),
                replaced.stream().map(old -> old.value().folder()))
            .flatMap(folders -> folders)
            .filter(folder -> !folder.startsWith(mark))
            .collect(Collectors.toSet());
    Set<Long> pinned =
        Retention.pins(newest).stream().map(Pin::version).collect(Collectors.toSet());
    // No VACUUM can name a table that was never committed, so any one clears it away.
    long latest = Retention.latestHorizon(newest);
    Predicate<String> unneeded =
        key ->
            !needed.contains(key)
                && FileNames.parse(key)
                    .filter(
                        file -> file.folder().startsWith(mark) || adopted.contains(file.folder()))
                    .filter(file -> !unreadable.contains(file.folder()))
                    .filter(file -> !unexplained.contains(file.folder()))
                    .filter(file -> !pinned.contains(file.catalogVersion()) || !mayBeAJobs(file))
                    .filter(
                        file ->
                            file.catalogVersion()
                                < (isUncommitted(file)
                                    ? latest
                                    : Retention.horizon(newest, file.folder())))
                    .isPresent();

    Predicate<String> garbage =
        key ->
            unneeded.test(DerivedFiles.rootOf(key).orElse(key))
                || DerivedFiles.sourceOf(key).filter(unneeded).isPresent();
    List<String> all = store.list(FileNames.ROOT).stream().map(ObjectStore.Listed::key).toList();
    rememberAdopted(adopted, all);
    List<String> keys = all.stream().filter(garbage).toList();
    var copiesErased = new AtomicBoolean();
    Chores.runAll(
        () -> copiesErased.set(storage.delete(keys, catalog::snapshot)),
        () -> store.discardUploads(FileNames.ROOT, garbage),
        () ->
            catalog.deleteBookmarks(
                version -> version < Retention.horizon(newest) && !pinned.contains(version)),
        // One horizon behind, which another coordinator's sweep may still be reading from. The
        // horizon's own entry says how far back the past can be read.
        () ->
            catalog.pruneBefore(
                Math.min(formerHorizon, Math.max(0, Retention.horizon(newest) - 1))));
    Metrics.counter("lanternfish.collected.files").increment(keys.size());
    return new Swept(newest, keys.size(), unreadable, copiesErased.get());
  }

  /** A job writes to the tables in its pin, and to those that it has yet to commit. */
  private boolean mayBeAJobs(FileNames.Parts file) {
    return Retention.isPinned(newest, file.catalogVersion(), file.folder()) || isUncommitted(file);
  }

  private boolean isUncommitted(FileNames.Parts file) {
    return FileNames.isMadeByJob(file.folder()) && !kept.contains(file.folder());
  }

  private static Set<String> adopted(CatalogSnapshot catalog) {
    return catalog.get(ADOPTED, Adopted.class).map(Adopted::folders).orElse(Set.of());
  }

  static Change adopt(Set<String> folders) {
    return Change.NONE.put(ADOPTED, new Adopted(folders));
  }

  private void rememberAdopted(Set<String> adopted, List<String> keys) {
    Set<String> inUse =
        keys.stream()
            .flatMap(key -> FileNames.parse(key).stream())
            .map(FileNames.Parts::folder)
            .filter(adopted::contains)
            .collect(Collectors.toCollection(TreeSet::new));
    if (!inUse.equals(adopted(newest))) {
      catalog.commit(_ -> adopt(inUse));
    }
  }

  /** A job needs none: it chooses its files at once, and commits to the newest record. */
  private void keepLoadRecords(List<Replaced<List<String>>> replaced) {
    LoadRecord.segmentsIn(newest).forEach(segment -> needed.add(segment.key()));
    replaced.stream()
        .filter(old -> old.until() > Retention.horizon(newest))
        .forEach(old -> needed.addAll(old.value()));
  }

  /**
   * Only files that are named for a version under the horizon are deleted. So a version that
   * brought in no such file need not be read. See journal/collecting-a-fed-table.md.
   */
  private void keepIfRetained(Replaced<TableEntry> old) {
    TableEntry table = old.value();
    long horizon = Retention.horizon(newest, table.folder());
    if (old.until() <= horizon) {
      return;
    }
    kept.add(table.folder());
    if (old.since() <= horizon || table.oldestNewFile() < horizon) {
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
