package dev.lanternfish.expr.library;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.trino.spi.block.VariableWidthBlockBuilder;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/** Kernels from a function of one row that needs no Java objects. */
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

  static Kernel mapFloats(DoubleUnaryOperator function) {
    return map(
        bits -> Double.doubleToRawLongBits(function.applyAsDouble(Double.longBitsToDouble(bits))));
  }

  static Kernel measure(ToLongFunction<Slice> function) {
    return batch -> {
      ByteRanges bytes = batch.argument(0).bytes();
      long[] result = new long[batch.size()];
      Arrays.setAll(
          result,
          row -> {
            CancellationCheck.spend(1);
            return function.applyAsLong(bytes.slice(row));
          });
      return batch.result(result);
    };
  }

  interface BytesFunction {
    Slice apply(Slice bytes, int row);
  }

  static Vector mapBytes(Kernel.Batch batch, BytesFunction function) {
    ByteRanges bytes = batch.argument(0).bytes();
    VariableWidthBlockBuilder out = new VariableWidthBlockBuilder(null, batch.size(), batch.size());
    for (int row = 0; row < batch.size(); row++) {
      CancellationCheck.spend(3L * bytes.length(row));
      out.writeEntry(function.apply(bytes.slice(row), row));
    }
    return Vector.of(batch.type(), out.buildValueBlock());
  }

  /**
   * The function, but computed only once for a run of equal arguments. Rows in order of time have
   * long runs of one day.
   */
  static LongUnaryOperator onceForRuns(LongUnaryOperator function) {
    return new LongUnaryOperator() {
      private boolean started;
      private long argument;
      private long result;

      @Override
      public long applyAsLong(long next) {
        if (!started || next != argument) {
          started = true;
          argument = next;
          result = function.applyAsLong(next);
        }
        return result;
      }
    };
  }
}
