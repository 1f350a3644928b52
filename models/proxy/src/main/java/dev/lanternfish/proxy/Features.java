package dev.lanternfish.proxy;

import io.airlift.slice.Slice;
import java.util.Arrays;

/**
 * A text's words, word pairs and runs of four bytes, hashed to slots. There is no vocabulary, so a
 * row depends on no other. Stored proxies rely on these hashes. Not thread-safe.
 */
final class Features {
  static final int SLOTS = 1 << 18;

  /** Words and pairs take the slots below this one, and runs the rest. */
  static final int FIRST_RUN_SLOT = SLOTS / 2;

  /** The rest of a longer text is not read. */
  static final int MOST_BYTES = 4096;

  private static final int MIX = 0x9E3779B1;
  private static final int SHIFT = Integer.numberOfLeadingZeros(FIRST_RUN_SLOT) + 1;

  private final long[] seen = new long[SLOTS / Long.SIZE];
  private final int[] slots = new int[3 * MOST_BYTES];
  private int count;

  /** The distinct slots. Slot 0, which every text has, is the bias. */
  int[] of(Slice text) {
    byte[] bytes = text.byteArray();
    int end = text.byteArrayOffset() + Math.min(text.length(), MOST_BYTES);
    count = 0;
    add(0);
    int previousWord = 0;
    int word = 0;
    int run = ' ';
    for (int i = text.byteArrayOffset(); i <= end; i++) {
      int letter = i < end ? fold(bytes[i]) : ' ';
      if (letter != ' ' || (run & 0xFF) != ' ') {
        run = run << Byte.SIZE | letter;
        add(FIRST_RUN_SLOT + (run * MIX >>> SHIFT));
      }
      if (letter != ' ') {
        word = Integer.rotateLeft(word ^ letter, 11) * MIX | 1;
      } else if (word != 0) {
        add(word * MIX >>> SHIFT);
        add((Integer.rotateLeft(previousWord, 15) + word + 1) * MIX >>> SHIFT);
        previousWord = word;
        word = 0;
      }
    }
    for (int i = 0; i < count; i++) {
      seen[slots[i] / Long.SIZE] = 0;
    }
    return Arrays.copyOf(slots, count);
  }

  /** Lower case, with one digit for all and a space for punctuation. Other scripts are kept. */
  private static int fold(byte b) {
    int lower = b | 0x20;
    if (b < 0) {
      return b & 0xFF;
    }
    if (lower >= 'a' && lower <= 'z') {
      return lower;
    }
    return b >= '0' && b <= '9' ? '0' : ' ';
  }

  private void add(int slot) {
    long word = seen[slot >>> 6];
    slots[count] = slot;
    count += (int) (~word >>> slot) & 1;
    seen[slot >>> 6] = word | 1L << slot;
  }
}
