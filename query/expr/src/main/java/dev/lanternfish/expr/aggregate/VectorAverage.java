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
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** avg of vectors, element by element. */
final class VectorAverage implements Fold.Mergeable {
  private final boolean singlePrecision;
  private long count;
  private int dimensions;
  private final FloatTotals sums = new FloatTotals();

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
    long before = sums.bytes();
    admit(1, elements.size());
    long[] bits = elements.longs();
    for (int i = 0; i < dimensions; i++) {
      sums.add(i, Double.longBitsToDouble(bits[i]));
    }
    return sums.bytes() - before;
  }

  private void admit(long vectors, int theirDimensions) {
    if (count == 0) {
      dimensions = theirDimensions;
      sums.growTo(dimensions);
    }
    Errors.checkDimensions(dimensions, theirDimensions);
    count += vectors;
  }

  @Override
  public @Nullable Object result() {
    return count == 0
        ? null
        : IntStream.range(0, dimensions)
            .mapToDouble(i -> sums.total(i) / count)
            .map(mean -> singlePrecision ? (float) mean : mean)
            .boxed()
            .toList();
  }

  @Override
  public void save(SliceOutput out) {
    out.appendLong(count).appendInt(dimensions);
    for (int i = 0; i < dimensions; i++) {
      sums.save(i, out);
    }
  }

  @Override
  public long merge(SliceInput saved) {
    long before = sums.bytes();
    long vectors = saved.readLong();
    if (vectors > 0) {
      admit(vectors, saved.readInt());
      for (int i = 0; i < dimensions; i++) {
        sums.merge(i, saved);
      }
    }
    return sums.bytes() - before;
  }
}
