package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import org.jspecify.annotations.Nullable;

/** A search for the stored answer under one key. It hears the result on the loop. */
public interface Lookup {
  CallKey key();

  /** Whether its statement is large enough to wait for a long load. */
  boolean isOneOfMany();

  /**
   * False for good once nobody waits for it. It may then be ended as {@link #unknown}, so that it
   * reads nothing more, and its miss makes this node claim no shard.
   */
  default boolean isWanted() {
    return true;
  }

  /** Whether a false miss would give a wrong result, and not just cost a call. */
  default boolean needsCertainty() {
    return false;
  }

  /** Whether its answer must never be bought twice, as a view's random one. */
  default boolean isIrreplaceable() {
    return false;
  }

  /** Whether its statement would rather pay again than wait for a slow peer's answer. */
  default boolean isImpatient() {
    return false;
  }

  /** Whether this answer would spare it a call. */
  default boolean accepts(Stored stored) {
    return true;
  }

  /** Whether it would use this answer, and be wrong to if another statement has replaced it. */
  default boolean needsNewest(Stored stored) {
    return true;
  }

  /** Null if there is no answer. */
  void found(@Nullable Stored stored);

  /** Damage has cost an answer that was no newer than the time. No older one may be used. */
  default void lost(long newestMillis) {
    found(null);
  }

  /** No readable file has an answer, though a damaged one may have. */
  default void maybeLost() {
    found(null);
  }

  /** The store did not say in time what it has. That is no miss for whoever would pay. */
  default void unknown() {
    found(null);
  }

  /** There is an answer, but a file that may hold its replacement cannot be read. */
  default void unreadable(SqlException error) {
    unknown();
  }

  /** Its shard's index is being loaded, which may take long. It may hear this more than once. */
  default void held() {}
}
