package dev.lanternfish.proxy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Holds a weight for every slot and label, which takes 256 kB a label. */
final class DenseModel implements LinearModel {
  static final int MOST_LABELS = 128;

  private static final VarHandle EIGHT_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SIGNS = 0x8080808080808080L;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;

  /** So many unsigned bytes fit in a sum of 16 bits. */
  private static final int SLOTS_AT_ONCE = 256;

  private final int labels;

  /**
   * For each slot, its squared value in a row that has it, and then a weight for each label.
   * Padding follows.
   */
  private final byte[] table;

  DenseModel(int labels, byte[] table) {
    this.labels = labels;
    this.table = Arrays.copyOf(table, table.length + Long.BYTES);
  }

  /** See {@link LinearModel#of}. */
  static DenseModel of(byte[] squares, int labels, IntFunction<byte[]> weightsOf) {
    byte[] table = new byte[Features.SLOTS * (labels + 1)];
    IntStream.rangeClosed(0, labels)
        .parallel()
        .forEach(
            column -> {
              byte[] values = column == 0 ? squares : weightsOf.apply(column - 1);
              for (int slot = 0; slot < values.length; slot++) {
                table[slot * (labels + 1) + column] = values[slot];
              }
            });
    return new DenseModel(labels, table);
  }

  @Override
  public int labels() {
    return labels;
  }

  @Override
  public int bytes() {
    return table.length - Long.BYTES;
  }

  @Override
  public void writeTo(DataOutputStream out) throws IOException {
    out.write(table, 0, bytes());
  }

  @Override
  public double[] scores(int[] slots, int count) {
    int[] sums = new int[labels + 1 + Long.BYTES];
    for (int from = 0; from < count; from += SLOTS_AT_ONCE) {
      for (int column = 0; column <= labels; column += Long.BYTES) {
        addEightColumns(slots, from, Math.min(count, from + SLOTS_AT_ONCE), column, sums);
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
}
