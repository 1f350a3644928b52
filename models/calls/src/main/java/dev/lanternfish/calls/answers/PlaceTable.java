package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.EntryTable;
import dev.lanternfish.core.ScratchFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from fingerprints to places, on the heap while it is small and then in a mapped
 * scratch file. One thread at a time may use it.
 */
final class PlaceTable implements AutoCloseable {
  private static final int FINGERPRINT = 0;

  /** Its upper half is part of the key, and always zero. */
  private static final int LENGTH = 1;

  /** The file's number and the offset in it. */
  private static final int LOCATION = 2;

  private static final int STORED_AT = 3;
  private static final int EXPIRES_AT = 4;
  private static final int SERIES = 5;
  private static final int WORDS = 6;
  private static final int LEAST_SLOTS = 64;
  private static final int MOST_HEAP_BYTES = 256 << 10;

  private final Path folder;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment words;
  private final EntryTable table;

  @SuppressWarnings("unused") // It only keeps the compiler from dropping the reads.
  private long prefetched;

  /** It has room for half as many again as it expects. */
  PlaceTable(Path folder, long expected) {
    this.folder = folder;
    long slots = Math.max(LEAST_SLOTS, 2 * expected);
    long bytes = EntryTable.bytes(slots, WORDS);
    words =
        bytes <= MOST_HEAP_BYTES
            ? MemorySegment.ofArray(new long[(int) bytes / Long.BYTES])
            : ScratchFile.mapZeros(folder, bytes, arena);
    table = new EntryTable(words, slots, WORDS);
  }

  @Nullable Place get(long fingerprint) {
    long entry = table.find(fingerprint, 0);
    return entry == EntryTable.ABSENT ? null : placeIn(entry);
  }

  /** Reads each one's first slot. Nothing waits for the results, so the cache misses overlap. */
  void prefetch(long[] fingerprints, IntPredicate wanted) {
    long read = 0;
    for (int i = 0; i < fingerprints.length; i++) {
      if (wanted.test(i)) {
        read ^= table.prefetch(fingerprints[i]);
      }
    }
    prefetched = read;
  }

  /** There must be {@linkplain #withRoomFor room}. */
  void put(long fingerprint, Place place) {
    long known = table.find(fingerprint, 0);
    long entry = known == EntryTable.ABSENT ? table.add(fingerprint) : known;
    table.set(entry, LENGTH, Integer.toUnsignedLong(place.length()));
    table.set(
        entry,
        LOCATION,
        (long) place.file() << Integer.SIZE | Integer.toUnsignedLong(place.offset()));
    table.set(entry, STORED_AT, place.storedAtMillis());
    table.set(entry, EXPIRES_AT, place.expiresAtMillis());
    table.set(entry, SERIES, place.series());
  }

  /** This table, or a larger one that replaces it. */
  PlaceTable withRoomFor(int more) {
    if (table.hasRoomFor(more)) {
      return this;
    }
    var larger = new PlaceTable(folder, (size() + more) * 4 / 3);
    larger.table.addAll(table);
    close();
    return larger;
  }

  /** This table, or a smaller one that replaces it. */
  PlaceTable retaining(Predicate<Place> kept) {
    long count = places().filter(kept).count();
    if (count == size()) {
      return this;
    }
    var smaller = new PlaceTable(folder, count);
    for (long entry = 0; entry < size(); entry++) {
      if (placeIn(entry) instanceof Place place && kept.test(place)) {
        smaller.put(table.get(entry, FINGERPRINT), place);
      }
    }
    close();
    return smaller;
  }

  Stream<Place> places() {
    return LongStream.range(0, size()).mapToObj(this::placeIn);
  }

  LongStream fingerprints() {
    return LongStream.range(0, size()).map(entry -> table.get(entry, FINGERPRINT));
  }

  long size() {
    return table.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  long diskBytes() {
    return words.isMapped() ? words.byteSize() : 0;
  }

  private Place placeIn(long entry) {
    long location = table.get(entry, LOCATION);
    return new Place(
        table.get(entry, STORED_AT),
        (int) (location >>> Integer.SIZE),
        (int) location,
        (int) table.get(entry, LENGTH),
        table.get(entry, SERIES),
        table.get(entry, EXPIRES_AT));
  }

  @Override
  public void close() {
    arena.close();
  }
}
