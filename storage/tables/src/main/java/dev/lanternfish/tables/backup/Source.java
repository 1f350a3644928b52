package dev.lanternfish.tables.backup;

import static java.util.function.Function.identity;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.StoreFormat;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableFiles;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.io.RangeCache;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.parquet.ParquetFiles;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;

/**
 * One version of a store, a copy of one or a backup. Its files are read from where it is, whatever
 * location its tables name.
 */
final class Source {
  private static final int READ_AT_ONCE = 4 << 20;

  /** A file of the source. See {@link Inventory.File}. */
  record File(String key, long size, Instant modified) {
    /** Whether it names no location in the store, so that a restore copies it as it is. */
    boolean isPortable() {
      return isData() || isDerived() || key.endsWith(FileNames.LOADED_FILES);
    }

    boolean isDerived() {
      return DerivedFiles.rootOf(key).isPresent();
    }

    /** Whether a copy can go on without it, after this failure to read it. */
    boolean canBeLeftOut(SqlException failure) {
      return isDerived()
          && (failure.state() == SqlState.DATA_CORRUPTED
              || failure.state() == SqlState.UNDEFINED_FILE);
    }

    boolean isData() {
      return key.startsWith(FileNames.ROOT) && key.endsWith(".parquet");
    }
  }

  private final ObjectStore store;
  private final BackupLayout layout;
  private final CatalogSnapshot catalog;
  private final LongFunction<CatalogSnapshot> versions;
  private final List<String> tables;

  private final Optional<Map<String, Inventory.File>> inventory;
  private final MetadataFiles metadata;
  private final ParquetFiles parquet;

  /** Reports a job's version that cannot be read, and goes on without it. */
  Source(ObjectStore store, BackupLayout layout, Consumer<SqlException> problems) {
    this.store = store;
    this.layout = layout;
    Locations locations = Locations.within(store, FileNames::key);
    metadata = new MetadataFiles(locations);
    parquet = new ParquetFiles(locations, RangeCache.NONE);
    Optional<Inventory> backup = Inventory.newest(store);
    inventory =
        backup.map(
            found ->
                found.files().stream().collect(Collectors.toMap(Inventory.File::key, identity())));
    if (backup.isPresent()) {
      catalog =
          StoreFormat.upgraded(CatalogCopies.fromJson(backup.get().catalog()), layout.upgrade());
      versions =
          version ->
              StoreFormat.upgraded(
                  backup.get().pinnedVersion(store, catalog(), version), layout.upgrade());
    } else {
      Catalog log = CatalogCopies.read(store, layout.upgrade());
      CatalogSnapshot newest = log.cached();
      if (newest.version() == CatalogSnapshot.ABSENT) {
        throw new SqlException(
            SqlState.UNDEFINED_FILE,
            "there is no store, and no finished backup, at \"" + store.uri("") + "\"");
      }
      catalog = StoreFormat.upgraded(newest, layout.upgrade());
      versions = version -> StoreFormat.upgraded(log.snapshotAt(version), layout.upgrade());
    }
    Set<String> held = new LinkedHashSet<>();
    TableEntry.all(catalog).forEach(table -> held.add(table.metadataLocation()));
    Retention.held(catalog).forEach(version -> held.add(version.table().metadataLocation()));
    for (Retention.Pin pin : Retention.pins(catalog)) {
      attempt(
          () ->
              TableEntry.all(versions.apply(pin.version())).stream()
                  .filter(pin::holds)
                  .forEach(table -> held.add(table.metadataLocation())),
          problems);
    }
    tables = List.copyOf(held);
  }

  static void fail(SqlException problem) {
    throw problem;
  }

  static void attempt(Runnable read, Consumer<SqlException> problems) {
    try {
      read.run();
    } catch (SqlException e) {
      problems.accept(e);
    }
  }

  ObjectStore store() {
    return store;
  }

  CatalogSnapshot catalog() {
    return catalog;
  }

  /** Reads the earlier versions that jobs read, one at a time, since each is a whole catalog. */
  void forEachPinned(Consumer<CatalogSnapshot> action) {
    Retention.pins(catalog).stream()
        .mapToLong(Retention.Pin::version)
        .distinct()
        .forEach(version -> action.accept(versions.apply(version)));
  }

  /** The metadata files of the tables, and of the versions of them that jobs read. */
  List<String> tables() {
    return tables;
  }

  TableFiles table(String metadataLocation) {
    return new TableFiles(metadata, metadata.table(metadataLocation));
  }

  /** Reports each file that cannot be read, and leaves out those that it would have named. */
  List<File> tableFiles(Consumer<SqlException> problems) {
    Map<String, File> files = new LinkedHashMap<>();
    for (List<File> ofTable : Parallel.map(tables(), table -> filesOf(table, problems))) {
      ofTable.forEach(file -> files.put(file.key(), file));
    }
    LoadRecord.segmentsIn(catalog)
        .forEach(
            segment ->
                files.put(segment.key(), new File(segment.key(), segment.bytes(), Instant.EPOCH)));
    derivedFiles()
        .filter(file -> DerivedFiles.sourceOf(file.key()).map(files::containsKey).orElse(true))
        .toList()
        .forEach(file -> files.put(file.key(), file));
    return List.copyOf(files.values());
  }

  /** Those that are there. The cluster makes the others again. */
  private Stream<File> derivedFiles() {
    return inventory
        .map(
            listed ->
                listed.values().stream()
                    .map(file -> new File(file.key(), file.size(), Instant.EPOCH)))
        .orElseGet(
            () ->
                DerivedFiles.roots(catalog).stream()
                    .flatMap(root -> store.list(root).stream())
                    .map(file -> new File(file.key(), file.size(), Instant.EPOCH)))
        .filter(File::isDerived);
  }

