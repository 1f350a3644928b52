package dev.lanternfish.expr.nearest;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Vectors as floats, scaled to length 1, whose cosines are computed a tile at a time. */
public final class UnitVectors {
  private static final VectorSpecies<Float> LANES = FloatVector.SPECIES_PREFERRED;

  /** Twelve sums and four operands fill the 16 registers of AVX2. */
  private static final int LEFT_STEP = 4;

  private static final int RIGHT_STEP = 3;

  /** Beyond these lengths, the exact measures may overflow or underflow. */
  private static final double SHORTEST = 1e-60;

  private static final double LONGEST = 1e60;

  private final Block vectors;
  private final int dimensions;
  private final float[][] units;

  /**
   * Zero for a vector that only the exact measure can judge: NULL, of another size, or of no
   * direction.
   */
  private final double[] lengths;

  public UnitVectors(SqlType type, Block vectors, int dimensions) {
    this.vectors = vectors;
    this.dimensions = dimensions;
    int count = vectors.getPositionCount();
    int padded = Math.ceilDiv(dimensions, LANES.length()) * LANES.length();
    lengths = new double[count];
    units = new float[count + LEFT_STEP][];
    Arrays.fill(units, new float[padded]);
    for (int row = 0; row < count; row++) {
      Vector elements = vectors.isNull(row) ? null : Blocks.elements(type, vectors, row);
      if (elements == null || elements.size() != dimensions || elements.nulls() != null) {
        continue;
      }
      CancellationCheck.spend((long) padded * Float.BYTES);
      long[] bits = elements.longs();
      double length = Math.sqrt(Distance.dot(bits, bits, dimensions));
      if (length > SHORTEST && length < LONGEST) {
        float[] unit = new float[padded];
        double scale = 1 / length;
        for (int i = 0; i < dimensions; i++) {
          unit[i] = (float) (Double.longBitsToDouble(bits[i]) * scale);
        }
        units[row] = unit;
        lengths[row] = length;
      }
    }
  }

  /** With the size of the first vector that has any. */
  public static UnitVectors of(SqlType type, Block vectors) {
    return new UnitVectors(
        type,
        vectors,
        IntStream.range(0, vectors.getPositionCount())
            .filter(row -> !vectors.isNull(row))
            .map(row -> Blocks.elements(type, vectors, row).size())
            .filter(size -> size > 0)
            .findFirst()
            .orElse(0));
  }

  public int dimensions() {
    return dimensions;
  }

  public double length(int row) {
    return lengths[row];
  }

  public boolean isNull(int row) {
    return vectors.isNull(row);
  }

  float[] unit(int row) {
    return units[row];
  }

  /** Of one pair, within the same {@link #error}. */
  public float cosine(int row, UnitVectors other, int otherRow) {
    return dot(units[row], other.units[otherRow]);
  }

  /** Of arrays that fill the lanes. */
  static float dot(float[] a, float[] b) {
    FloatVector sum = FloatVector.zero(LANES);
    for (int i = 0; i < a.length; i += LANES.length()) {
      sum = FloatVector.fromArray(LANES, a, i).fma(FloatVector.fromArray(LANES, b, i), sum);
    }
    return sum.reduceLanes(VectorOperators.ADD);
  }

  /** The dot product of each left array with each right one. The result may have spare cells. */
  static float[][] products(List<float[]> left, List<float[]> right) {
    float[][] lefts = inSteps(left, LEFT_STEP);
    float[][] rights = inSteps(right, RIGHT_STEP);
    float[][] out = new float[lefts.length][rights.length];
    for (int r = 0; r < rights.length; r += RIGHT_STEP) {
      for (int l = 0; l < lefts.length; l += LEFT_STEP) {
        multiply(lefts, l, rights, r, out, l, r);
      }
    }
    return out;
  }

  private static float[][] inSteps(List<float[]> rows, int step) {
    float[][] padded = new float[Math.ceilDiv(rows.size(), step) * step][];
    Arrays.setAll(padded, row -> rows.get(Math.min(row, rows.size() - 1)));
    return padded;
  }

  /**
   * The most by which a cosine is off: a rounding for each addition in a lane, and a few around
   * them.
   */
  public double error() {
    return (dimensions / LANES.length() + LANES.length() + 8) * (double) Math.ulp(1f);
  }

  /**
   * Fills {@code out[i][j]} for left row {@code leftFrom + i} and right row {@code rightFrom + j}.
   */
  public static void cosines(
      UnitVectors left,
      int leftFrom,
      int leftTo,
      UnitVectors right,
      int rightFrom,
      int rightTo,
      float[][] out) {
    for (int r = rightFrom; r < rightTo; r += RIGHT_STEP) {
      for (int l = leftFrom; l < leftTo; l += LEFT_STEP) {
        multiply(left.units, l, right.units, r, out, l - leftFrom, r - rightFrom);
      }
    }
  }

  private static void multiply(
      float[][] left, int l, float[][] right, int r, float[][] out, int row, int column) {
    float[] a0 = left[l];
    float[] a1 = left[l + 1];
    float[] a2 = left[l + 2];
    float[] a3 = left[l + 3];
    float[] b0 = right[r];
    float[] b1 = right[r + 1];
    float[] b2 = right[r + 2];
    FloatVector zero = FloatVector.zero(LANES);
    FloatVector s00 = zero, s01 = zero, s02 = zero;
    FloatVector s10 = zero, s11 = zero, s12 = zero;
    FloatVector s20 = zero, s21 = zero, s22 = zero;
    FloatVector s30 = zero, s31 = zero, s32 = zero;
    for (int i = 0; i < a0.length; i += LANES.length()) {
      FloatVector y0 = FloatVector.fromArray(LANES, b0, i);
      FloatVector y1 = FloatVector.fromArray(LANES, b1, i);
      FloatVector y2 = FloatVector.fromArray(LANES, b2, i);
      FloatVector x = FloatVector.fromArray(LANES, a0, i);
      s00 = x.fma(y0, s00);
      s01 = x.fma(y1, s01);
      s02 = x.fma(y2, s02);
      x = FloatVector.fromArray(LANES, a1, i);
      s10 = x.fma(y0, s10);
      s11 = x.fma(y1, s11);
      s12 = x.fma(y2, s12);
      x = FloatVector.fromArray(LANES, a2, i);
      s20 = x.fma(y0, s20);
      s21 = x.fma(y1, s21);
      s22 = x.fma(y2, s22);
      x = FloatVector.fromArray(LANES, a3, i);
      s30 = x.fma(y0, s30);
      s31 = x.fma(y1, s31);
      s32 = x.fma(y2, s32);
    }
    out[row][column] = s00.reduceLanes(VectorOperators.ADD);
    out[row][column + 1] = s01.reduceLanes(VectorOperators.ADD);
    out[row][column + 2] = s02.reduceLanes(VectorOperators.ADD);
    out[row + 1][column] = s10.reduceLanes(VectorOperators.ADD);
    out[row + 1][column + 1] = s11.reduceLanes(VectorOperators.ADD);
    out[row + 1][column + 2] = s12.reduceLanes(VectorOperators.ADD);
    out[row + 2][column] = s20.reduceLanes(VectorOperators.ADD);
    out[row + 2][column + 1] = s21.reduceLanes(VectorOperators.ADD);
    out[row + 2][column + 2] = s22.reduceLanes(VectorOperators.ADD);
    out[row + 3][column] = s30.reduceLanes(VectorOperators.ADD);
    out[row + 3][column + 1] = s31.reduceLanes(VectorOperators.ADD);
    out[row + 3][column + 2] = s32.reduceLanes(VectorOperators.ADD);
  }
}
