package dev.lanternfish.expr.library;

import dev.lanternfish.expr.function.Kernel;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Kernels over fixed-width values, from a function of one row. */
final class Loops {
  private Loops() {}

  static Kernel map(LongUnaryOperator function) {
    return batch -> {
      long[] values = batch.argument(0).longs();
      long[] result = new long[batch.size()];
      for (int row = 0; row < result.length; row++) {
        result[row] = function.applyAsLong(values[row]);
      }
      return batch.result(result);
    };
  }

  static Kernel zip(LongBinaryOperator function) {
    return batch -> {
      long[] left = batch.argument(0).longs();
      long[] right = batch.argument(1).longs();
      long[] result = new long[batch.size()];
      for (int row = 0; row < result.length; row++) {
        result[row] = function.applyAsLong(left[row], right[row]);
      }
      return batch.result(result);
    };
  }
}
