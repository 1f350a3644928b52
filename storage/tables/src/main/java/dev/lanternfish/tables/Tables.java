package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.load.LoadRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** A coordinator's way to the catalog's tables. Thread-safe. */
public final class Tables {
  /**
   * The keys that each job adds. No job reads them in its snapshot, so its copy leaves them out.
   */
  public static final List<String> OF_JOBS =
      List.of("job/", "job-", "schedule", Retention.JOB_PINS);

  /** The keys that each table adds. See {@link Transaction#keysOfUsedTables}. */
  public static final List<String> OF_TABLES =
      List.of(TableEntry.PREFIX, ListedColumns.PREFIX, LoadRecord.PREFIX);

  /** Bounds the whole copies of the catalog that jobs which start together have at once. */
  private final Semaphore parsers = new Semaphore(4);

  private final Storage storage;
  private final Catalog catalog;

  /** For each open transaction or {@link Hold}, the oldest version that it needs. */
  private final Map<Object, Long> openVersions = new ConcurrentHashMap<>();

  private volatile Readers readers = new Alone();

  /** Keeps the files of a version, and of all later ones, until it is closed. */
  public interface Hold extends AutoCloseable {
    @Override
    void close();
  }

  /** A coordinator that hears from no other. */
  private final class Alone implements Readers {
    private final String name = UUID.randomUUID().toString();

    @Override
    public String self() {
      return name;
    }

    @Override
    public Use ask(Map<String, Long> pins) {
      return new Use(oldestOpenVersion(), Set.of());
    }
  }

  public Tables(Storage storage, Catalog catalog) {
    this.storage = storage;
    this.catalog = catalog;
    var appends = new AppendGroups(storage);
    catalog.extendWith(appends, appends);
  }

  /**
   * Refuses a copy of a store of format 1, which did not record the store's location; but its
   * tables name it.
   */
  public static void requireOwnFiles(CatalogSnapshot old, ObjectStore store) {
    TableEntry.all(old).stream()
        .map(TableEntry::metadataLocation)
        .map(file -> file.substring(0, file.length() - FileNames.key(file).length()))
        .distinct()
        .forEach(location -> Catalogs.requireAt(store, location));
  }

  /** Starts a transaction that sees every commit acknowledged so far. */
  public Transaction begin() {
    return begin(catalog::snapshot);
  }

  /** Takes a way to read the catalog that gives no older one than this process has seen. */
  public Transaction begin(Supplier<CatalogSnapshot> newest) {
    try (var _ = hold(catalog.cached().version())) {
      CatalogSnapshot base = newest.get();
      return open(new Transaction(this, storage, base, new FileNames(base, false)));
    }
  }

  /**
   * Starts a job's transaction on the version that it has pinned. The files that it writes are kept
   * for as long as the pin, through any number of such transactions.
   */
  public Transaction beginAt(long version) {
    CatalogSnapshot newest = catalog.snapshot();
    boolean pinned = Retention.isPinned(newest, version);
    if (!pinned) {
      Retention.requireKept(version, Retention.horizon(newest));
    }
    CatalogSnapshot base;
    parsers.acquireUninterruptibly();
    try {
      base =
          new PinnedVersions(catalog, newest)
              .read(version)
              .retaining(key -> OF_JOBS.stream().noneMatch(key::startsWith), newest);
    } finally {
      parsers.release();
    }
    var transaction = new Transaction(this, storage, base, new FileNames(base, true));
    // The pin keeps just the job's tables, where an open version would hold back all others too.
    return pinned ? transaction : open(transaction);
  }

  /** See {@link ListedColumns#addMissing}. */
  public boolean listOldColumns() {
    return ListedColumns.addMissing(catalog, storage.metadata());
  }

  /** Undoes {@link ReadSet#pin}. */
  public static Change unpin(String holder) {
    return Change.NONE.delete(Retention.JOB_PINS + holder);
  }

  /**
   * Deletes the versions of a table that were replaced so long ago, whatever its name is by now.
   *
   * @return what keeps some of them for the time being, if anything does
   */
  public Optional<String> vacuum(Table table, Duration period) {
    long target = retain(table, period);
    String folder = table.entry().folder();
    // The horizon may have been moved by a collection that skipped the table or is still sweeping.
    Collector.Swept swept =
        collect(Instant.now(), newest -> Retention.vacuum(newest, folder, target)).orElseThrow();
    if (swept.unreadable().contains(folder)) {
      return Optional.of("as long as a file that lists them cannot be read");
    }
    if (Retention.horizon(swept.catalog(), folder) < target) {
      return Optional.of("an older transaction or cursor, or a coordinator that does not answer");
    }
    if (Retention.isHeldByJob(swept.catalog(), table.entry(), target)) {
      return Optional.of("a job that has not committed");
    }
    if (hasCodebookOfRemovedFiles(swept.catalog(), table.entry(), target)) {
      return Optional.of("a vector index that has yet to be built again");
    }
    return swept.copiesErased()
        ? Optional.empty()
        : Optional.of("up to a day in the data cache of a node that does not answer");
  }

