package dev.lanternfish.tables.io;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.store.WatchedStore;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tables' data files so that the cluster fetches each byte once: from this node's cache,
 * or else from the file's home, or else from the store. Nothing here looks at the bytes, so the
 * reader must check them, and {@link #discard} the copies if they are damaged. See
 * journal/one-home-for-each-byte.md.
 */
public final class SharedRanges {
  /** The nodes that fetch and keep files for all the others. */
  public interface Homes {
    Homes NONE =
        new Homes() {
          @Override
          public Optional<List<Slice>> fetch(String key, List<Excerpt> wanted) {
            return Optional.empty();
          }

          @Override
          public void discard(String key) {}
        };

    /** Empty if this node is the file's home, or the home does not give the bytes in time. */
    Optional<List<Slice>> fetch(String key, List<Excerpt> wanted);

    /** Tells the file's home to delete its copies, without waiting. */
    void discard(String key);
  }

  record Unit(String key, ByteRange range) {}

  final WatchedStore store;
  final RangeCache cache;
  final Flights<Unit, Slice> flights = new Flights<>();
  private volatile Homes homes = Homes.NONE;

  public SharedRanges(WatchedStore store, RangeCache cache) {
    this.store = store;
    this.cache = cache;
  }

  public void useHomes(Homes others) {
    homes = others;
  }

  /** Whether this node has a copy, so that nothing is gained by asking for more at once. */
  public boolean isAtHand(String key, Excerpt wanted) {
    return cache.has(key, wanted.part()) || cache.has(key, wanted.range());
  }

  /** The bytes, in order. Other readers may be given the same, so they must not be changed. */
  public List<Slice> read(String key, List<Excerpt> wanted) {
    Map<Excerpt, Slice> found = new HashMap<>();
    List<Excerpt> missing = new ArrayList<>();
    for (Excerpt each : new LinkedHashSet<>(wanted)) {
      if (copy(key, each) instanceof Slice bytes) {
        found.put(each, bytes);
      } else {
        missing.add(each);
      }
    }
    if (!missing.isEmpty()) {
      List<Slice> fetched = borrow(key, missing).orElseGet(() -> readHere(key, missing));
      for (int i = 0; i < missing.size(); i++) {
        found.put(missing.get(i), fetched.get(i));
      }
    }
    return wanted.stream().map(each -> requireNonNull(found.get(each))).toList();
  }

  /** What is borrowed often is kept here too, or one busy file would load its home. */
  private Optional<List<Slice>> borrow(String key, List<Excerpt> wanted) {
    Optional<List<Slice>> borrowed = homes.fetch(key, wanted);
    borrowed.ifPresent(
        bytes -> {
          for (int i = 0; i < wanted.size(); i++) {
            cache.putIfRepeated(key, wanted.get(i).range().position(), bytes.get(i));
          }
        });
    return borrowed;
  }

  private List<Slice> readHere(String key, List<Excerpt> wanted) {
    try (RangeFetch fetch = fetch(key, wanted)) {
      return fetch.bytes();
    }
  }

  /** Prepares a read that asks no other node, as a home makes for its peers. */
  public RangeFetch fetch(String key, List<Excerpt> wanted) {
    return new RangeFetch(this, key, wanted);
  }

  @Nullable Slice copy(String key, Excerpt wanted) {
    Slice bytes = cache.get(key, wanted);
    return bytes != null || wanted.range().equals(wanted.part())
        ? bytes
        : cache.get(key, Excerpt.whole(wanted.range()));
  }

  /** Deletes a file's copies, here and at its home. */
  public void discard(String key) {
    cache.discard(key);
    homes.discard(key);
  }
}
