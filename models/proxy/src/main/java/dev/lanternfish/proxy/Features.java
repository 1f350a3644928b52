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
    return Arrays.copyOf(slots, find(text));
  }

  /** The model's scores for those slots, which are not copied. */
  double[] scores(Slice text, LinearModel model) {
    return model.scores(slots, find(text));
  }

  /** Leaves them at the start of {@link #slots}, and returns their number. */
  private int find(Slice text) {
    byte[] bytes = text.byteArray();
    int end = text.byteArrayOffset() + Math.min(text.length(), MOST_BYTES);
    int count = add(0, 0);
    int previousWord = 0;
    int word = 0;
    int run = ' ';
    for (int i = text.byteArrayOffset(); i < end; i++) {
      int letter = FOLDED[bytes[i] & 0xFF] & 0xFF;
      if (letter != ' ') {
        run = run << Byte.SIZE | letter;
        count = addRun(run, count);
        word = Integer.rotateLeft(word ^ letter, 11) * MIX | 1;
      } else if (word != 0) {
        run = run << Byte.SIZE | ' ';
        count = addWord(word, previousWord, addRun(run, count));
        previousWord = word;
        word = 0;
      }
    }
    if (word != 0) {
      count = addWord(word, previousWord, addRun(run << Byte.SIZE | ' ', count));
    }
    for (int i = 0; i < count; i++) {
      seen[slots[i] >>> 6] = 0;
    }
    return count;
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

  private int addRun(int run, int count) {
    return add(FIRST_RUN_SLOT + (run * MIX >>> SHIFT), count);
  }

  private int addWord(int word, int previous, int count) {
    int pair = Integer.rotateLeft(previous, 15) + word + 1;
    return add(pair * MIX >>> SHIFT, add(word * MIX >>> SHIFT, count));
  }

  /** Adds a slot to so many, unless it is among them, and returns how many there are then. */
  private int add(int slot, int count) {
    long bits = seen[slot >>> 6];
    slots[count] = slot;
    seen[slot >>> 6] = bits | 1L << slot;
    return count + ((int) (~bits >>> slot) & 1);
  }
}
