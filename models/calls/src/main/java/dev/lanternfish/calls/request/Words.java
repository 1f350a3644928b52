package dev.lanternfish.calls.request;

import java.util.stream.IntStream;

/**
 * A cursor over the words of UTF-8 texts. A word is a run of letters and digits, in either case.
 * Scripts of three bytes a character mostly have no spaces, so a word has at most two of those.
 *
 * <p>It reads a block at a time without branching on where words end, which no processor predicts.
 */
final class Words {
  private static final int SHORTEST_NUMBER = 3;
  private static final int BLOCK_BYTES = 256;

  // A word's tally counts its bytes, and above that its digits and its wide characters.
  private static final int COUNT_BITS = 31;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;
  private static final long DIGIT = 1L << COUNT_BITS;
  private static final long WIDE = 1L << 2 * COUNT_BITS;

  /** What each byte adds to the tally. It is 0 for one that ends a word. */
  private static final long[] TALLIES =
      IntStream.range(0, 256).mapToLong(Words::tallyOf).toArray();

  private final int[] hashes = new int[BLOCK_BYTES + 1];
  private final long[] tallies = new long[BLOCK_BYTES + 1];
  private byte[] text = {};
  private int position;

  /** The block's whole words. The one that it leaves unfinished comes after them. */
  private int count;

  private int current;

  private static long tallyOf(int unit) {
    if (unit >= 0x80) {
      return (unit & 0xF0) == 0xE0 ? WIDE + 1 : 1;
    }
    return Character.isDigit(unit) ? DIGIT + 1 : Character.isLetter(unit) ? 1 : 0;
  }

  void start(byte[] text) {
    this.text = text;
    position = 0;
    count = 0;
    current = 0;
    hashes[0] = 0;
    tallies[0] = 0;
  }

  /** Moves to the next word, and says whether there is one. */
  boolean next() {
    current++;
    while (current >= count && position < text.length) {
      readBlock();
    }
    return current < count;
  }

  int hash() {
    return hashes[current];
  }

  boolean isNumber() {
    long length = tallies[current] & COUNT_MASK;
    return length >= SHORTEST_NUMBER && tallies[current] == length * (DIGIT + 1);
  }

  private void readBlock() {
    int hash = hashes[count];
    long tally = tallies[count];
    int words = 0;
    int end = position + Math.min(BLOCK_BYTES, text.length - position);
    for (int i = position; i < end; i++) {
      int unit = text[i];
      long more = TALLIES[unit & 0xFF];
      // A second wide character has set the sign bit.
      if (tally < 0 && more >= WIDE) {
        hashes[words] = hash;
        tallies[words++] = tally;
        hash = 0;
        tally = 0;
      }
      int inWord = -((int) more & 1);
      hashes[words] = hash;
      tallies[words] = tally;
      words += (int) ((tally | -tally) >>> 63) & ~inWord;
      hash = (hash * 16_777_619 + (unit | (~unit >>> 31 << 5))) & inWord;
      tally = (tally + more) & inWord;
    }
    hashes[words] = hash;
    tallies[words] = tally;
    count = end == text.length && tally != 0 ? words + 1 : words;
    current = 0;
    position = end;
  }
}
