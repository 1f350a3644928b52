package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.wire.CallKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has of the answers: the latest in memory, as many as fit on its disk, and an index
 * of all. Methods block.
 */
final class LocalAnswers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalAnswers.class);
  private static final long LARGEST_FILE = 8 << 20;
  private static final int RESTORED_AT_ONCE = 1024;

  /** What a look-up found. */
  sealed interface Found {
    record Here(Stored stored) implements Found {}

    record InStore(long series) implements Found {}

    record Nowhere() implements Found {}
  }

  private static final Found NOWHERE = new Found.Nowhere();

  final AnswerIndex index;
  final ValueFiles values;
  private final RecentAnswers recent;
  private final long diskBytes;
  private final Object restoring = new Object();
  private boolean closed;

  LocalAnswers(Path directory, long memoryBytes, long diskBytes)
      throws IOException, RocksDBException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    this.diskBytes = diskBytes;
    long fileBytes = Math.min(LARGEST_FILE, diskBytes / 16);
    values = new ValueFiles(directory.resolve("values"), fileBytes, diskBytes);
    index = AnswerIndex.open(directory, memoryBytes * 2 / 3);
    recent = new RecentAnswers(memoryBytes / 3);
    indexSpools();
  }

  synchronized List<Found> get(long namespace, List<CallKey> keys, long nowMillis) {
    List<@Nullable Entry> inMemory = new ArrayList<>(keys.size());
    List<byte[]> older = new ArrayList<>();
    for (CallKey key : keys) {
      byte[] indexKey = AnswerIndex.key(namespace, Fingerprint.bitsOf(key));
      byte[] record = closed ? null : recent.get(indexKey);
      inMemory.add(record == null ? null : new Entry(record));
      if (record == null) {
        older.add(indexKey);
      }
    }
    Iterator<@Nullable Place> places = index.get(older).iterator();
    List<Found> found = new ArrayList<>(keys.size());
    for (CallKey key : keys) {
      Entry entry = inMemory.get(found.size());
      Place place = entry == null ? places.next() : null;
      entry = place == null ? entry : values.read(place);
      if (entry != null && entry.key().equals(key)) {
        found.add(new Found.Here(entry.stored()));
      } else if (place != null && place.expiresAtMillis() > nowMillis) {
        found.add(new Found.InStore(place.series()));
      } else {
        found.add(NOWHERE);
      }
    }
    return found;
  }

  /**
   * Keeps answers that this node paid for, until the store has them too.
   *
   * @return their series
   * @throws IOException if the disk refused them
   */
  synchronized long spool(long namespace, List<Entry> entries) throws IOException {
    ValueFiles.Start start = values.append(namespace, true, entries);
    record(namespace, start, entries);
    return start.series();
  }

  /** Those of the entries of which no newer answer is known. */
  synchronized List<Entry> unreplaced(long namespace, List<Entry> entries) {
    Iterator<@Nullable Place> places = index.get(keys(namespace, entries)).iterator();
    List<Entry> left = new ArrayList<>();
    for (Entry entry : entries) {
      Place known = places.next();
      if (known == null || known.storedAtMillis() <= entry.storedAtMillis()) {
        left.add(entry);
      }
    }
    return left;
  }

  /** Notes what segments have. Memory forgets the answers that these replace. */
  void add(long namespace, List<AnswerIndex.Addition> additions) {
    index.add(namespace, additions);
    Lists.partition(additions, RESTORED_AT_ONCE).forEach(some -> forgetReplaced(namespace, some));
  }

  private synchronized void forgetReplaced(long namespace, List<AnswerIndex.Addition> additions) {
    for (AnswerIndex.Addition addition : additions) {
      byte[] key = AnswerIndex.key(namespace, addition.fingerprint());
      if (!closed
          && recent.get(key) instanceof byte[] record
          && new Entry(record).storedAtMillis() < addition.storedAtMillis()) {
        recent.remove(key);
      }
    }
  }

  /** Keeps copies of answers of a series, unless newer ones are known. */
  void copy(long namespace, long series, List<Entry> entries) {
    copy(namespace, series, entries, true);
  }

  /** The same, but only for those that are in the index: the others are not of its shards. */
  void restore(long namespace, long series, List<Entry> entries) {
    // One reader at a time and in small steps, since every look-up waits for the same lock.
    synchronized (restoring) {
      for (List<Entry> some : Lists.partition(entries, RESTORED_AT_ONCE)) {
        copy(namespace, series, some, false);
        Thread.yield();
      }
    }
  }

  private synchronized void copy(
      long namespace, long series, List<Entry> entries, boolean evenUnknown) {
    Iterator<@Nullable Place> places = index.get(keys(namespace, entries)).iterator();
    List<Entry> wanted = new ArrayList<>();
    for (Entry entry : entries) {
      if (places.next() instanceof Place known ? improvesOn(entry, known) : evenUnknown) {
        wanted.add(entry);
      }
    }
    if (wanted.isEmpty() || closed) {
      return;
    }
    try {
      ValueFiles.Start start = values.append(namespace, false, wanted);
      record(namespace, new ValueFiles.Start(start.file(), start.offset(), series), wanted);
    } catch (IOException e) {
      LOG.debug("could not keep answers on disk", e);
      record(namespace, new ValueFiles.Start(0, 0, series), wanted);
    }
  }

  private boolean improvesOn(Entry entry, Place known) {
    return entry.storedAtMillis() > known.storedAtMillis()
        || (entry.storedAtMillis() == known.storedAtMillis() && values.read(known) == null);
  }

  private void record(long namespace, ValueFiles.Start start, List<Entry> entries) {
    List<byte[]> keys = keys(namespace, entries);
    List<Place> places = new ArrayList<>(entries.size());
    int offset = start.offset();
    for (Entry entry : entries) {
      int length = entry.bytes().length;
      if (!closed) {
        recent.put(keys.get(places.size()), entry.bytes());
      }
      places.add(
          new Place(
              entry.storedAtMillis(),
              start.file(),
              offset,
              length,
              start.series(),
              entry.expiresAtMillis()));
      offset += length;
    }
    index.put(keys, places);
  }

  /** The index loses its latest places in a crash, and the store cannot give back these. */
  void indexSpools() {
    for (ValueFiles.Spool spool : values.spools()) {
      try {
        copy(spool.namespace(), spool.series(), Entry.salvage(values.read(spool, 0)));
      } catch (IOException e) {
        LOG.warn("could not read spooled answers: {}", e.getMessage());
      }
    }
  }

  boolean isSpoolFull() {
    return values.spooledBytes() > diskBytes / 2;
  }

  /**
   * An open spool file counts whole, though the store has it. The next upload releases a complete
   * one.
   */
  void completeSpoolsIfMany() {
    if (values.spooledBytes() > diskBytes / 4) {
      values.completeAll();
    }
  }

  /** The index comes first, but the values always have a quarter. */
  void keepUnderCap() {
    values.limitTo(Math.max(diskBytes / 4, diskBytes - index.diskBytes()));
  }

  void expire(long nowMillis) {
    int last = values.completeAll();
    BitSet inUse = index.expire(nowMillis);
    values.evictIf(file -> file <= last && !inUse.get(file));
  }

  Set<Long> namespaces() {
    Set<Long> namespaces = new HashSet<>(index.namespaces());
    namespaces.addAll(values.namespaces());
    return namespaces;
  }

  void erase(long namespace) {
    synchronized (this) {
      if (!closed) {
        recent.clear();
      }
      values.erase(namespace);
    }
    index.erase(namespace);
  }

  private static List<byte[]> keys(long namespace, List<Entry> entries) {
    return entries.stream()
        .map(entry -> AnswerIndex.key(namespace, Fingerprint.bitsOf(entry.key())))
        .toList();
  }

  @Override
  public synchronized void close() {
    closed = true;
    try (recent;
        index) {
      values.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
