package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import io.trino.spi.block.Block;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import org.jspecify.annotations.Nullable;

/** Values of a fixed-width type, in the form that {@link Vector#longs} gives. */
public final class LongVector extends Vector {
  private final long[] values;
  private final boolean @Nullable [] nulls;

  public LongVector(SqlType type, int size, long[] values, boolean @Nullable [] nulls) {
    super(type, size);
    this.values = values;
    this.nulls = nulls;
  }

  /** The bits of a fixed-width value. */
  public static long bits(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case Double real -> Double.doubleToLongBits(real);
      default -> (Long) value;
    };
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  @Override
  public long[] longs() {
    return values;
  }

  @Override
  public @Nullable Object get(int row) {
    if (nulls != null && nulls[row]) {
      return null;
    }
    return switch (type().layout()) {
      case BOOLEAN -> values[row] != 0;
      case DOUBLE -> Double.longBitsToDouble(values[row]);
      default -> values[row];
    };
  }

  @Override
  public Vector select(int[] rows, int count) {
    return new LongVector(type(), count, gather(values, rows, count), gather(nulls, rows, count));
  }

  @Override
  public Block toBlock() {
    if (type().layout() != Layout.BOOLEAN) {
      return new LongArrayBlock(size(), validity(), values);
    }
    byte[] flags = new byte[size()];
    for (int row = 0; row < flags.length; row++) {
      flags[row] = (byte) values[row];
    }
    return new ByteArrayBlock(size(), validity(), flags);
  }
}
