package dev.lanternfish.proxy;

import com.google.common.collect.Lists;
import io.airlift.slice.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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

  private static final int TEXTS_PER_TASK = 256;
  private static final byte[] FOLDED = new byte[256];

  static {
    for (int b = 0; b < FOLDED.length; b++) {
      FOLDED[b] = (byte) fold((byte) b);
    }
  }

  @FunctionalInterface
  interface Mapper<T> {
    T apply(int text, int[] slots);
  }

  private final long[] seen = new long[SLOTS / Long.SIZE];
  private final int[] slots = new int[3 * MOST_BYTES];
  private final int[] runs = new int[MOST_BYTES + 1];
  private final int[] words = new int[MOST_BYTES / 2 + 1];

  /** A value for each text, in their order. It uses all cores. */
  static <T> List<T> map(List<Slice> texts, Mapper<T> mapper) {
    return Lists.partition(IntStream.range(0, texts.size()).boxed().toList(), TEXTS_PER_TASK)
        .parallelStream()
        .flatMap(
            part -> {
              Features features = new Features();
              return part.stream().map(i -> mapper.apply(i, features.of(texts.get(i))));
            })
        .toList();
  }

  /** The distinct slots. Slot 0, which every text has, is the bias. */
  int[] of(Slice text) {
    byte[] bytes = text.byteArray();
    int end = text.byteArrayOffset() + Math.min(text.length(), MOST_BYTES);
    int runCount = 0;
    int wordCount = 0;
    int word = 0;
    int run = ' ';
    // The ends of words cannot be predicted, so this counts with 0 and 1 where it would branch.
    int wasInWord = 0;
    for (int i = text.byteArrayOffset(); i < end; i++) {
      int letter = FOLDED[bytes[i] & 0xFF] & 0xFF;
      int inWord = (' ' - letter) >>> 31;
      int kept = inWord | wasInWord;
      run = run << (kept * Byte.SIZE) | letter;
      runs[runCount] = run;
      runCount += kept;
      words[wordCount] = word;
      wordCount += wasInWord & ~inWord;
      word = (Integer.rotateLeft(word ^ letter, 11) * MIX | 1) & -inWord;
      wasInWord = inWord;
    }
    if (wasInWord == 1) {
      runs[runCount++] = run << Byte.SIZE | ' ';
      words[wordCount++] = word;
    }
    return distinctSlots(runCount, wordCount);
  }

  private int[] distinctSlots(int runCount, int wordCount) {
    int count = add(0, 0);
    for (int i = 0; i < runCount; i++) {
      count = add(FIRST_RUN_SLOT + (runs[i] * MIX >>> SHIFT), count);
    }
    for (int i = 0, previous = 0; i < wordCount; previous = words[i++]) {
      count = add(words[i] * MIX >>> SHIFT, count);
      count = add((Integer.rotateLeft(previous, 15) + words[i] + 1) * MIX >>> SHIFT, count);
    }
    for (int i = 0; i < count; i++) {
      seen[slots[i] >>> 6] = 0;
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

  /** Adds a slot to so many, unless it is among them, and returns how many there are then. */
  private int add(int slot, int count) {
    long bits = seen[slot >>> 6];
    slots[count] = slot;
    seen[slot >>> 6] = bits | 1L << slot;
    return count + ((int) (~bits >>> slot) & 1);
  }
}
