package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.wire.CallKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has of the answers that are not in runs yet: the latest in memory, as many as fit
 * on its disk, and an index of all. Methods block.
 */
final class LocalAnswers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalAnswers.class);
  private static final long LARGEST_FILE = 8 << 20;
  private static final int RESTORED_AT_ONCE = 1024;

  /** What a look-up found. */
  sealed interface Found {
    record Here(Stored stored) implements Found {}

    /** A run may have a newer one. */
    record MaybeReplaced(Stored stored) implements Found {}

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

  LocalAnswers(Path directory, long memoryBytes, long diskBytes) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    this.diskBytes = diskBytes;
    long fileBytes = Math.min(LARGEST_FILE, diskBytes / 16);
    values = new ValueFiles(directory.resolve("values"), fileBytes, diskBytes);
    values.evictIf(_ -> true);
    OldIndex.migrate(directory, values);
    index = new AnswerIndex(directory.resolve("index"));
    recent = new RecentAnswers(memoryBytes * 2 / 3);
    indexSpools();
  }

  synchronized List<Found> get(long namespace, List<CallKey> keys) {
    long[] fingerprints = new long[keys.size()];
    Arrays.setAll(fingerprints, i -> Fingerprint.bitsOf(keys.get(i)));
    byte[] @Nullable [] records =
        closed ? new byte[fingerprints.length][] : recent.get(namespace, fingerprints);
    @Nullable Place[] places = index.get(namespace, fingerprints, i -> records[i] == null);
    List<Found> found = new ArrayList<>(fingerprints.length);
    for (int i = 0; i < fingerprints.length; i++) {
      Place place = places[i];
      Entry entry = records[i] instanceof byte[] record ? new Entry(record) : null;
      entry = place == null ? entry : values.read(place);
      if (entry != null && entry.key().equals(keys.get(i))) {
        found.add(new Found.Here(entry.stored()));
      } else if (place != null) {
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
    return entries.stream()
        .filter(entry -> !isReplaced(namespace, entry.key(), entry.storedAtMillis()))
        .toList();
  }

  boolean isReplaced(long namespace, CallKey key, long storedAtMillis) {
    return index.get(namespace, key) instanceof Place known
        && known.storedAtMillis() > storedAtMillis;
  }

  /** Notes what a segment has. Memory forgets the answers that these replace. */
  void add(long namespace, Segment.Name segment, List<Fingerprint> fingerprints) {
    for (List<Fingerprint> some : Lists.partition(fingerprints, RESTORED_AT_ONCE)) {
      synchronized (this) {
        index.add(namespace, segment, some, bits -> recent.remove(namespace, bits));
      }
    }
  }

  /** Notes that a named segment has these answers of this node's, and no others in those shards. */
  void noteUploaded(long namespace, Segment.Name segment, List<Entry> entries, BitSet shards) {
    int generation = index.generation();
    add(namespace, segment, Lists.transform(entries, Fingerprint::of));
    index.noteTaken(namespace, segment, shards, generation);
  }

  /** Takes series whose answers are now in runs. */
  synchronized void forgetSeries(long namespace, Set<Long> series) {
    index.forgetSeries(namespace, series);
    recent.forget();
    evictUnindexed();
  }

  /** As {@link AnswerIndex#replaceIfFailed}. */
  synchronized boolean replaceIndexIfFailed() {
    if (index.hasFailed()) {
      forgetRecent();
    }
    return index.replaceIfFailed();
  }

  /** Memory must have nothing that the index lacks, or it would not hear of a replacement. */
  private void forgetRecent() {
    if (!closed) {
      recent.clear();
    }
  }

  private void evictUnindexed() {
    BitSet inUse = index.files();
    values.evictIf(file -> !inUse.get(file));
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
    List<Entry> wanted = new ArrayList<>();
    for (Entry entry : entries) {
      if (index.get(namespace, entry.key()) instanceof Place known
          ? improvesOn(entry, known)
          : evenUnknown) {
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
    List<Place> places = new ArrayList<>(entries.size());
    int offset = start.offset();

    for (Entry entry : entries) {
      int length = entry.bytes().length;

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
    long[] fingerprints = new long[entries.size()];
    Arrays.setAll(fingerprints, i -> Fingerprint.bitsOf(entries.get(i).key()));
    BitSet outdated = index.put(namespace, fingerprints, places);
    if (closed) {
      return;
    }
    recent.prefetch(namespace, fingerprints);
    for (int i = outdated.nextClearBit(0);
        i < fingerprints.length;
        i = outdated.nextClearBit(i + 1)) {
      recent.put(namespace, fingerprints[i], entries.get(i).bytes());
    }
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

  /** Indexes come first and then the pages of runs, but the values always have a quarter. */
  void keepUnderCap(RunCache runs) {
    long ofRuns = runs.limitTo(diskBytes * 3 / 4 - index.diskBytes());
    values.limitTo(Math.max(diskBytes / 4, diskBytes - index.diskBytes() - ofRuns));
  }

  synchronized void expire(Lifetimes lifetimes, long nowMillis) {
    values.completeAll();
    index.expire(lifetimes, nowMillis);
    forgetRecent();
    evictUnindexed();
  }

  Set<Long> namespaces() {
    Set<Long> namespaces = new HashSet<>(index.namespaces());
    namespaces.addAll(values.namespaces());
    return namespaces;
  }

  /** Takes a namespace all of whose answers are in the store. */
  synchronized void forget(long namespace) {
    if (!closed) {
      index.forEachFingerprint(namespace, bits -> recent.remove(namespace, bits));
    }
    values.complete(namespace);
    index.erase(namespace);
  }

  synchronized void erase(long namespace) {
    forgetRecent();
    values.erase(namespace);
    index.erase(namespace);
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
