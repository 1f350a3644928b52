package dev.lanternfish.calls.flight;

import com.google.common.cache.CacheBuilder;
import dev.lanternfish.store.ObjectStore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** What a worker has read of the {@link VectorSpaceFiles}. It reads each record once. */
public final class VectorSpaces {
  private final ObjectStore store;
  private final Executor blocking;
  private final Map<String, CompletableFuture<VectorSpace>> known =
      CacheBuilder.newBuilder()
          .maximumSize(1000)
          .<String, CompletableFuture<VectorSpace>>build()
          .asMap();

  /**
   * @param blocking runs what waits for the store
   */
  public VectorSpaces(ObjectStore store, Executor blocking) {
    this.blocking = blocking;
    this.store = store;
  }

  /** It fails if the store does, since a vector that is taken unchecked may be another model's. */
  CompletableFuture<VectorSpace> fix(String key, VectorSpace offered) {
    known.computeIfPresent(key, (_, read) -> read.isCompletedExceptionally() ? null : read);
    return known.computeIfAbsent(
        key,
        _ ->
            CompletableFuture.supplyAsync(
                () -> VectorSpaceFiles.settle(store, key, offered), blocking));
  }
}
