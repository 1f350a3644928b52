package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.Heap;
import io.airlift.slice.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of rows, as hashes of 128 bits. Threads may share it once it is filled. */
public final class KeyHashes {
  private final long capacity;

  /** Two longs for each slot, of which the first is 0 only in an empty one. */
  private final long[] slots;

  private int size;

  /**
   * @param capacity how many it can hold
   */
  public KeyHashes(long capacity) {
    this.capacity = capacity;
    int length = Math.toIntExact(2 * (capacity * 4 / 3 + 2));
    try (var memory = new Heap.Claim()) {
      memory.add((long) length * Long.BYTES);
      slots = new long[length];
    }
  }

  /** False, and unchanged, if it has too many. */
  public boolean tryAdd(List<@Nullable Object> key) {
    long[] hash = hash(key);
    int at = find(hash);
    if (slots[at] == 0 && ++size > capacity) {
      return false;
    }
    System.arraycopy(hash, 0, slots, at, 2);
    return true;
  }

  public void clear() {
    Arrays.fill(slots, 0);
    size = 0;
  }

  public boolean contains(List<@Nullable Object> key) {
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
