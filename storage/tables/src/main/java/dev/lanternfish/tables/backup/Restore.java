package dev.lanternfish.tables.backup;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RacingCheck;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Installation;
import dev.lanternfish.store.catalog.RestoredStore;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.PositionDeletes;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.parquet.ParquetFiles;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;

/**
 * Makes a new store from a backup, or from a copy of a store. Data files are copied, and Iceberg's
 * metadata, which names absolute locations, is written afresh.
 */
public final class Restore {
  private static final String CLAIM = "restoring.json";

  /**
   * @param warnings a line for each file that was missing or damaged, and is so in the new store
   */
  public record Outcome(Totals copied, List<String> warnings) {}

  private Restore() {}

  /**
   * A run that was interrupted leaves no store, and can be repeated.
   *
   * @param pause stops whatever would start to run by itself
   */
  public static Outcome run(
      ObjectStore from,
      ObjectStore place,
      BackupLayout layout,
      Function<CatalogSnapshot, Change> pause) {
    Source source = new Source(from, layout, Source::fail);
    if (place instanceof DirectoryStore directory && place.list("").isEmpty()) {
      directory.removeEmptyFolders();
    }
    Installation.requireNoStore(place);

    TargetClaim.make(CLAIM, from, source.catalog().version(), place);
    ObjectStore store = outOfReach(place);
    RacingCheck.verify(store);

    Map<Boolean, List<Source.File>> isPortable =
        source.tableFiles(Source::fail).stream()
            .collect(Collectors.partitioningBy(file -> file.kind() != FileKind.METADATA));
    Parallel.map(isPortable.getOrDefault(false, List.of()), file -> source.read(file, _ -> {}));
    Predicate<String> isKnown = layout.knownTo(source.catalog());
    List<Source.File> files =
        Stream.concat(
                isPortable.getOrDefault(true, List.of()).stream(),
                source.otherFiles().stream().filter(file -> isKnown.test(file.key())))
            .toList();
    // A repeat of this run may have finished, and its cluster erased a file since.
    Runnable stillEmpty = () -> Installation.requireNoStore(store);
    Totals copied =
        Totals.of(
            Parallel.map(files, file -> copy(source, file, store, stillEmpty)).stream()
                .flatMap(Optional::stream)
                .toList());

    source
        .pending()
        .forEach(
            (key, content) -> {
              stillEmpty.run();
              store.putIfAbsent(key, content);
            });
    Problems warnings = new Problems();
    Parallel.map(files, file -> source.flawOf(source.store(), file))
        .forEach(flaw -> flaw.ifPresent(warnings));
    List<String> keys = files.stream().map(Source.File::key).toList();
    source.checkNamedFiles(Set.copyOf(keys), warnings);
    stillEmpty.run();
    layout.list(store, keys);

    CatalogSnapshot catalog = source.catalog();
    Locations copies = Locations.within(store, FileNames::key);
    TableEditor editor =
        new TableEditor(
            new MetadataFiles(copies),
            new PositionDeletes(copies, new ParquetFiles(copies)),
            new FileNames(catalog, false));
    var deletes = new ConcurrentHashMap<Set<String>, Supplier<DeleteFile>>();
    Map<String, String> moved =
        Parallel.map(
                source.tables(),
                old -> Map.entry(old, editor.relocate(source.table(old), store, deletes)))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    Change pins = Retention.relocate(catalog, moved);
    Installation installation =
        new Installation(store, relocated(catalog, moved).with(pins).with(pause.apply(catalog)));
    source.forEachPinned(version -> installation.bookmark(relocated(version, moved)));
    Set<String> folders =
        moved.values().stream()
            .flatMap(uri -> FileNames.parse(FileNames.key(uri)).stream())
            .map(FileNames.Parts::folder)
            .collect(Collectors.toCollection(TreeSet::new));
    installation.finish(first -> Retention.startAt(catalog, first, folders));

    place.delete(CLAIM);
    return new Outcome(copied, warnings.lines());
  }

  /** Where no late request of an earlier store in the place can change a file. */
  private static ObjectStore outOfReach(ObjectStore place) {
    return place.isRemote() ? RestoredStore.begin(place) : place;
  }

  private static Optional<Inventory.File> copy(
      Source source, Source.File file, ObjectStore store, Runnable beforeFinish) {
    try {
      // An earlier run's copy may be in use by now, and a store can lose what is overwritten.
      return store
          .stat(file.key())
          .filter(present -> present.size() == file.size())
          .map(_ -> source.read(file, _ -> {}))
          .filter(wanted -> Source.hasCopy(store, wanted))
          .or(() -> Optional.of(source.copy(file, store, beforeFinish)));
    } catch (SqlException e) {
      if (file.canBeLeftOut(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** In a job's version, the tables that it does not read were not copied, and are left out. */
  private static CatalogSnapshot relocated(CatalogSnapshot catalog, Map<String, String> moved) {
    Change change = Change.NONE;
    for (TableEntry table : TableEntry.all(catalog)) {
      change =
          moved.containsKey(table.metadataLocation())
              ? change.and(table.relocated(moved).put())
              : change.delete(TableEntry.key(table.name()));
    }
    return catalog.with(change);
  }
}
