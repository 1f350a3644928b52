package dev.lanternfish.operators.hash;

/**
 * Open addressing with linear probing. A slot holds a 32-bit tag and an entry's number; the keys
 * lie elsewhere.
 */
final class Slots {
  private static final int FIRST_BITS = 6;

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
