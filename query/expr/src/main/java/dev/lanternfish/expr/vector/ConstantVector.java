package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** One value for every row. */
public final class ConstantVector extends Vector {
  private final @Nullable Object value;
  private final Vector single;

  public ConstantVector(SqlType type, @Nullable Object value, int size) {
    this(value, Vector.of(type, Values.block(type, Collections.singletonList(value))), size);
  }

  private ConstantVector(@Nullable Object value, Vector single, int size) {
    super(single.type(), size);
    this.value = value;
    this.single = single;
  }

  public ConstantVector resize(int size) {
    return new ConstantVector(value, single, size);
  }

  @Override
  public boolean @Nullable [] nulls() {
    if (value != null) {
      return null;
    }
    boolean[] nulls = new boolean[size()];
    Arrays.fill(nulls, true);
    return nulls;
  }

  @Override
  public @Nullable Object get(int row) {
    return value;
  }

  @Override
  public Vector select(int[] rows, int count) {
    return resize(count);
  }

  @Override
  public Block toBlock() {
    return RunLengthEncodedBlock.create(single.toBlock(), size());
  }

  @Override
  public long[] longs() {
    return repeat(single.longs()[0]);
  }

  @Override
  public @Nullable DecimalVector decimals() {
    DecimalVector one = single.decimals();
    if (one == null) {
      return null;
    }
    short[] scales = new short[size()];
    Arrays.fill(scales, one.scales()[0]);
    return new DecimalVector(type(), size(), repeat(one.unscaled()[0]), scales, nulls());
  }

  private long[] repeat(long bits) {
    long[] values = new long[size()];
    Arrays.fill(values, bits);
    return values;
  }
}
