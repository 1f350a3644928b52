package dev.lanternfish.calls.answers;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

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

  /** The file's number and the offset in it, inverted, so that only an empty slot has zero. */
  private static final int LOCATION = 1;

  private static final int STORED_AT = 2;
  private static final int EXPIRES_AT = 3;
  private static final int SERIES = 4;
  private static final int LENGTH = 5;
  private static final int WORDS = 6;
  private static final int LEAST_SLOTS = 64;
  private static final int MOST_HEAP_BYTES = 256 << 10;

  private final Path folder;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment words;
  private final long slots;
  private long size;

  @SuppressWarnings("unused") // It only keeps the compiler from dropping the reads.
  private long prefetched;

  /** It has room for half as many again as it expects. */
  PlaceTable(Path folder, long expected) {
    this.folder = folder;
    slots = Math.max(LEAST_SLOTS, 2 * expected);
    long bytes = slots * WORDS * Long.BYTES;
    words =
        bytes <= MOST_HEAP_BYTES
            ? MemorySegment.ofArray(new long[(int) slots * WORDS])
            : ScratchFile.mapZeros(folder, bytes, arena);
  }

  @Nullable Place get(long fingerprint) {
    long slot = slotOf(fingerprint);
    return isUsed(slot) ? placeIn(slot) : null;
  }

  /** Reads each one's first slot. Nothing waits for the results, so the cache misses overlap. */
  void prefetch(long[] fingerprints, IntPredicate wanted) {
    long read = 0;
    for (int i = 0; i < fingerprints.length; i++) {
      if (wanted.test(i)) {
        read ^= word(firstSlot(fingerprints[i]), LOCATION);
      }
    }
    prefetched = read;
  }

  /** There must be {@linkplain #withRoomFor room}. */
  void put(long fingerprint, Place place) {
    long slot = slotOf(fingerprint);
    size += isUsed(slot) ? 0 : 1;
    set(slot, FINGERPRINT, fingerprint);
    set(
        slot,
        LOCATION,
        ~((long) place.file() << Integer.SIZE | Integer.toUnsignedLong(place.offset())));
    set(slot, STORED_AT, place.storedAtMillis());
    set(slot, EXPIRES_AT, place.expiresAtMillis());
    set(slot, SERIES, place.series());
    set(slot, LENGTH, place.length());
  }

  /** This table, or a larger one that replaces it. */
  PlaceTable withRoomFor(int more) {
    return size + more <= slots * 3 / 4 ? this : moveTo((size + more) * 4 / 3, _ -> true);
  }

  /** This table, or a smaller one that replaces it. */
  PlaceTable retaining(Predicate<Place> kept) {
    long count = places().filter(kept).count();
    return count == size ? this : moveTo(count, kept);
  }

  Stream<Place> places() {
    return LongStream.range(0, slots).filter(this::isUsed).mapToObj(this::placeIn);
  }

  long size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  long diskBytes() {
    return words.isMapped() ? words.byteSize() : 0;
  }

  private PlaceTable moveTo(long expected, Predicate<Place> kept) {
    var next = new PlaceTable(folder, expected);
    for (long slot = 0; slot < slots; slot++) {
      if (isUsed(slot) && placeIn(slot) instanceof Place place && kept.test(place)) {
        next.put(word(slot, FINGERPRINT), place);
      }
    }
    close();
    return next;
  }

  /** Slots follow the order of the hashes, so a move to another table writes it from end to end. */
  private long firstSlot(long fingerprint) {
    return Math.unsignedMultiplyHigh(fingerprint * 0x9E3779B97F4A7C15L, slots);
  }

  private long slotOf(long fingerprint) {
    long slot = firstSlot(fingerprint);
    while (isUsed(slot) && word(slot, FINGERPRINT) != fingerprint) {
      slot = slot + 1 == slots ? 0 : slot + 1;
    }
    return slot;
  }

  private Place placeIn(long slot) {
    long location = ~word(slot, LOCATION);
    return new Place(
        word(slot, STORED_AT),
        (int) (location >>> Integer.SIZE),
        (int) location,
        (int) word(slot, LENGTH),
        word(slot, SERIES),
        word(slot, EXPIRES_AT));
  }

  private boolean isUsed(long slot) {
    return word(slot, LOCATION) != 0;
  }

  private long word(long slot, int field) {
    return words.getAtIndex(JAVA_LONG, slot * WORDS + field);
  }

  private void set(long slot, int field, long value) {
    words.setAtIndex(JAVA_LONG, slot * WORDS + field, value);
  }

  @Override
  public void close() {
    arena.close();
  }
}
