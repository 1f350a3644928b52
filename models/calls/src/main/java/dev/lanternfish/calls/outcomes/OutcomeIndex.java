package dev.lanternfish.calls.outcomes;

import dev.lanternfish.calls.wire.EntryTable;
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

  /** The key's high bits; its low bits and the length; the digest; the file and the offset. */
  private static final int LONGS_PER_ENTRY = 4;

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
      prefetched ^= part.table.prefetch(high);
    }
  }

  /** The key must be new. */
  void add(OutcomeKey key, Location location) {
    Part part = parts[partOf(key.high())];
    if (part == null || !part.table.hasRoomFor(1)) {
      part = part == null ? new Part(FIRST_SLOTS) : part.doubled();
      parts[partOf(key.high())] = part;
    }
    EntryTable table = part.table;
    long entry = table.add(key.high());
    table.set(entry, 1, pack(key.low(), location.length()));
    table.set(entry, 2, location.digest());
    table.set(entry, 3, pack(location.file(), location.offset()));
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
    final EntryTable table;
    private final long slots;

    Part(long slots) {
      this.slots = slots;
      longs = allocate(EntryTable.bytes(slots, LONGS_PER_ENTRY));
      table = new EntryTable(longs, slots, LONGS_PER_ENTRY);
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

    @Nullable Location get(OutcomeKey key) {
      long entry = table.find(key.high(), key.low());
      if (entry == EntryTable.ABSENT) {
        return null;
      }
      long place = table.get(entry, 3);
      return new Location(
          table.get(entry, 2), upper(place), (int) place, (int) table.get(entry, 1));
    }

    Part doubled() {
      Part larger = new Part(2 * slots);
      larger.table.addAll(table);
      close();
      return larger;
    }
  }
}
