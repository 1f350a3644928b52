package dev.lanternfish.expr.eval;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.key.BlockOrder;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kernels of NOT, IS NULL and IS DISTINCT FROM, which all see NULLs. */
final class Predicates {
  private Predicates() {}

  static Vector not(Kernel.Batch batch) {
    long[] values = batch.argument(0).longs();
    long[] result = new long[batch.size()];
    for (int row = 0; row < result.length; row++) {
      result[row] = values[row] ^ 1;
    }
    return new LongVector(SqlType.BOOLEAN, result.length, result, batch.argument(0).nulls());
  }

  static Vector isNull(Kernel.Batch batch) {
    boolean[] nulls = batch.argument(0).nulls();
    long[] result = new long[batch.size()];
    for (int row = 0; nulls != null && row < result.length; row++) {
      result[row] = nulls[row] ? 1 : 0;
    }
    return batch.result(result);
  }

  static Vector isDistinct(Kernel.Batch batch) {
    BlockOrder order = Ordering.ofBlocks(batch.argument(0).type(), false, false);
    Block left = batch.argument(0).toBlock();
    Block right = batch.argument(1).toBlock();
    long[] result = new long[batch.size()];
    for (int row = 0; row < result.length; row++) {
      result[row] = order.compare(left, row, right, row) != 0 ? 1 : 0;
    }
    return batch.result(result);
  }

  /** The rows where any of the vectors is NULL, or null if there is none. */
  static boolean @Nullable [] anyNull(List<Vector> vectors, int size) {
    boolean[] any = null;
    for (Vector vector : vectors) {
      boolean[] nulls = vector.nulls();
      if (nulls != null) {
        any = any == null ? new boolean[size] : any;
        for (int row = 0; row < size; row++) {
          any[row] |= nulls[row];
        }
      }
    }
    return any;
  }
}