  private List<File> filesOf(String metadataLocation, Consumer<SqlException> problems) {
    List<File> files = new ArrayList<>();
    attempt(
        () -> {
          TableFiles table = table(metadataLocation);
          files.add(metadataFile(metadataLocation));
          for (Snapshot snapshot : table.table().snapshots()) {
            for (ManifestFile manifest : table.manifests(snapshot)) {
              attempt(
                  () -> {
                    table
                        .contents(manifest)
                        .forEach(data -> files.add(file(data.location(), data.fileSizeInBytes())));
                    files.add(metadataFile(manifest.path()));
                  },
                  problems);
            }
            files.add(metadataFile(snapshot.manifestListLocation()));
          }
        },
        problems);
    return files;
  }

  private File metadataFile(String uri) {
    return file(uri, metadata.newInputFile(uri).getLength());
  }

  private static File file(String uri, long size) {
    return new File(FileNames.key(uri), size, Instant.EPOCH);
  }

  /** The files outside the tables, as they are now. */
  List<File> otherFiles() {
    return inventory
        .map(
            listed ->
                listed.values().stream()
                    .filter(file -> !file.key().startsWith(FileNames.ROOT))
                    .map(file -> new File(file.key(), file.size(), file.modified())))
        .orElseGet(
            () ->
                layout.folders().stream()
                    .flatMap(folder -> store.list(folder).stream())
                    .map(file -> new File(file.key(), file.size(), file.modified())))
        .toList();
  }

  List<File> filesToCopy(String folder) {
    return otherFiles().stream()
        .filter(file -> file.key().startsWith(folder))
        .filter(file -> !layout.isListing().test(file.key()) || lossShownBy(file).isPresent())
        .toList();
  }

  /** Fails if the check of a listing file finds one of these keys missing. */
  void requireIfListed(Set<String> keys) {
    Set<String> contents = Sets.filter(keys, key -> !layout.isListing().test(key));
    otherFiles().stream()
        .filter(file -> layout.isListing().test(file.key()))
        .flatMap(file -> lossShownBy(file).stream())
        .filter(loss -> contents.stream().anyMatch(String.valueOf(loss.getMessage())::contains))
        .forEach(Source::fail);
  }

  private Optional<SqlException> lossShownBy(File listing) {
    var listed = new ObjectStore.Listed(listing.key(), listing.size(), listing.modified());
    List<SqlException> problems = new ArrayList<>();
    attempt(() -> layout.check().accept(store, listed), problems::add);
    return problems.stream()
        .filter(problem -> problem.state() == SqlState.UNDEFINED_FILE && !wasReplaced(listing))
        .findAny();
  }

  /** Checks some of the other files that the catalog names. A listing would miss a lost one. */
  void checkNamedFiles(Predicate<String> which, Consumer<SqlException> problems) {
    for (String key : Sets.filter(layout.namedBy().apply(catalog), which::test)) {
      attempt(
          () -> layout.check().accept(store, store.require(key, () -> store.stat(key))), problems);
    }
  }

  /** Whether a failure to read a file means only that the running cluster has replaced it. */
  boolean wasReplaced(File file) {
    return inventory.isEmpty()
        && (file.isDerived() || !file.key().startsWith(FileNames.ROOT))
        && store.stat(file.key()).filter(now -> now.size() == file.size()).isEmpty();
  }

  /** Reads a file piece by piece, checking it against every checksum that there is for it. */
  Inventory.File read(File file, Consumer<byte[]> content) {
    String uri = store.uri(file.key());
    CRC32C crc = new CRC32C();
    Consumer<byte[]> summed = content.andThen(crc::update);
    if (file.isData()) {
      if (store.require(file.key(), () -> store.stat(file.key())).size() != file.size()) {
        throw StoreException.damaged(uri, null);
      }
      parquet.verify(new ScanSource.File(uri, file.size(), 0), summed);
    } else if (file.isDerived()) {
      byte[] whole = store.require(file.key(), () -> store.get(file.key()));
      if (!DerivedFiles.isIntact(file.key(), whole)) {
        throw StoreException.damaged(uri, null);
      }
      summed.accept(whole);
    } else {
      readAsItIs(store, file.key(), file.size(), summed);
    }
    var read = new Inventory.File(file.key(), file.size(), file.modified(), (int) crc.getValue());
    if (inventory.isPresent() && !read.equals(inventory.get().get(file.key()))) {
      throw StoreException.damaged(uri, null);
    }
    return read;
  }

  /** Copies a file under the same key. A damaged one is not finished. */
  Inventory.File copy(File file, ObjectStore target, Runnable beforeFinish) {
    try (ObjectStore.Upload upload = target.createOrReplace(file.key())) {
      Inventory.File copied = read(file, bytes -> upload.write(bytes, 0, bytes.length));
      beforeFinish.run();
      upload.finish();
      return copied;
    }
  }

  static void readAsItIs(ObjectStore store, String key, long size, Consumer<byte[]> content) {
    try (ObjectStore.Reader reader = store.open(key)) {
      for (long start = 0; start < size; start += READ_AT_ONCE) {
        byte[] bytes = new byte[(int) Math.min(READ_AT_ONCE, size - start)];
        reader.readFully(start, bytes, 0, bytes.length);
        content.accept(bytes);
      }
    }
  }
}
