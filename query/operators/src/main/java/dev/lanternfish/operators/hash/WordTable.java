package dev.lanternfish.operators.hash;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** Numbers keys that are a fixed count of longs. */
final class WordTable {
  private static final int STRIDE = 256;

  private final int width;
  private final Slots slots = new Slots();
  private long[] keys = {};

  /** While every key is one int, the tag is the key, and a match needs no second trip to memory. */
  private boolean tagsAreKeys;

  WordTable(int width) {
    this.width = width;
    this.tagsAreKeys = width == 1;
  }

  int size() {
    return slots.size();
  }

  long bytes() {
    return slots.bytes() + (long) keys.length * Long.BYTES;
  }

  int[] lookUp(long[][] columns, int rows, boolean adding) {
    int[] tags = tags(columns, rows);
    int[] groups = new int[rows];
    for (int from = 0; from < rows; from += STRIDE) {
      int to = Math.min(rows, from + STRIDE);
      slots.prefetch(tags, from, to);
      lookUp(columns, tags, groups, from, to, adding);
    }
    return groups;
  }

  private void lookUp(
      long[][] columns, int[] tags, int[] groups, int from, int to, boolean adding) {
    for (int row = from; row < to; row++) {
      int tag = tags[row];
      int index = slots.first(tag);
      long slot = slots.get(index);
      while (slot != 0 && !(Slots.tag(slot) == tag && matches(Slots.entry(slot), columns, row))) {
        index = slots.next(index);
        slot = slots.get(index);
      }
      groups[row] = slot == 0 && adding ? add(index, tag, columns, row) : Slots.entry(slot);
    }
  }

  private static int[] tags(long[][] columns, int rows) {
    int[] tags = new int[rows];
    for (long[] words : columns) {
      for (int row = 0; row < rows; row++) {
        long word = words[row];
        tags[row] =
            Integer.rotateLeft(tags[row] * 0x9E3779B1, 15)
                + (int) word
                + (int) (word >>> 32) * 0x85EBCA6B;
      }
    }
    return tags;
  }

  private boolean matches(int entry, long[][] columns, int row) {
    if (tagsAreKeys) {
      return columns[0][row] >>> 32 == 0;
    }
    for (int column = 0; column < width; column++) {
      if (keys[entry * width + column] != columns[column][row]) {
        return false;
      }
    }
    return true;
  }

  private int add(int index, int tag, long[][] columns, int row) {
    int entry = slots.add(index, tag);
    keys = LongArrays.grow(keys, (entry + 1) * width);
    for (int column = 0; column < width; column++) {
      keys[entry * width + column] = columns[column][row];
    }
    tagsAreKeys = tagsAreKeys && columns[0][row] >>> 32 == 0;
    return entry;
  }
}
