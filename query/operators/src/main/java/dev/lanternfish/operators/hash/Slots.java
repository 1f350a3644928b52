package dev.lanternfish.operators.hash;

import com.google.common.base.Preconditions;

/**
 * Open addressing with linear probing. A slot holds a 32-bit tag and an entry's number; the keys
 * lie elsewhere.
 */
final class Slots {
  private static final int FIRST_BITS = 6;

  private static final int CACHED_SLOTS = 1 << 16;

  private long[] slots = new long[1 << FIRST_BITS];
  private int shift = Long.SIZE - FIRST_BITS;
  private int size;

  int size() {
    return size;
  }

  long bytes() {
    return (long) slots.length * Long.BYTES;
  }

  int first(int tag) {
    return (int) ((tag * 0x9E3779B97F4A7C15L) >>> shift);
  }

  int next(int index) {
    return (index + 1) & (slots.length - 1);
  }

  /** Reads the tags' first slots in a loop with no branch, so that their cache misses overlap. */
  void prefetch(int[] tags, int from, int to) {
    if (slots.length < CACHED_SLOTS) {
      return;
    }
    long seen = 0;
    for (int row = from; row < to; row++) {
      seen |= slots[first(tags[row])];
    }
    // A use that the compiler cannot drop. No slot holds the number -1.
    Preconditions.checkState((int) seen != -1);
  }

  /** Zero if the slot is free. */
  long get(int index) {
    return slots[index];
  }

  static int tag(long slot) {
    return (int) (slot >> 32);
  }

  static int entry(long slot) {
    return (int) slot - 1;
  }

  /** Puts the next entry in a free slot, and returns its number. Slots may move. */
  int add(int index, int tag) {
    slots[index] = (long) tag << 32 | ++size;
    if (size > slots.length / 2) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[old.length * 2];
    shift--;
    for (long slot : old) {
      if (slot != 0) {
        int index = first(tag(slot));
        while (slots[index] != 0) {
          index = next(index);
        }
        slots[index] = slot;
      }
    }
  }
}
