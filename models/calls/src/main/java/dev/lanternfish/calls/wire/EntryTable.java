package dev.lanternfish.calls.wire;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/**
 * A hash table of entries that are a few longs each, in memory that its user provides. Entries lie
 * side by side in the order in which they came, and never leave. Slots of one long lead to them, so
 * looking for an absent key and adding it touch only one scattered cache line. For one thread.
 *
 * <p>An entry's key is its first long and the upper half of its second.
 */
public final class EntryTable {
  public static final long ABSENT = -1;

  private static final long MOST_SLOTS = 1L << Integer.SIZE;
  private static final long LOWER_HALF = 0xFFFF_FFFFL;

  /** First the slots, each 0 or a hash above an entry's number plus 1, and then the entries. */
  private final MemorySegment longs;

  private final long slots;
  private final int width;
  private long size;

  /**
   * @param zeros as many as {@link #bytes} says
   * @param width the longs in an entry
   */
  public EntryTable(MemorySegment zeros, long slots, int width) {
    checkArgument(slots <= MOST_SLOTS, "a table of %s slots", slots);
    this.longs = zeros;
    this.slots = slots;
    this.width = width;
  }

  public static long bytes(long slots, int width) {
    return (slots + capacity(slots) * width) * Long.BYTES;
  }

  private static long capacity(long slots) {
    return slots * 3 / 4;
  }

  public long size() {
    return size;
  }

  public boolean hasRoomFor(long more) {
    return size + more <= capacity(slots);
  }

  /** Reads a key's first slot. If nothing waits for the result, many such reads overlap. */
  public long prefetch(long key) {
    return longs.getAtIndex(JAVA_LONG, firstSlot(hash(key)));
  }

  /** The entry's number, or {@link #ABSENT}. */
  public long find(long key, int restOfKey) {
    long hash = hash(key);
    for (long slot = firstSlot(hash); ; slot = next(slot)) {
      long held = longs.getAtIndex(JAVA_LONG, slot);
      long entry = (held & LOWER_HALF) - 1;
      if (held == 0
          || (held >>> Integer.SIZE == hash
              && get(entry, 0) == key
              && (int) (get(entry, 1) >>> Integer.SIZE) == restOfKey)) {
        return entry;
      }
    }
  }

  /**
   * Takes a key that is absent, and returns its entry's number. The caller sets the other longs.
   */
  public long add(long key) {
    checkState(hasRoomFor(1), "a table is full");
    set(size, 0, key);
    link(hash(key) << Integer.SIZE | (size + 1));
    return size++;
  }

  /** Fills an empty table. Slots follow the order of the hashes, so it writes from end to end. */
  public void addAll(EntryTable other) {
    checkState(size == 0 && hasRoomFor(other.size), "a table lacks room");
    size = other.size;
    MemorySegment.copy(
        other.longs,
        other.slots * Long.BYTES,
        longs,
        slots * Long.BYTES,
        size * width * Long.BYTES);
    for (long slot = 0; slot < other.slots; slot++) {
      long held = other.longs.getAtIndex(JAVA_LONG, slot);
      if (held != 0) {
        link(held);
      }
    }
  }

  public long get(long entry, int field) {
    return longs.getAtIndex(JAVA_LONG, slots + entry * width + field);
  }

  public void set(long entry, int field, long value) {
    longs.setAtIndex(JAVA_LONG, slots + entry * width + field, value);
  }

  private void link(long held) {
    long slot = firstSlot(held >>> Integer.SIZE);
    while (longs.getAtIndex(JAVA_LONG, slot) != 0) {
      slot = next(slot);
    }
    longs.setAtIndex(JAVA_LONG, slot, held);
  }

  private static long hash(long key) {
    return key * 0x9E3779B97F4A7C15L >>> Integer.SIZE;
  }

  private long firstSlot(long hash) {
    return hash * slots >>> Integer.SIZE;
  }

  private long next(long slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }
}
