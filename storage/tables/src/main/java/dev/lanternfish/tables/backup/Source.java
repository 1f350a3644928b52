package dev.lanternfish.tables.backup;

import static java.util.function.Function.identity;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogCopies;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.RestoredStore;
import dev.lanternfish.store.catalog.StoreFormat;
import dev.lanternfish.tables.PinnedVersions;
import dev.lanternfish.tables.Retention;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableFiles;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.parquet.ParquetFiles;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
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
    File(ObjectStore.Listed listed) {
      this(listed.key(), listed.size(), listed.modified());
    }

    File(Inventory.File copied) {
      this(copied.key(), copied.size(), copied.modified());
    }

    FileKind kind() {
      return FileKind.of(key);
    }

    boolean isDerived() {
      return kind() == FileKind.DERIVED;
    }

    /** Whether a copy can go on without it, after this failure to read it. */
    boolean canBeLeftOut(SqlException failure) {
      return isDerived() && isLoss(failure);
    }
  }

  private final ObjectStore store;
  private final BackupLayout layout;
  private final CatalogSnapshot catalog;
  private final LongFunction<CatalogSnapshot> versions;
  private final LongConsumer verifyVersion;
  private final Map<String, byte[]> pending;
  private final List<String> tables;

  private final Optional<Map<String, Inventory.File>> inventory;
  private final Runnable verifyHead;
  private final MetadataFiles metadata;
  private final ParquetFiles parquet;

  /** Reports a job's version that cannot be read, and goes on without it. */
  Source(ObjectStore place, BackupLayout layout, Consumer<SqlException> problems) {
    ObjectStore store = RestoredStore.orPlace(place);
    this.store = store;
    this.layout = layout;
    Locations locations = Locations.within(store, FileNames::key);
    metadata = new MetadataFiles(locations);
    parquet = new ParquetFiles(locations);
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
      verifyVersion = _ -> {};
      verifyHead = () -> TargetClaim.read(Backup.CLAIM, store);
      pending = backup.get().pending();
    } else {
      pending = layout.readPending(store);
      Catalog log = CatalogCopies.read(store, layout.upgrade());
      CatalogSnapshot newest = log.cached();
      if (newest.version() == CatalogSnapshot.ABSENT) {
        throw new SqlException(
            SqlState.UNDEFINED_FILE,
            "there is no store, and no finished backup, at \"" + store.uri("") + "\"");
      }
      catalog = StoreFormat.upgraded(newest, layout.upgrade());
      var pinned = new PinnedVersions(log, catalog);
      versions = version -> StoreFormat.upgraded(pinned.read(version), layout.upgrade());
      verifyVersion = pinned::verify;
      verifyHead = () -> CatalogCopies.verifyHead(store, newest);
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

  private static boolean isLoss(SqlException failure) {
    return failure.state() == SqlState.DATA_CORRUPTED || failure.state() == SqlState.UNDEFINED_FILE;
  }

  /** Checks a store's heads, or a backup's record of its source, which the next run needs. */
  void verifyHead() {
    verifyHead.run();
  }

  ObjectStore store() {
    return store;
  }

  CatalogSnapshot catalog() {
    return catalog;
  }

  /** The catalog as it is by now. */
  CatalogSnapshot newestCatalog() {
    if (inventory.isPresent()) {
      return catalog;
    }
    return StoreFormat.upgraded(
        CatalogCopies.read(store, layout.upgrade()).cached(), layout.upgrade());
  }

  /** See {@link BackupLayout#readPending}. */
  Map<String, byte[]> pending() {
    return pending;
  }

  /** Checks what a copy has in another form: jobs' bookmarks, and the pending files. */
  void checkRecords(Consumer<SqlException> problems) {
    pinnedVersions().forEach(version -> attempt(() -> verifyVersion.accept(version), problems));
    pending.forEach(
        (key, content) ->
            attempt(() -> Sealed.read(content, Object.class, store.uri(key)), problems));
  }

  private LongStream pinnedVersions() {
    return Retention.pins(catalog).stream().mapToLong(Retention.Pin::version).distinct();
  }

  /** Reads the earlier versions that jobs read, one at a time, since each is a whole catalog. */
  void forEachPinned(Consumer<CatalogSnapshot> action) {
    pinnedVersions().forEach(version -> action.accept(versions.apply(version)));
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
                    .map(File::new)
                    .filter(file -> file.kind() == FileKind.OUTSIDE_TABLES)
                    .toList())
        .orElseGet(this::findOtherFiles);
  }

  /** A listing may be short, so this also asks for each file that is named and not listed. */
  private List<File> findOtherFiles() {
    Map<String, File> files = new LinkedHashMap<>();
    Consumer<ObjectStore.Listed> add = file -> files.put(file.key(), new File(file));
    layout.folders().forEach(folder -> store.list(folder).forEach(add));
    Set<String> named = new HashSet<>(layout.namedBy(catalog));
    Parallel.map(
            Sets.filter(files.keySet(), layout::isListing),
            listing -> layout.listedIn(store, listing))
        .forEach(named::addAll);
    named.removeAll(files.keySet());
    Parallel.map(named, store::stat).forEach(found -> found.ifPresent(add));
    return List.copyOf(files.values());
  }

  List<File> filesToCopy(String folder) {
    return otherFiles().stream()
        .filter(file -> file.key().startsWith(folder))
        .filter(file -> !layout.isListing(file.key()) || showsLoss(file))
        .toList();
  }

  private boolean showsLoss(File listing) {
    return flawOf(store, listing)
            .filter(flaw -> flaw.state() == SqlState.UNDEFINED_FILE)
            .isPresent()
        && !wasReplaced(listing);
  }

  /** Reports the other files that the catalog names and that are not among these. */
  void checkNamedFiles(Set<String> found, Consumer<SqlException> problems) {
    Sets.difference(layout.namedBy(catalog), found)
        .forEach(key -> problems.accept(StoreException.missing(store.uri(key))));
  }

  /** What is wrong with a file, here or in a copy, beyond what {@link #read} notices. */
  Optional<SqlException> flawOf(ObjectStore place, File file) {
    String key = file.key();
    Runnable check =
        switch (file.kind()) {
          case OUTSIDE_TABLES ->
              () -> layout.check(place, new ObjectStore.Listed(key, file.size(), file.modified()));
          case LOAD_RECORD ->
              () ->
                  Sealed.read(
                      place.require(key, () -> place.get(key)), Object.class, place.uri(key));
          // These are checked whenever they are read or parsed.
          case DATA, DERIVED, METADATA -> () -> {};
        };
    try {
      check.run();
      return Optional.empty();
    } catch (SqlException e) {
      if (!isLoss(e)) {
        throw e;
      }
      return Optional.of(e);
    }
  }

  /** Whether a failure to read a file means only that the running cluster has replaced it. */
  boolean wasReplaced(File file) {
    return inventory.isEmpty()
        && (file.isDerived() || file.kind() == FileKind.OUTSIDE_TABLES)
        && store.stat(file.key()).filter(now -> now.size() == file.size()).isEmpty();
  }

  /**
   * Reads a file piece by piece, checking data and derived files, and any against the inventory.
   */
  Inventory.File read(File file, Consumer<byte[]> content) {
    String uri = store.uri(file.key());
    CRC32C crc = new CRC32C();
    Consumer<byte[]> summed = content.andThen(crc::update);
    if (file.kind() == FileKind.DATA) {
      if (store.require(file.key(), () -> store.stat(file.key())).size() != file.size()) {
        throw StoreException.damaged(uri, null);
      }
      parquet.verify(new ScanSource.File(uri, file.size(), 0), summed);
    } else if (file.isDerived()) {
      long size = store.require(file.key(), () -> store.stat(file.key())).size();
      var check = new DerivedFiles.Check(file.key(), size);
      readAsItIs(store, file.key(), size, summed.andThen(check::add));
      if (!check.isIntact()) {
        throw StoreException.damaged(uri, null);
      }
    } else {
      readAsItIs(store, file.key(), file.size(), summed);
    }
    var read = new Inventory.File(file.key(), file.size(), file.modified(), (int) crc.getValue());
    if (inventory.isPresent() && !read.equals(inventory.get().get(file.key()))) {
      throw StoreException.damaged(uri, null);
    }
    return read;
  }

  /**
   * Copies a file under the same key, which must hold no sound copy yet. A damaged one is not
   * finished.
   */
  Inventory.File copy(File file, ObjectStore target, Runnable beforeFinish) {
    String key = file.key();
    try (ObjectStore.Upload upload =
        target.stat(key).isPresent() ? target.createOrReplace(key) : target.create(key)) {
      Inventory.File copied = read(file, bytes -> upload.write(bytes, 0, bytes.length));
      beforeFinish.run();
      upload.finish();
      return copied;
    }
  }

  static boolean hasCopy(ObjectStore target, Inventory.File file) {
    CRC32C crc = new CRC32C();
    try {
      readAsItIs(target, file.key(), file.size(), crc::update);
    } catch (StoreException e) {
      if (e.isUnclear()) {
        throw e;
      }
      return false;
    }
    return (int) crc.getValue() == file.crc32c();
  }

  private static void readAsItIs(
      ObjectStore store, String key, long size, Consumer<byte[]> content) {
    try (ObjectStore.Reader reader = store.open(key)) {
      for (long start = 0; start < size; start += READ_AT_ONCE) {
        byte[] bytes = new byte[(int) Math.min(READ_AT_ONCE, size - start)];
        reader.readFully(start, bytes, 0, bytes.length);
        content.accept(bytes);
      }
    }
  }
}
