package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;

/** A coordinator's way to the catalog's tables. Thread-safe. */
public final class Tables {
  public Tables(Storage storage, Catalog catalog) {}

  /** Starts a transaction that sees every commit acknowledged so far. */
  public Transaction begin() {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Starts a transaction on an earlier catalog version, which must have been pinned since. */
  public Transaction beginAt(long version) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Once committed, keeps the files of a catalog version, and those written on it, for a job. */
  public static Change pin(String holder, long version) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public static Change unpin(String holder) {
    throw SqlException.unsupported("storage, as yet,");
  }
}
