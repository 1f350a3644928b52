package dev.lanternfish.calls;

import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A store that can refuse writes or hold up listings, and that counts what is opened. */
public final class FaultyStore extends InMemoryStore {
  public final AtomicInteger opened = new AtomicInteger();
  public volatile boolean refusesWrites;
  public volatile CompletableFuture<Void> listingsAllowed = CompletableFuture.completedFuture(null);

  @Override
  public void put(String key, byte[] content) {
    if (refusesWrites) {
      throw StoreException.unclear("the store is down", null);
    }
    super.put(key, content);
  }

  @Override
  public List<Listed> list(String prefix) {
    listingsAllowed.join();
    return super.list(prefix);
  }

  @Override
  public Reader open(String key) {
    opened.incrementAndGet();
    return super.open(key);
  }
}
