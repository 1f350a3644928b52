package dev.lanternfish.store.catalog;

import dev.lanternfish.core.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The last entries that this process has met, for colleagues who lack them. Some may have lost
 * their number, so they are found only by following ids from a confirmed version. Thread-safe.
 */
final class RecentEntries {
  private static final int MOST_ENTRIES = 64;
  private static final int MOST_BYTES = 4 << 20;

  private record Kept(Entry entry, int bytes) {}

  private final SequencedMap<UUID, Kept> entries = new LinkedHashMap<>();
  private volatile boolean keeping;
  private int bytes;

  /** A process without colleagues keeps none. */
  void startKeeping() {
    keeping = true;
  }

  void add(Entry entry) {
    if (keeping && !contains(entry)) {
      add(new Kept(entry, Json.write(entry).length));
    }
  }

  private synchronized boolean contains(Entry entry) {
    return entries.containsKey(entry.id());
  }

  private synchronized void add(Kept kept) {
    if (kept.bytes <= MOST_BYTES && entries.putIfAbsent(kept.entry.id(), kept) == null) {
      bytes += kept.bytes;
      while (entries.size() > MOST_ENTRIES || bytes > MOST_BYTES) {
        bytes -= entries.pollFirstEntry().getValue().bytes;
      }
    }
  }

  /** The entries after one version up to another, oldest first. None if any is missing. */
  synchronized List<Entry> leadingTo(CatalogSnapshot end, long after) {
    List<Entry> found = new ArrayList<>();
    UUID id = end.lastEntry();
    for (long number = end.version(); number > after; number--) {
      if (!(entries.get(id) instanceof Kept kept)) {
        return List.of();
      }
      found.add(kept.entry);
      id = kept.entry.previous();
    }
    return found.reversed();
  }
}
