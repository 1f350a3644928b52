package dev.lanternfish.tables.postings;

import it.unimi.dsi.fastutil.ints.IntList;

/** How many words each row of a segment has, in as few bytes as the longest needs. */
final class Lengths {
  static final int NULL = -1;

  private final byte[] bytes;
  private final int rows;
  private final int width;

  Lengths(byte[] bytes, int rows) {
    this.bytes = bytes;
    this.rows = rows;
    width = bytes.length / rows;
  }

  /** All the lowest bytes come first, which compresses better. */
  static byte[] encode(IntList lengths) {
    int longest = lengths.intStream().max().orElseThrow() - NULL;
    int width = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(longest), Byte.SIZE);
    byte[] bytes = new byte[width * lengths.size()];
    for (int i = 0; i < bytes.length; i++) {
      int stored = lengths.getInt(i % lengths.size()) - NULL;
      bytes[i] = (byte) (stored >>> (i / lengths.size() * Byte.SIZE));
    }
    return bytes;
  }

  int of(int row) {
    int stored = 0;
    for (int i = 0; i < width; i++) {
      stored |= (bytes[i * rows + row] & 0xFF) << (i * Byte.SIZE);
    }
    return stored + NULL;
  }
}
