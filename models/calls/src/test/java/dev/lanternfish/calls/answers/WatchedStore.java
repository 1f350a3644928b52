package dev.lanternfish.calls.answers;

import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import java.util.concurrent.atomic.AtomicInteger;

/** A store that can refuse writes or reads, and that counts the reads. */
final class WatchedStore extends InMemoryStore {
  final AtomicInteger reads = new AtomicInteger();
  volatile boolean refusesWrites;
  volatile boolean refusesReads;
  volatile boolean refusesAnswers;
  volatile String unreadableKey = "";

  @Override
  public void put(String key, byte[] content) {
    if (refusesWrites || (refusesAnswers && key.startsWith(CacheNamespace.ROOT))) {
      throw StoreException.unclear("the store is down", null);
    }
    super.put(key, content);
  }

  @Override
  public Reader open(String key) {
    reads.incrementAndGet();
    if (refusesReads || key.equals(unreadableKey)) {
      throw StoreException.unclear("the store is down", null);
    }
    return super.open(key);
  }
}
