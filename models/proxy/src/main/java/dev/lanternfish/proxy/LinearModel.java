package dev.lanternfish.proxy;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A score for each label from a text's {@link Features}. The sums are of integers, so every machine
 * gets the same scores.
 */
final class LinearModel {
  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SIGNS = 0x8080808080808080L;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

  /** So many unsigned bytes fit in a sum of 16 bits. */
  private static final int SLOTS_AT_ONCE = 256;

  final int labels;

  /**
   * For each slot, its squared value in a row that has it, and then a weight for each label.
   * Padding follows.
   */
  private final byte[] table;

  LinearModel(int labels, byte[] table) {
    this.labels = labels;
    this.table = Arrays.copyOf(table, table.length + Long.BYTES);
  }

  int bytes() {
    return table.length - Long.BYTES;
  }

  void writeTo(OutputStream out) throws IOException {
    out.write(table, 0, bytes());
  }

  /** Only their differences have a meaning. */
  double[] scores(int[] slots) {
    int[] sums = new int[labels + 1 + Long.BYTES];
    for (int from = 0; from < slots.length; from += SLOTS_AT_ONCE) {
      for (int column = 0; column <= labels; column += Long.BYTES) {
        addEightColumns(slots, from, Math.min(slots.length, from + SLOTS_AT_ONCE), column, sums);
      }
    }
    double norm = Math.sqrt(sums[0]);
    double[] scores = new double[labels];
    Arrays.setAll(scores, label -> sums[label + 1] / norm);
    return scores;
  }

  /** Adds them side by side, as unsigned bytes in the 16-bit lanes of two longs. */
  private void addEightColumns(int[] slots, int from, int to, int column, int[] sums) {
    long even = 0;
    long odd = 0;
    for (int i = from; i < to; i++) {
      long bytes = (long) EIGHT_BYTES.get(table, slots[i] * (labels + 1) + column) ^ SIGNS;
      even += bytes & EVEN_BYTES;
      odd += (bytes >>> Byte.SIZE) & EVEN_BYTES;
    }
    for (int i = 0; i < Long.BYTES; i++) {
      long lanes = i % 2 == 0 ? even : odd;
      sums[column + i] +=
          (int) ((lanes >>> (i / 2 * Short.SIZE)) & 0xFFFF) + Byte.MIN_VALUE * (to - from);
    }
  }

  static int winner(double[] scores) {
    int winner = 0;
    for (int label = 1; label < scores.length; label++) {
      winner = scores[label] > scores[winner] ? label : winner;
    }
    return winner;
  }

  /** By how much the winner leads the runner-up. */
  static double margin(double[] scores) {
    int winner = winner(scores);
    double margin = Double.POSITIVE_INFINITY;
    for (int label = 0; label < scores.length; label++) {
      margin = label == winner ? margin : Math.min(margin, scores[winner] - scores[label]);
    }
    return margin;
  }
}
