package dev.lanternfish.gateway.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Counts a text's words: the runs between spaces that have a letter or a digit, and one for every
 * few ideographs. It takes ASCII eight bytes at a time.
 */
final class WordCount {
  private static final int IDEOGRAPHS_PER_WORD = 4;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long TOP_BITS = EACH_BYTE << 7;

  private WordCount() {}

  static long of(byte[] utf8) {
    long words = 0;
    long ideographs = 0;
    long inWord = 0;
    for (int at = 0; at < utf8.length; ) {
      long eight = at + Long.BYTES <= utf8.length ? (long) LONGS.get(utf8, at) : TOP_BITS;
      if ((eight & TOP_BITS) == 0) {
        long letters = within(eight | (' ' * EACH_BYTE), 'a', 'z') | within(eight, '0', '9');
        long runs = atLeast(eight, ' ' + 1) * 0xFF;
        // A letter starts a carry, which goes through the rest of its run into the space after it.
        long sum = runs + letters + inWord;
        words += Long.bitCount(sum & ~runs);
        inWord = (runs & ~sum) >>> (Long.SIZE - 1);
        at += Long.BYTES;
        continue;
      }
      for (int end = Math.min(utf8.length, at + Long.BYTES); at < end; at++) {
        int unit = Byte.toUnsignedInt(utf8[at]);
        if (unit >= 0xE4 && unit <= 0xE9) {
          ideographs++;
        } else if (unit <= ' ') {
          words += inWord;
          inWord = 0;
        } else if (startsLetterOrDigit(unit)) {
          inWord = 1;
        }
      }
    }
    return words + inWord + ideographs / IDEOGRAPHS_PER_WORD;
  }

  /** For eight ASCII bytes, a 1 in each that is not below the bound. */
  private static long atLeast(long eight, int bound) {
    return ((eight + (0x80 - bound) * EACH_BYTE) & TOP_BITS) >>> 7;
  }

  private static long within(long eight, char first, char last) {
    return atLeast(eight, first) & ~atLeast(eight, last + 1);
  }

  /** From U+2000 on, there are symbols and the scripts that have no spaces. */
  private static boolean startsLetterOrDigit(int unit) {
    return unit < 0x80 ? Character.isLetterOrDigit(unit) : unit >= 0xC3 && unit < 0xE2;
  }
}
