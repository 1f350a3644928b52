package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Heap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import io.airlift.slice.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of some equality delete files, as hashes of 128 bits. It is filled once, and then
 * shared.
 */
final class DeletedKeys {
  private static final int MOST_KEYS = 500_000;

  /** Two longs for each slot, of which the first is 0 only in an empty one. */
  private final long[] slots;

  private int size;

  /**
   * @param rows how many the files have
   */
  DeletedKeys(long rows) {
    int length = 2 * (int) (Math.min(rows, MOST_KEYS) * 4 / 3 + 2);
    try (var memory = new Heap.Claim()) {
      memory.add((long) length * Long.BYTES);
      slots = new long[length];
    }
  }

  void add(List<@Nullable Object> key) {
    long[] hash = hash(key);
    int at = find(hash);
    if (slots[at] == 0 && ++size > MOST_KEYS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "more than "
              + MOST_KEYS
              + " equality deletes apply to one data file; compact the table with the engine that owns it");
    }
    System.arraycopy(hash, 0, slots, at, 2);
  }

  boolean contains(List<@Nullable Object> key) {
    return slots[find(hash(key))] != 0;
  }

  /** The slot that has the hash, or else the empty one where it belongs. */
  private int find(long[] hash) {
    int at = 2 * Math.floorMod(hash[1], slots.length / 2);
    while (slots[at] != 0 && (slots[at] != hash[0] || slots[at + 1] != hash[1])) {
      at = (at + 2) % slots.length;
    }
    return at;
  }

  private static long[] hash(List<@Nullable Object> key) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Object value : key) {
      byte[] bytes =
          value instanceof Slice slice ? slice.getBytes() : String.valueOf(value).getBytes(UTF_8);
      hasher.putInt(value == null ? -1 : bytes.length).putBytes(bytes);
    }
    ByteBuffer hash = ByteBuffer.wrap(hasher.hash().asBytes());
    return new long[] {hash.getLong() | 1, hash.getLong()};
  }
}
