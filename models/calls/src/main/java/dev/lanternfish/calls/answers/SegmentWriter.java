package dev.lanternfish.calls.answers;

import dev.lanternfish.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies new answers to the store, one segment a shelf each time it is asked to, and merges its own
 * small segments so that the number of files follows their bytes and not the time.
 */
final class SegmentWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
  private static final int SEGMENTS_PER_MERGE = 20;
  private static final long MERGED_BYTES = 12 << 20;

  private record Written(Segment.Name name, long bytes) {}

  private final ObjectStore store;
  private final LocalAnswers local;
  private final long maxPendingBytes;
  private final Map<Shelf, List<Written>> small = new HashMap<>();
  private final Object pendingLock = new Object();
  private List<Entry> pending = new ArrayList<>();
  private long pendingBytes;
  private boolean failing;

  SegmentWriter(ObjectStore store, LocalAnswers local, long maxPendingBytes) {
    this.store = store;
    this.local = local;
    this.maxPendingBytes = maxPendingBytes;
  }

  /** Never waits for the store. Past the bound, answers stay on this node's disk alone. */
  void add(List<Entry> entries) {
    synchronized (pendingLock) {
      if (pendingBytes < maxPendingBytes) {
        pending.addAll(entries);
        pendingBytes += bytes(entries);
      }
    }
  }

  synchronized void upload() {
    List<Entry> entries;
    synchronized (pendingLock) {
      entries = pending;
      pending = new ArrayList<>();
      pendingBytes = 0;
    }
    entries.stream().collect(Collectors.groupingBy(Entry::shelf)).forEach(this::upload);
  }

  private void upload(Shelf shelf, List<Entry> entries) {
    try {
      write(shelf, entries);
      failing = false;
    } catch (RuntimeException e) {
      add(entries);
      warn(e);
      return;
    }
    List<Written> segments = small.getOrDefault(shelf, List.of());
    if (segments.size() >= SEGMENTS_PER_MERGE
        || segments.stream().mapToLong(Written::bytes).sum() >= MERGED_BYTES) {
      small.remove(shelf);
      merge(shelf, segments);
    }
  }

  private void write(Shelf shelf, List<Entry> entries) {
    Segment.Name name = Segment.Name.of(entries);
    store.put(shelf.prefix() + name, Segment.encode(entries));
    local.noteTaken(shelf, name, Segment.allShards());
    long bytes = bytes(entries);
    if (bytes < MERGED_BYTES / 2) {
      small.computeIfAbsent(shelf, _ -> new ArrayList<>()).add(new Written(name, bytes));
    }
  }

  /** The parts go only once the whole is there. A failure leaves files that expire in time. */
  private void merge(Shelf shelf, List<Written> parts) {
    try {
      long now = System.currentTimeMillis();
      List<Entry> entries = new ArrayList<>();
      for (Written part : parts) {
        entries.addAll(
            Segment.read(
                store, Segment.select(store, shelf, part.name(), Segment.allShards()), now));
      }
      write(shelf, entries);
      for (Written part : parts) {
        store.delete(shelf.prefix() + part.name());
        local.forget(shelf, part.name());
      }
    } catch (RuntimeException e) {
      warn(e);
    }
  }

  /** Once this returns, nothing that was added earlier will be written for the shelf. */
  synchronized void discard(Shelf shelf) {
    small.remove(shelf);
    synchronized (pendingLock) {
      pending.removeIf(entry -> entry.shelf().id() == shelf.id());
    }
  }

  /** Of any node and any shelf. */
  void deleteExpired(long nowMillis) {
    try {
      for (ObjectStore.Listed file : store.list(Shelf.ROOT)) {
        if (Segment.Name.parse(file.key())
            .filter(name -> name.expiresAtMillis() <= nowMillis)
            .isPresent()) {
          store.delete(file.key());
        }
      }
    } catch (RuntimeException e) {
      LOG.warn("could not delete expired answers from the store: {}", e.getMessage());
    }
  }

  private static long bytes(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::bytes).sum();
  }

  private void warn(RuntimeException failure) {
    if (!failing) {
      failing = true;
      LOG.warn("could not copy answers to the store: {}", failure.getMessage());
    }
  }
}
