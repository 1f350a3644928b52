package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.trino.spi.block.Block;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** avg of vectors, element by element. */
final class VectorAverage implements Fold.Mergeable {
  private final boolean singlePrecision;
  private long count;
  private double[] sums = {};

  VectorAverage(SqlType type) {
    singlePrecision = type.elementType().kind() == Kind.REAL;
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    Block vectors = arguments.getFirst().toBlock();
    if (vectors.isNull(row)) {
      return 0;
    }
    Vector elements = Blocks.elements(arguments.getFirst().type(), vectors, row);
    if (elements.nulls() != null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a vector must not contain nulls");
    }
    long grown = count == 0 ? (long) elements.size() * Double.BYTES : 0;
    admit(1, elements.size());
    long[] bits = elements.longs();
    for (int i = 0; i < sums.length; i++) {
      sums[i] += Double.longBitsToDouble(bits[i]);
    }
    return grown;
  }

  private void admit(long vectors, int dimensions) {
    if (count == 0) {
      sums = new double[dimensions];
    }
    Errors.checkDimensions(sums.length, dimensions);
    count += vectors;
  }

  @Override
  public @Nullable Object result() {
    return count == 0
        ? null
        : Arrays.stream(sums)
            .map(sum -> singlePrecision ? (float) (sum / count) : sum / count)
            .boxed()
            .toList();
  }

  @Override
  public void save(SliceOutput out) {
    out.appendLong(count).writeDoubles(sums, 0, sums.length);
  }

  @Override
  public void merge(SliceInput saved) {
    long vectors = saved.readLong();
    if (vectors > 0) {
      admit(vectors, saved.available() / Double.BYTES);
      for (int i = 0; i < sums.length; i++) {
        sums[i] += saved.readDouble();
      }
    }
  }
}
