package dev.lanternfish.calls.outcomes;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.lanternfish.core.ScratchFile;
import dev.lanternfish.core.SqlException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hash table from a call to where its outcome is kept. Entries never change or leave. It starts
 * on the heap, and moves to mapped scratch files once the worker's share of that is used up. It is
 * in parts that grow one at a time, so that no copy holds the loop for long. For one thread.
 */
final class OutcomeIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeIndex.class);
  private static final int PART_BITS = 4;
  private static final int FIRST_SLOTS = 8;

  /** A file is not worth while for less. */
  private static final long PART_BYTES_ON_HEAP = 32 << 10;

  /**
   * The key's high bits; its low bits and the length; the digest; the file plus 1 and the offset.
   */
  private static final int LONGS_PER_SLOT = 4;

  /**
   * @param file the position of the outcome's file among those of its home
   */
  record Location(long digest, int file, int offset, int length) {}

  private final Path directory;
  private final AtomicLong spareHeapBytes;
  private final @Nullable Part[] parts = new Part[1 << PART_BITS];

  @SuppressWarnings("unused") // It only keeps the compiler from dropping the reads.
  private long prefetched;

  /**
   * @param spareHeapBytes what all of a worker's indexes may still take
   */
  OutcomeIndex(Path directory, AtomicLong spareHeapBytes) {
    this.spareHeapBytes = spareHeapBytes;
    this.directory = directory;
  }

  @Nullable Location get(OutcomeKey key) {
    return parts[partOf(key.high())] instanceof Part part ? part.get(key) : null;
  }

  /** Reads a key's first slot. Nothing waits for the result, so many such reads overlap. */
  void prefetch(long high) {
    if (parts[partOf(high)] instanceof Part part) {
      prefetched ^= part.read(high & (part.slots - 1), 0);
    }
  }

  /** The key must be new. */
  void add(OutcomeKey key, Location location) {
    Part part = parts[partOf(key.high())];
    if (part == null || part.isFull()) {
      part = part == null ? new Part(FIRST_SLOTS) : part.doubled();
      parts[partOf(key.high())] = part;
    }
    part.add(
        key.high(),
        pack(key.low(), location.length()),
        location.digest(),
        pack(location.file() + 1, location.offset()));
  }

  long heapBytes() {
    return Arrays.stream(parts).filter(Objects::nonNull).mapToLong(Part::heapBytes).sum();
  }

  @Override
  public void close() {
    Arrays.stream(parts).filter(Objects::nonNull).forEach(Part::close);
    Arrays.fill(parts, null);
  }

  private static int partOf(long high) {
    return (int) (high >>> (Long.SIZE - PART_BITS));
  }

  private static long pack(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
  }

  private static int upper(long packed) {
    return (int) (packed >>> Integer.SIZE);
  }

  private final class Part {
    final Arena arena = Arena.ofConfined();
    final MemorySegment longs;
    private final long slots;
    private long size;

    Part(long slots) {
      this.slots = slots;
      longs = allocate(slots * LONGS_PER_SLOT * Long.BYTES);
    }

    /**
     * A worker whose disk fails soon gives up its shards, so the heap has to serve only briefly.
     */
    private MemorySegment allocate(long bytes) {
      if (bytes > Math.max(PART_BYTES_ON_HEAP, spareHeapBytes.get())) {
        try {
          return ScratchFile.mapZeros(directory, bytes, arena);
        } catch (SqlException diskFailed) {
          LOG.warn("a table of outcomes stays in memory: {}", diskFailed.getMessage());
        }
      }
      spareHeapBytes.addAndGet(-bytes);
      return MemorySegment.ofArray(new long[Math.toIntExact(bytes / Long.BYTES)]);
    }

    long heapBytes() {
      return longs.isMapped() ? 0 : longs.byteSize();
    }

    void close() {
      spareHeapBytes.addAndGet(heapBytes());
      arena.close();
    }

    boolean isFull() {
      return size >= slots / 4 * 3;
    }

    @Nullable Location get(OutcomeKey key) {
      long slot = slotOf(key.high(), key.low());
      long place = read(slot, 3);
      return isEmpty(slot)
          ? null
          : new Location(read(slot, 2), upper(place) - 1, (int) place, (int) read(slot, 1));
    }

    void add(long high, long lowAndLength, long digest, long place) {
      long at = slotOf(high, upper(lowAndLength)) * LONGS_PER_SLOT;
      longs.setAtIndex(JAVA_LONG, at, high);
      longs.setAtIndex(JAVA_LONG, at + 1, lowAndLength);
      longs.setAtIndex(JAVA_LONG, at + 2, digest);
      longs.setAtIndex(JAVA_LONG, at + 3, place);
      size++;
    }

    Part doubled() {
      Part larger = new Part(2 * slots);
      for (long slot = 0; slot < slots; slot++) {
        if (!isEmpty(slot)) {
          larger.add(read(slot, 0), read(slot, 1), read(slot, 2), read(slot, 3));
        }
      }
      close();
      return larger;
    }

    /** The key's slot, or the empty one that it would take. */
    private long slotOf(long high, int low) {
      long slot = high & (slots - 1);
      while (!isEmpty(slot) && (read(slot, 0) != high || upper(read(slot, 1)) != low)) {
        slot = (slot + 1) & (slots - 1);
      }
      return slot;
    }

    private boolean isEmpty(long slot) {
      return read(slot, 3) == 0;
    }

    private long read(long slot, int field) {
      return longs.getAtIndex(JAVA_LONG, slot * LONGS_PER_SLOT + field);
    }
  }
}
