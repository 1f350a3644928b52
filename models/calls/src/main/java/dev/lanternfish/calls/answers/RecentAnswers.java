package dev.lanternfish.calls.answers;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest writes, in native memory that the collector never scans. Records go round a ring, and
 * a hash table points into it. A read misses the CPU's caches twice, and makes no system call. Any
 * record may be forgotten, but a replaced one is never returned.
 */
final class RecentAnswers implements AutoCloseable {
  /** One embedding would push out a hundred labels. */
  static final int MAX_RECORD_BYTES = 1024;

  private static final int HEADER_BYTES = 2 * Short.BYTES;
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

  /** Reads each key's bucket. Nothing waits for the results, so the cache misses overlap. */
  synchronized void prefetch(byte[][] keys) {
    long[] firstSlots = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      firstSlots[i] = firstSlot(Arrays.hashCode(keys[i]));
    }
    long read = 0;
    for (long slot : firstSlots) {
      read ^= slots.getAtIndex(JAVA_LONG, slot);
    }
    prefetched = read;
  }

  synchronized void put(byte[] key, byte[] value) {
    int hash = Arrays.hashCode(key);
    long slot = slotFor(hash);
    int length = HEADER_BYTES + key.length + value.length;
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
    ring.set(JAVA_SHORT_UNALIGNED, at, (short) key.length);
    ring.set(JAVA_SHORT_UNALIGNED, at + Short.BYTES, (short) value.length);
    MemorySegment.copy(key, 0, ring, JAVA_BYTE, at + HEADER_BYTES, key.length);
    MemorySegment.copy(value, 0, ring, JAVA_BYTE, at + HEADER_BYTES + key.length, value.length);
  }

  synchronized byte @Nullable [] get(byte[] key) {
    int hash = Arrays.hashCode(key);
    long slot = slots.getAtIndex(JAVA_LONG, slotFor(hash));
    if (!leadsTo(slot, hash)) {
      return null;
    }
    long at = (slot >>> TAG_BITS) % ring.byteSize();
    byte[] kept = read(at + HEADER_BYTES, ring.get(JAVA_SHORT_UNALIGNED, at));
    return Arrays.equals(key, kept)
        ? read(at + HEADER_BYTES + key.length, ring.get(JAVA_SHORT_UNALIGNED, at + Short.BYTES))
        : null;
  }

  synchronized void remove(byte[] key) {
    int hash = Arrays.hashCode(key);
    long slot = slotFor(hash);
    if (leadsTo(slots.getAtIndex(JAVA_LONG, slot), hash)) {
      slots.setAtIndex(JAVA_LONG, slot, 0);
    }
  }

  synchronized void clear() {
    slots.fill((byte) 0);
    ring.fill((byte) 0);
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

  private byte[] read(long at, int length) {
    byte[] bytes = new byte[length];
    MemorySegment.copy(ring, JAVA_BYTE, at, bytes, 0, length);
    return bytes;
  }

  @Override
  public synchronized void close() {
    arena.close();
  }
}
