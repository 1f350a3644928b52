package dev.lanternfish.expr.library;

import dev.lanternfish.expr.value.Decimals;
import dev.lanternfish.expr.vector.DecimalVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The digits of two columns of numerics, each row brought to the larger of its two scales. */
record Aligned(long[] left, long[] right, short[] scales) {
  /** Null if a value does not fit a long. */
  static @Nullable Aligned of(@Nullable DecimalVector left, @Nullable DecimalVector right) {
    if (left == null || right == null) {
      return null;
    }
    int size = left.size();
    if (Arrays.equals(left.scales(), 0, size, right.scales(), 0, size)) {
      return new Aligned(left.unscaled(), right.unscaled(), left.scales());
    }
    short[] scales = new short[size];
    for (int row = 0; row < size; row++) {
      scales[row] = (short) Math.max(left.scales()[row], right.scales()[row]);
    }
    try {
      return new Aligned(rescale(left, scales), rescale(right, scales), scales);
    } catch (ArithmeticException e) {
      return null;
    }
  }

  private static long[] rescale(DecimalVector decimals, short[] scales) {
    if (Arrays.equals(decimals.scales(), 0, scales.length, scales, 0, scales.length)) {
      return decimals.unscaled();
    }
    long[] rescaled = new long[scales.length];
    for (int row = 0; row < rescaled.length; row++) {
      rescaled[row] =
          Decimals.shift(decimals.unscaled()[row], scales[row] - decimals.scales()[row]);
    }
    return rescaled;
  }
}
