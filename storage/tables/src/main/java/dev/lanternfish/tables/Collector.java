package dev.lanternfish.tables;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;

/**
 * Deletes the files of failed writes, and those that only old versions of tables hold. Every
 * coordinator runs one. Clocks only choose how far to move the {@link Retention} horizon; what is
 * then deleted follows from the catalog alone.
 */
final class Collector {

  /** How long a replaced version stays readable without a pin, for other engines too. */
  static final Duration RETENTION = Duration.ofHours(24);

  private final Tables tables;
  private final Catalog catalog;
  private final String pinKey = Retention.NODE_PINS + UUID.randomUUID();

  Collector(Tables tables, Catalog catalog) {
    this.tables = tables;
    this.catalog = catalog;
  }

  /** Returns the number of files deleted. */
  int collect(Instant now) {
    renewPin();
    long target = catalog.versionAt(now.minus(RETENTION));
    AtomicBoolean moved = new AtomicBoolean();
    CatalogSnapshot after =
        catalog.commit(
            newest -> {
              Change change = Retention.advance(newest, target);
              moved.set(!change.isEmpty());
              return change;
            });
    // Only a commit that was won proves that no newer version exists.
    return moved.get() ? sweep(after) : 0;
  }

  private void renewPin() {
    OptionalLong oldest = tables.oldestOpenVersion();
    catalog.commit(
        newest -> {
          if (oldest.isPresent()) {
            return Change.NONE.put(pinKey, oldest.getAsLong());
          }
          return newest.contains(pinKey) ? Change.NONE.delete(pinKey) : Change.NONE;
        });
  }

  private int sweep(CatalogSnapshot newest) {
    long horizon = Retention.horizon(newest);
    Set<String> needed = neededFiles(newest, horizon);
    Predicate<String> garbage =
        key ->
            FileNames.catalogVersion(key).orElse(Long.MAX_VALUE) < horizon
                && !needed.contains(name(key));
    ObjectStore store = tables.storage().store();
    List<String> keys =
        store.list(FileNames.ROOT).stream().map(ObjectStore.Listed::key).filter(garbage).toList();
    keys.forEach(store::delete);
    store.discardUploads(FileNames.ROOT, garbage);
    catalog.deleteBookmarks(version -> version < horizon);
    Metrics.counter("lanternfish.collected.files").increment(keys.size());
    return keys.size();
  }

  /** The names of all that any table holds in any version from the horizon on. */
  private Set<String> neededFiles(CatalogSnapshot newest, long horizon) {
    Set<String> needed = new HashSet<>();
    for (CatalogSnapshot version = newest; ; version = catalog.before(version)) {
      for (TableEntry table : TableEntry.all(version)) {
        if (needed.add(name(table.metadataLocation()))) {
          addContents(table.metadataLocation(), needed);
        }
      }
      if (version.version() == horizon) {
        return needed;
      }
    }
  }

  private void addContents(String metadataLocation, Set<String> needed) {
    MetadataFiles files = tables.storage().metadata();
    TableMetadata table = files.table(metadataLocation);
    for (Snapshot snapshot : table.snapshots()) {
      needed.add(name(snapshot.manifestListLocation()));
      for (ManifestFile manifest : snapshot.allManifests(files)) {
        if (needed.add(name(manifest.path()))) {
          try (CloseableIterable<String> paths =
              ManifestFiles.readPaths(manifest, files, table.specsById())) {
            paths.forEach(path -> needed.add(name(path)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }
    }
  }

  /** File names are unique, and unlike whole paths do not depend on how a node spells the store. */
  private static String name(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
