package dev.lanternfish.tables;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A coordinator's way to the catalog's tables. Thread-safe. */
public final class Tables {
  private final Storage storage;
  private final Catalog catalog;
  private final Collector collector;
  private final Map<Transaction, Long> openVersions = new ConcurrentHashMap<>();

  public Tables(Storage storage, Catalog catalog) {
    this.storage = storage;
    this.catalog = catalog;
    this.collector = new Collector(this, catalog);
  }

  /** A catalog of format 1 did not record its store's location, but its tables name it. */
  public static void requireOwnFiles(CatalogSnapshot catalog, ObjectStore store) {
    TableEntry.all(catalog).stream()
        .map(TableEntry::metadataLocation)
        .map(file -> file.substring(0, file.lastIndexOf("/" + FileNames.ROOT) + 1))
        .distinct()
        .forEach(location -> Catalogs.requireAt(store, location));
  }

  /** Starts a transaction that sees every commit acknowledged so far. */
  public Transaction begin() {
    return begin(catalog.snapshot());
  }

  /** Starts a transaction on an earlier catalog version, which must have been pinned since. */
  public Transaction beginAt(long version) {
    Retention.requireKept(catalog.snapshot(), version);
    return begin(catalog.snapshotAt(version));
  }

  /** Once committed, keeps the files of a catalog version, and those written on it, for a job. */
  public static Change pin(String holder, long version) {
    return Change.NONE.put(Retention.JOB_PINS + holder, version);
  }

  public static Change unpin(String holder) {
    return Change.NONE.delete(Retention.JOB_PINS + holder);
  }

  /**
   * Protects this coordinator's open transactions for another day, and deletes what has been
   * garbage for a day. Every coordinator calls it, at least hourly. Returns the files deleted.
   */
  public int collectGarbage() {
    return collectGarbage(Instant.now());
  }

  int collectGarbage(Instant now) {
    return collector.collect(now);
  }

  private Transaction begin(CatalogSnapshot base) {
    Transaction transaction = new Transaction(this, storage, base);
    openVersions.put(transaction, base.version());
    return transaction;
  }

  CatalogSnapshot commit(long baseVersion, Function<CatalogSnapshot, Change> update) {
    return catalog.commit(
        newest -> {
          Retention.requireKept(newest, baseVersion);
          return update.apply(newest);
        });
  }

  void forget(Transaction transaction) {
    openVersions.remove(transaction);
  }

  OptionalLong oldestOpenVersion() {
    return openVersions.values().stream().mapToLong(Long::longValue).min();
  }

  Storage storage() {
    return storage;
  }

  Catalog catalog() {
    return catalog;
  }
}