  /** VACUUM replaces the codebooks in its snapshot, but another may be committed while it runs. */
  private boolean hasCodebookOfRemovedFiles(CatalogSnapshot swept, TableEntry table, long before) {
    for (TableIndex index : TableIndex.inFolderOf(swept, table)) {
      if (index.codebook(swept).orElse(null) instanceof String root
          && FileNames.parse(root).orElseThrow().catalogVersion() < before
          && storage.indexFiles().provenance(root).orElse(null)
              instanceof IndexFiles.Provenance sample) {
        Set<String> removed = new HashSet<>(sample.files());
        storage
            .store()
            .list(FileNames.ROOT + table.folder() + "/")
            .forEach(file -> removed.remove(file.key()));
        if (!removed.isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Lets the next collection do so, and returns the oldest version that is to be kept. */
  long retain(Table table, Duration period) {
    long target =
        period.isZero()
            ? catalog.snapshot().version()
            : catalog.versionAt(Instant.now().minus(period));
    catalog.commit(newest -> Retention.vacuum(newest, table.entry().folder(), target));
    return target;
  }

  /** Refuses a period for which replaced versions are not kept anyway. */
  public static void requireWithinRetention(Duration period) {
    if (period.isNegative() || period.compareTo(Retention.PERIOD) > 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "replaced versions are kept for 0 to " + Retention.PERIOD.toHours() + " hours");
    }
  }

  /**
   * Protects this coordinator's open transactions for another day, and deletes what has been
   * garbage for a day or was vacuumed. Every coordinator calls this or {@link #renewPin}, at least
   * hourly.
   *
   * @return the number of files deleted
   */
  public int collectGarbage() {
    return collectGarbage(Instant.now());
  }

  /**
   * From now on, a collection spares what these coordinators are reading, and commits leave them
   * turns.
   */
  public void shareWith(Readers coordinators) {
    readers = coordinators;
    catalog.takeTurnsIf(newest -> newest.list(Retention.NODE_PINS, Long.class).size() > 1);
  }

  /** Protects what this coordinator reads from now on for a day, even if it cannot be asked. */
  public void renewPin() {
    // In this order, since a transaction that begins in between has the cached version at least.
    long known = catalog.cached().version();
    long oldest = Math.min(known, oldestOpenVersion().orElse(known));
    catalog.commit(_ -> Change.NONE.put(Retention.NODE_PINS + readers.self(), oldest));
  }

  /** For a coordinator that stops. */
  public void removePin() {
    removePin(readers.self());
  }

  private void removePin(String holder) {
    String key = Retention.NODE_PINS + holder;
    catalog.commit(newest -> newest.contains(key) ? Change.NONE.delete(key) : Change.NONE);
  }

  int collectGarbage(Instant now) {
    return collect(now, _ -> Change.NONE).map(Collector.Swept::files).orElse(0);
  }

  /**
   * Moves the horizons, and sweeps on the version that this commits. Empty if it commits none.
   *
   * @param ifNoneMoves what to commit instead
   */
  private Optional<Collector.Swept> collect(
      Instant now, Function<CatalogSnapshot, Change> ifNoneMoves) {
    renewPin();
    long target = catalog.versionAt(now.minus(Retention.PERIOD));
    // A transaction that begins after the question has this version at least.
    long known = catalog.cached().version();
    Readers.Use use = readers.ask(Retention.nodePins(catalog.cached(), target));
    long oldest = Math.min(known, use.oldest().orElse(known));
    use.ended().forEach(this::removePin);
    var formerHorizon = new AtomicReference<OptionalLong>();
    CatalogSnapshot after =
        catalog.commit(
            newest -> {
              Change moved = Retention.advance(newest, target, oldest);
              Change change = moved.isEmpty() ? ifNoneMoves.apply(newest) : moved;
              formerHorizon.set(
                  change.isEmpty()
                      ? OptionalLong.empty()
                      : OptionalLong.of(Retention.horizon(newest)));
              return change;
            });
    OptionalLong former = requireNonNull(formerHorizon.get());
    if (former.isEmpty()) {
      return Optional.empty();
    }
    try (var _ = TableWork.COLLECTION.begin()) {
      return Optional.of(new Collector(catalog, storage, after, former.getAsLong()).sweep());
    }
  }

  public OptionalLong oldestOpenVersion() {
    return openVersions.values().stream().mapToLong(Long::longValue).min();
  }

  Hold hold(long version) {
    Object holder = new Object();
    openVersions.put(holder, version);
    return () -> openVersions.remove(holder);
  }

  /** Keeps an earlier version too, for as long as the transaction is open. */
  void reach(ReadSet transaction, long version) {
    openVersions.merge(transaction, version, Math::min);
  }

  void forget(ReadSet transaction) {
    openVersions.remove(transaction);
  }

  Catalog catalog() {
    return catalog;
  }

  Storage storage() {
    return storage;
  }

  private static Transaction open(Transaction transaction) {
    transaction.holdSnapshot();
    return transaction;
  }
}
