package dev.lanternfish.proxy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Holds only each label's largest weights, so its size does not grow with the labels. */
final class SparseModel implements LinearModel {
  /** So many take 16 MB. */
  static final int MOST_WEIGHTS = 4 << 20;

  private final int labels;
  private final byte[] squares;

  /** Where each slot's entries start, and then where the last one's end. */
  private final int[] starts;

  /** Each is a label, with its weight in the lowest byte. */
  private final int[] entries;

  private SparseModel(int labels, byte[] squares, int[] starts, int[] entries) {
    this.labels = labels;
    this.squares = squares;
    this.starts = starts;
    this.entries = entries;
  }

  /** See {@link LinearModel#of}. */
  static SparseModel of(byte[] squares, int labels, IntFunction<byte[]> weightsOf) {
    List<int[]> byLabel =
        IntStream.range(0, labels)
            .parallel()
            .mapToObj(label -> largest(weightsOf.apply(label), MOST_WEIGHTS / labels))
            .toList();
    int[] starts = new int[Features.SLOTS + 1];
    byLabel.stream().flatMapToInt(Arrays::stream).forEach(kept -> starts[indexOf(kept) + 1]++);
    Arrays.parallelPrefix(starts, Integer::sum);
    int[] entries = new int[starts[Features.SLOTS]];
    int[] next = starts.clone();
    for (int label = 0; label < labels; label++) {
      for (int kept : byLabel.get(label)) {
        entries[next[indexOf(kept)]++] = entry(label, (byte) kept);
      }
    }
    return new SparseModel(labels, squares, starts, entries);
  }

  /** Up to so many slots, each with its weight in the lowest byte. */
  private static int[] largest(byte[] weights, int most) {
    int[] room = new int[Byte.MAX_VALUE + 1];
    for (byte weight : weights) {
      room[Math.abs(weight)]++;
    }
    room[0] = 0;
    int total = 0;
    for (int size = Byte.MAX_VALUE; size > 0; size--) {
      room[size] = Math.min(room[size], most - total);
      total += room[size];
    }
    int[] kept = new int[total];
    for (int slot = 0, count = 0; count < total; slot++) {
      if (room[Math.abs(weights[slot])]-- > 0) {
        kept[count++] = entry(slot, weights[slot]);
      }
    }
    return kept;
  }

  private static int entry(int index, byte weight) {
    return index << Byte.SIZE | Byte.toUnsignedInt(weight);
  }

  private static int indexOf(int entry) {
    return entry >>> Byte.SIZE;
  }

  static SparseModel read(int labels, DataInputStream in) throws IOException {
    byte[] squares = in.readNBytes(Features.SLOTS);
    int[] starts = readInts(Features.SLOTS + 1, in);
    return new SparseModel(labels, squares, starts, readInts(starts[Features.SLOTS], in));
  }

  private static int[] readInts(int count, DataInputStream in) throws IOException {
    int[] values = new int[count];
    ByteBuffer.wrap(in.readNBytes(count * Integer.BYTES)).asIntBuffer().get(values);
    return values;
  }

  @Override
  public void writeTo(DataOutputStream out) throws IOException {
    ByteBuffer all = ByteBuffer.allocate(bytes()).put(squares);
    all.asIntBuffer().put(starts).put(entries);
    out.write(all.array());
  }

  @Override
  public int labels() {
    return labels;
  }

  @Override
  public int bytes() {
    return squares.length + Integer.BYTES * (starts.length + entries.length);
  }

  @Override
  public double[] scores(int[] slots, int count) {
    int[] sums = new int[labels];
    int squared = 0;
    for (int next = 0; next < count; next++) {
      int slot = slots[next];
      squared += squares[slot];
      for (int i = starts[slot], end = starts[slot + 1]; i < end; i++) {
        sums[indexOf(entries[i])] += (byte) entries[i];
      }
    }
    double norm = Math.sqrt(squared);
    double[] scores = new double[labels];
    Arrays.setAll(scores, label -> sums[label] / norm);
    return scores;
  }
}
