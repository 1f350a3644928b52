package dev.lanternfish.operators.sort;

import java.util.Arrays;

/** A stable sort of row numbers by longs, least digit first, over only the bits that differ. */
final class RadixSort {
  private static final int MOST_DIGIT_BITS = 11;

  private int[] rows;
  private int[] spareRows;
  private long[] words;
  private long[] spareWords;

  RadixSort(int[] rows) {
    this.rows = rows;
    spareRows = new int[rows.length];
    words = new long[rows.length];
    spareWords = new long[rows.length];
  }

  int[] rows() {
    return rows;
  }

  /** Sorts by a key with one value for each row. Ties stay as earlier keys left them. */
  void by(long[] key) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    boolean sorted = true;
    for (int i = 0; i < rows.length; i++) {
      long word = key[rows[i]];
      words[i] = word;
      sorted &= word >= greatest;
      least = Math.min(least, word);
      greatest = Math.max(greatest, word);
    }
    if (sorted) {
      return;
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    int digitBits = Math.ceilDiv(bits, Math.ceilDiv(bits, MOST_DIGIT_BITS));
    int[] starts = new int[1 << digitBits];
    for (int shift = 0; shift < bits; shift += digitBits) {
      pass(least, shift, starts);
    }
  }

  private void pass(long least, int shift, int[] starts) {
    int[] fromRows = rows;
    long[] fromWords = words;
    int[] toRows = spareRows;
    long[] toWords = spareWords;
    int mask = starts.length - 1;
    Arrays.fill(starts, 0);
    for (long word : fromWords) {
      starts[(int) ((word - least) >>> shift) & mask]++;
    }
    for (int digit = 0, start = 0; digit < starts.length; digit++) {
      int count = starts[digit];
      starts[digit] = start;
      start += count;
    }
    for (int i = 0; i < fromWords.length; i++) {
      int place = starts[(int) ((fromWords[i] - least) >>> shift) & mask]++;
      toRows[place] = fromRows[i];
      toWords[place] = fromWords[i];
    }
    rows = toRows;
    words = toWords;
    spareRows = fromRows;
    spareWords = fromWords;
  }
}
