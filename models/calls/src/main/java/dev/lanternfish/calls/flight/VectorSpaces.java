package dev.lanternfish.calls.flight;

import com.google.common.cache.CacheBuilder;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store's record of each {@link VectorSpace}. A worker reads each once. */
public final class VectorSpaces {
  private static final Logger LOG = LoggerFactory.getLogger(VectorSpaces.class);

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

  CompletableFuture<VectorSpace> fix(String key, VectorSpace offered) {
    known.computeIfPresent(key, (_, read) -> read.isCompletedExceptionally() ? null : read);
    return known.computeIfAbsent(
        key, _ -> CompletableFuture.supplyAsync(() -> settle(key, offered), blocking));
  }

  /**
   * Paid answers do not wait for a store that is down, and the next statement asks it again.
   *
   * @throws SqlException if the store has a record that cannot be read
   */
  private VectorSpace settle(String key, VectorSpace offered) {
    try {
      if (store.putIfAbsent(key, Sealed.write(offered))) {
        return offered;
      }
    } catch (StoreException e) {
      LOG.warn("cannot record which model's vectors {} names: {}", key, e.toString());
      known.remove(key);
      return offered;
    }
    return Sealed.read(store.require(key, () -> store.get(key)), VectorSpace.class, store.uri(key));
  }
}
