package dev.lanternfish.calls.answers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Knows the namespaces whose answers must go. Each has an empty marker in the store, by which a
 * worker that missed the news learns of it. A statement that still runs may add to such a
 * namespace, on this node's disk alone, until it stops asking.
 */
final class Retirements {

  private final ObjectStore store;
  private final Set<Long> retired = ConcurrentHashMap.newKeySet();
  private final Set<Long> unchecked = ConcurrentHashMap.newKeySet();

  private final Multiset<Long> openWrites = HashMultiset.create();

  Retirements(ObjectStore store) {
    this.store = store;
  }

  static void mark(ObjectStore store, long namespace) {
    store.put(marker(namespace), new byte[0]);
  }

  static boolean isMarked(ObjectStore store, long namespace) {
    return store.stat(marker(namespace)).isPresent();
  }

  static void eraseFiles(ObjectStore store, long namespace) {
    for (String prefix :
        List.of(CacheNamespace.runPrefix(namespace), CacheNamespace.prefix(namespace))) {
      Deletions.under(store, prefix, _ -> true);
    }
    store.discardUploads(CacheNamespace.runPrefix(namespace), AnswerFiles::isOurs);
  }

  boolean isRetired(long namespace) {
    return retired.contains(namespace);
  }

  void retire(long namespace) {
    retired.add(namespace);
  }

  void requireInUse(long namespace) {
    if (isRetired(namespace)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "these answers were erased");
    }
  }

  /** Runs work that writes to the store, unless the namespace is known to be retired. */
  void write(long namespace, Runnable work) {
    synchronized (openWrites) {
      if (isRetired(namespace)) {
        return;
      }
      openWrites.add(namespace);
    }
    try {
      work.run();
    } finally {
      unchecked.add(namespace);
      synchronized (openWrites) {
        openWrites.remove(namespace);
        openWrites.notifyAll();
      }
    }
  }

  /** Takes a namespace that was retired. Once this returns, nothing more is written for it. */
  void awaitWrites(long namespace) {
    synchronized (openWrites) {
      while (openWrites.contains(namespace)) {
        try {
          openWrites.wait();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw StoreException.unclear("an erasure of answers was interrupted", e);
        }
      }
    }
  }

  /** This node may have missed the retirement of these. */
  void checkLater(Collection<Long> namespaces) {
    unchecked.addAll(namespaces);
  }

  /** Has each of them that was retired erased, here and in the store. Blocks. */
  void check(LongConsumer eraseLocally) {
    for (long namespace : List.copyOf(unchecked)) {
      unchecked.remove(namespace);
      try {
        if (isMarked(store, namespace)) {
          if (retired.add(namespace)) {
            eraseLocally.accept(namespace);
          }
          eraseFiles(store, namespace);
        }
      } catch (RuntimeException e) {
        unchecked.add(namespace);
        throw e;
      }
    }
  }

  private static String marker(long namespace) {
    return "retired-answers/" + CacheNamespace.hex(namespace);
  }
}
