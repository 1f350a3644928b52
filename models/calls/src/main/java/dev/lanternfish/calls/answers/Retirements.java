package dev.lanternfish.calls.answers;

import dev.lanternfish.store.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Knows the shelves whose answers must go. Each has an empty marker in the store, by which a worker
 * that missed the news learns of it. A statement that still runs may add to such a shelf, on this
 * node's disk alone, until it stops asking.
 */
final class Retirements {
  private final ObjectStore store;
  private final Set<Long> retired = ConcurrentHashMap.newKeySet();
  private final Set<Long> unchecked = ConcurrentHashMap.newKeySet();

  Retirements(ObjectStore store) {
    this.store = store;
  }

  static void mark(ObjectStore store, long shelf) {
    store.put(marker(shelf), new byte[0]);
  }

  static void eraseSegments(ObjectStore store, long shelf) {
    store.list(Shelf.prefix(shelf)).forEach(file -> store.delete(file.key()));
  }

  boolean isRetired(long shelf) {
    return retired.contains(shelf);
  }

  void retire(long shelf) {
    retired.add(shelf);
  }

  /** This node may have missed the retirement of these. */
  void checkLater(Collection<Long> shelves) {
    unchecked.addAll(shelves);
  }

  /** Has each of them that was retired erased, here and in the store. Blocks. */
  void check(LongConsumer eraseLocally) {
    for (long shelf : List.copyOf(unchecked)) {
      unchecked.remove(shelf);
      try {
        if (store.stat(marker(shelf)).isPresent()) {
          if (retired.add(shelf)) {
            eraseLocally.accept(shelf);
          }
          eraseSegments(store, shelf);
        }
      } catch (RuntimeException e) {
        unchecked.add(shelf);
        throw e;
      }
    }
  }

  private static String marker(long shelf) {
    return "retired-answers/" + Shelf.hex(shelf);
  }
}
