package dev.lanternfish.calls.answers;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The latest writes, in native memory that the collector never scans. Records go round a ring, and
 * a hash table points into it. A read misses the CPU's caches twice, which overlaps with the rest
 * of its page, and makes no system call. Any record may be forgotten, but a replaced one is never
 * returned.
 */
final class RecentAnswers implements AutoCloseable {
  /** One embedding would push out a hundred labels. */
  static final int MAX_RECORD_BYTES = 1024;

  /** A record starts with its namespace, its fingerprint and its length. */
  private static final int LENGTH = 2 * Long.BYTES;

  private static final int HEADER_BYTES = LENGTH + Short.BYTES;
  private static final int BYTES_PER_SLOT = 56;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int BUCKET_BYTES = SLOTS_PER_BUCKET * Long.BYTES;

  /** A slot holds its record's position and, below that, so many bits of its key's hash. */
  private static final int TAG_BITS = 12;

  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment slots;
  private final MemorySegment ring;

  /** Positions only grow. They start two laps in, so that an empty slot points to nothing. */
  private long end;

  @SuppressWarnings("unused") // It only keeps the compiler from dropping the reads.
  private long prefetched;

  RecentAnswers(long bytes) {
    slots = arena.allocate(bytes / BYTES_PER_SLOT / SLOTS_PER_BUCKET * BUCKET_BYTES, BUCKET_BYTES);
    ring = arena.allocate(bytes - slots.byteSize());
    end = 2 * ring.byteSize();
  }

  /** Reads each one's bucket. Nothing waits for the results, so the cache misses overlap. */
  synchronized void prefetch(long namespace, long[] fingerprints) {
    long read = 0;
    for (long fingerprint : fingerprints) {
      read ^= slots.getAtIndex(JAVA_LONG, firstSlot(hash(namespace, fingerprint)));
    }
    prefetched = read;
  }

  synchronized void put(long namespace, long fingerprint, byte[] value) {
    int hash = hash(namespace, fingerprint);
    long slot = slotFor(hash);
    int length = HEADER_BYTES + value.length;
    if (length > MAX_RECORD_BYTES) {
      slots.setAtIndex(JAVA_LONG, slot, 0);
      return;
    }
    long at = end % ring.byteSize();
    if (at + length > ring.byteSize()) {
      end += ring.byteSize() - at;
      at = 0;
    }
    slots.setAtIndex(JAVA_LONG, slot, end << TAG_BITS | (hash & TAG_MASK));
    end += length;
    ring.set(JAVA_LONG_UNALIGNED, at, namespace);
    ring.set(JAVA_LONG_UNALIGNED, at + Long.BYTES, fingerprint);
    ring.set(JAVA_SHORT_UNALIGNED, at + LENGTH, (short) value.length);
    MemorySegment.copy(value, 0, ring, JAVA_BYTE, at + HEADER_BYTES, value.length);
  }

  /** Each one's value, or null. It takes each step for the whole page before the next. */
  synchronized byte[] @Nullable [] get(long namespace, long[] fingerprints) {
    prefetch(namespace, fingerprints);
    long[] places = new long[fingerprints.length];
    for (int i = 0; i < places.length; i++) {
      int hash = hash(namespace, fingerprints[i]);
      long slot = slots.getAtIndex(JAVA_LONG, slotFor(hash));
      places[i] = leadsTo(slot, hash) ? (slot >>> TAG_BITS) % ring.byteSize() : -1;
    }
    int[] lengths = new int[places.length];
    for (int i = 0; i < places.length; i++) {
      lengths[i] = places[i] < 0 ? 0 : ring.get(JAVA_SHORT_UNALIGNED, places[i] + LENGTH);
    }
    byte[] @Nullable [] values = new byte[places.length][];
    for (int i = 0; i < places.length; i++) {
      if (places[i] >= 0
          && ring.get(JAVA_LONG_UNALIGNED, places[i]) == namespace
          && ring.get(JAVA_LONG_UNALIGNED, places[i] + Long.BYTES) == fingerprints[i]) {
        values[i] = new byte[lengths[i]];
        MemorySegment.copy(ring, JAVA_BYTE, places[i] + HEADER_BYTES, values[i], 0, lengths[i]);
      }
    }
    return values;
  }

  synchronized void remove(long namespace, long fingerprint) {
    int hash = hash(namespace, fingerprint);
    long slot = slotFor(hash);
    if (leadsTo(slots.getAtIndex(JAVA_LONG, slot), hash)) {
      slots.setAtIndex(JAVA_LONG, slot, 0);
    }
  }

  /** Leaves every record a lap behind, which takes no time. Their bytes stay in memory. */
  synchronized void forget() {
    end += ring.byteSize();
  }

  synchronized void clear() {
    slots.fill((byte) 0);
    ring.fill((byte) 0);
  }

  static int hash(long namespace, long fingerprint) {
    return (int) ((namespace ^ fingerprint) * 0x9E3779B97F4A7C15L >>> Integer.SIZE);
  }

  /** The one slot of the hash's bucket that has its tag, or else the oldest. */
  private long slotFor(int hash) {
    long first = firstSlot(hash);
    long oldest = first;
    for (long index = first; index < first + SLOTS_PER_BUCKET; index++) {
      long slot = slots.getAtIndex(JAVA_LONG, index);
      if (leadsTo(slot, hash)) {
        return index;
      }
      oldest = slot < slots.getAtIndex(JAVA_LONG, oldest) ? index : oldest;
    }
    return oldest;
  }

  private long firstSlot(int hash) {
    long buckets = slots.byteSize() / BUCKET_BYTES;
    return (Integer.toUnsignedLong(hash) * buckets >>> Integer.SIZE) * SLOTS_PER_BUCKET;
  }

  private boolean leadsTo(long slot, int hash) {
    return (slot & TAG_MASK) == (hash & TAG_MASK) && (slot >>> TAG_BITS) >= end - ring.byteSize();
  }

  @Override
  public synchronized void close() {
    arena.close();
  }
}
