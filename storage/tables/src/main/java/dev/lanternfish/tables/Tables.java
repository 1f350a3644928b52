package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** A coordinator's way to the catalog's tables. Thread-safe. */
public final class Tables {
  private final Storage storage;
  private final Catalog catalog;
  private final String pinKey = Retention.NODE_PINS + UUID.randomUUID();

  /** For each open transaction, or one that is being begun, the oldest version that it needs. */
  private final Map<Object, Long> openVersions = new ConcurrentHashMap<>();

  private volatile Supplier<OptionalLong> oldestInUse = this::oldestOpenVersion;

  public Tables(Storage storage, Catalog catalog) {
    this.storage = storage;
    this.catalog = catalog;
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
    Object beginning = new Object();
    openVersions.put(beginning, catalog.cached().version());
    try {
      CatalogSnapshot base = newest.get();
      return open(new Transaction(this, storage, base, new FileNames(base, false)), base);
    } finally {
      openVersions.remove(beginning);
    }
  }

  /**
   * Starts a job's transaction on the version that it has pinned. The files that it writes are kept
   * for as long as the pin, through any number of such transactions.
   */
  public Transaction beginAt(long version) {
    CatalogSnapshot newest = catalog.snapshot();
    if (!Retention.isPinned(newest, version)) {
      Retention.requireKept(version, Retention.horizon(newest));
    }
    CatalogSnapshot base = catalog.snapshotAt(version);
    return open(new Transaction(this, storage, base, new FileNames(base, true)), newest);
  }

  /** Undoes {@link Transaction#pin}. */
  public static Change unpin(String holder) {
    return Change.NONE.delete(Retention.JOB_PINS + holder);
  }

  /** Lets the next collection delete the versions of a table that were replaced so long ago. */
  public void retain(TableName name, Duration period) {
    long target =
        period.isZero()
            ? catalog.snapshot().version()
            : catalog.versionAt(Instant.now().minus(period));
    catalog.commit(
        newest ->
            TableEntry.find(newest, name)
                .map(table -> Retention.vacuum(newest, table.folder(), target))
                .orElse(Change.NONE));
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
   * garbage for a day or was vacuumed. Every coordinator calls it, at least hourly.
   *
   * @return the number of files deleted
   */
  public int collectGarbage() {
    return collectGarbage(Instant.now());
  }

  /** Takes a way to ask all coordinators for the least of their {@link #oldestOpenVersion}s. */
  public void learnOldestInUseFrom(Supplier<OptionalLong> coordinators) {
    oldestInUse = coordinators;
  }

  int collectGarbage(Instant now) {
    renewPin();
    long target = catalog.versionAt(now.minus(Retention.PERIOD));
    // A transaction that begins after the question has this version at least.
    long known = catalog.cached().version();
    long oldest = Math.min(known, oldestInUse.get().orElse(known));
    var formerHorizon = new AtomicReference<OptionalLong>();
    CatalogSnapshot after =
        catalog.commit(
            newest -> {
              Change change = Retention.advance(newest, target, oldest);
              formerHorizon.set(
                  change.isEmpty()
                      ? OptionalLong.empty()
                      : OptionalLong.of(Retention.horizon(newest)));
              return change;
            });
    OptionalLong former = requireNonNull(formerHorizon.get());
    return former.isEmpty() ? 0 : new Collector(catalog, storage, after).sweep(former.getAsLong());
  }

  public OptionalLong oldestOpenVersion() {
    return openVersions.values().stream().mapToLong(Long::longValue).min();
  }

  CatalogSnapshot commit(FileNames names, Function<CatalogSnapshot, Change> update) {
    long version = names.catalogVersion();
    return catalog.commit(
        newest -> {
          if (names.forJob() && Retention.isPinned(newest, version)) {
            return update.apply(newest);
          }
          Retention.requireKept(version, Retention.horizon(newest));
          Change change = update.apply(newest);
          for (TableEntry table : TableEntry.putBy(change)) {
            Retention.requireKept(version, Retention.horizon(newest, table.folder()));
          }
          return change;
        });
  }

  /** Keeps an earlier version too, for as long as the transaction is open. */
  void reach(Transaction transaction, long version) {
    openVersions.computeIfPresent(transaction, (_, oldest) -> Math.min(oldest, version));
  }

  void forget(Transaction transaction) {
    openVersions.remove(transaction);
  }

  Catalog catalog() {
    return catalog;
  }

  Storage storage() {
    return storage;
  }

  private Transaction open(Transaction transaction, CatalogSnapshot oldestNeeded) {
    openVersions.put(transaction, oldestNeeded.version());
    return transaction;
  }

  private void renewPin() {
    OptionalLong oldest = oldestOpenVersion();
    catalog.commit(
        newest -> {
          if (oldest.isPresent()) {
            return Change.NONE.put(pinKey, oldest.getAsLong());
          }
          return newest.contains(pinKey) ? Change.NONE.delete(pinKey) : Change.NONE;
        });
  }
}
