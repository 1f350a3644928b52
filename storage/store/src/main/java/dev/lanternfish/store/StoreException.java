package dev.lanternfish.store;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import org.jspecify.annotations.Nullable;

/** A failed request to a store, which says whether a write may have taken effect anyway. */
public final class StoreException extends SqlException {
  private final boolean unclear;

  private StoreException(
      SqlState state, String message, boolean unclear, @Nullable Throwable cause) {
    super(state, message, cause);
    this.unclear = unclear;
  }

  /** The request had no effect and never will, and repeating it at once is no use. */
  public static StoreException refused(SqlState state, String message, @Nullable Throwable cause) {
    return new StoreException(state, message, false, cause);
  }

  /** The request may have taken effect, or may still. It is worth repeating. */
  public static StoreException unclear(String message, @Nullable Throwable cause) {
    return new StoreException(SqlState.IO_ERROR, message, true, cause);
  }

  public static StoreException missing(String uri) {
    return refused(SqlState.UNDEFINED_FILE, "file \"" + uri + "\" does not exist", null);
  }

  public static StoreException damaged(String uri, @Nullable Throwable cause) {
    return refused(SqlState.DATA_CORRUPTED, "file \"" + uri + "\" is damaged", cause);
  }

  static StoreException exists(String uri) {
    return refused(SqlState.IO_ERROR, "file \"" + uri + "\" already exists", null);
  }

  public static boolean isUnclear(RuntimeException failure) {
    return failure instanceof StoreException store && store.isUnclear();
  }

  static StoreException full(String uri, Throwable cause) {
    return refused(
        SqlState.DISK_FULL, "could not write \"" + uri + "\": the store's disk is full", cause);
  }

  public boolean isUnclear() {
    return unclear;
  }
}
