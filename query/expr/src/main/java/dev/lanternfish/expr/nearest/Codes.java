package dev.lanternfish.expr.nearest;

import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The codes of consecutive rows, sorted by list. A code has one bit for each number: the signs of
 * what is left of the rotated unit vector once its centroid is taken away. This is RaBitQ (Gao and
 * Long, 2024). A row's cosine with a query q is estimated as {@code centroid·q + offset + factor *
 * signs·q}.
 *
 * <p>Two more lists follow the codebook's: the vectors that have no code, and the NULLs.
 */
public final class Codes {
  /** Beyond these lengths, a score may not fit in a float. */
  private static final double SHORTEST = 1e-15;

  private static final double LONGEST = 1e15;

  /** Where each list begins, and where the last one ends. */
  final int[] starts;

  final int[] rows;

  /** By word and then by code, so that a loop over a list takes several codes at a time. */
  final long[][] bits;

  final float[] factors;
  final float[] offsets;
  final float[] lengths;

  // Of the vectors that have codes.
  double shortest = LONGEST;
  double longest = SHORTEST;

  /** The codes of some rows, still in the rows' order. */
  public static final class Part {
    private final Codes codes;
    private final int[] lists;

    public Part(Codebook codebook, UnitVectors vectors, int from, int to) {
      codes = new Codes(0, codebook.words(), to - from);
      lists = new int[to - from];
      Iterator<Centroids.Located> located = codebook.locate(vectors, from, to);
      for (int i = 0; i < lists.length; i++) {
        Centroids.Located next = located.next();
        if (canEncode(vectors.length(from + i))) {
          lists[i] = next.list();
          codes.encode(i, next.vector(), codebook.centroids.get(next.list()));
          codes.lengths[i] = (float) vectors.length(from + i);
        } else {
          lists[i] = codebook.lists() + (vectors.isNull(from + i) ? 1 : 0);
        }
      }
    }

    public int bytes() {
      return codes.bytes() + lists.length * Integer.BYTES;
    }
  }

  private Codes(int lists, int words, int count) {
    starts = new int[lists + 3];
    rows = new int[count];
    bits = new long[words][count];
    factors = new float[count];
    offsets = new float[count];
    lengths = new float[count];
  }

  static boolean canEncode(double length) {
    return length > SHORTEST && length < LONGEST;
  }

  private void encode(int code, float[] vector, float[] centroid) {
    float[] residual = new float[vector.length];
    float[] signs = new float[vector.length];
    for (int i = 0; i < vector.length; i++) {
      residual[i] = vector[i] - centroid[i];
      signs[i] = Math.copySign(1f, residual[i]);
    }
    for (int word = 0; word < bits.length; word++) {
      long positive = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        positive |= (long) (~Float.floatToRawIntBits(residual[word * Long.SIZE + i]) >>> 31) << i;
      }
      bits[word][code] = positive;
    }
    float absolute = UnitVectors.dot(residual, signs);
    factors[code] = absolute == 0 ? 0 : UnitVectors.dot(residual, residual) / absolute;
    offsets[code] =
        UnitVectors.dot(residual, centroid) - factors[code] * UnitVectors.dot(signs, centroid);
  }

  /** Numbers the parts' rows from 0. */
  public static Codes of(Codebook codebook, List<Part> parts) {
    Codes all =
        new Codes(
            codebook.lists(),
            codebook.words(),
            parts.stream().mapToInt(part -> part.lists.length).sum());
    parts.forEach(part -> Arrays.stream(part.lists).forEach(list -> all.starts[list + 1]++));
    for (int list = 1; list < all.starts.length; list++) {
      all.starts[list] += all.starts[list - 1];
    }
    int[] next = all.starts.clone();
    int row = 0;
    for (Part part : parts) {
      for (int i = 0; i < part.lists.length; i++) {
        int code = next[part.lists[i]]++;
        all.rows[code] = row++;
        all.factors[code] = part.codes.factors[i];
        all.offsets[code] = part.codes.offsets[i];
        all.lengths[code] = part.codes.lengths[i];
        for (int word = 0; word < all.bits.length; word++) {
          all.bits[word][code] = part.codes.bits[word][i];
        }
      }
    }
    all.measureLengths();
    return all;
  }

  private void measureLengths() {
    for (int code = 0; code < starts[starts.length - 3]; code++) {
      shortest = Math.min(shortest, lengths[code]);
      longest = Math.max(longest, lengths[code]);
    }
  }

  /**
   * The rows that only the exact measure can judge, such as those of another size or with a NaN.
   */
  public int[] rowsWithoutCode() {
    return rowsOf(starts.length - 3);
  }

  public int[] nullRows() {
    return rowsOf(starts.length - 2);
  }

  private int[] rowsOf(int list) {
    return Arrays.copyOfRange(rows, starts[list], starts[list + 1]);
  }

  public int bytes() {
    return Math.toIntExact(
        (long) starts.length * Integer.BYTES
            + rows.length * (Integer.BYTES + 3L * Float.BYTES + (long) bits.length * Long.BYTES));
  }

  public byte[] toBytes() {
    SliceOutput out = Slices.allocate(Integer.BYTES + bytes()).getOutput();
    out.writeInt(rows.length);
    out.writeInts(starts);
    out.writeInts(rows);
    List.of(factors, offsets, lengths).forEach(out::writeFloats);
    Arrays.stream(bits).forEach(out::writeLongs);
    return out.getUnderlyingSlice().byteArray();
  }

  public static Codes read(Codebook codebook, ByteBuffer bytes) {
    SliceInput in = Slices.wrappedHeapBuffer(bytes).getInput();
    Codes codes = new Codes(codebook.lists(), codebook.words(), in.readInt());
    in.readInts(codes.starts);
    in.readInts(codes.rows);
    List.of(codes.factors, codes.offsets, codes.lengths).forEach(in::readFloats);
    Arrays.stream(codes.bits).forEach(in::readLongs);
    codes.measureLengths();
    return codes;
  }
}
