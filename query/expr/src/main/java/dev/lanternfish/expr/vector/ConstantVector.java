package dev.lanternfish.expr.vector;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One value for every row. */
public final class ConstantVector extends Vector {
  private final @Nullable Object value;

  /** The value encoded, which a function on objects never asks for. */
  private final Supplier<Vector> single;

  public ConstantVector(SqlType type, @Nullable Object value, int size) {
    this(
        type,
        value,
        Suppliers.memoize(
            () -> Vector.of(type, Values.block(type, Collections.singletonList(value)))),
        size);
  }

  private ConstantVector(SqlType type, @Nullable Object value, Supplier<Vector> single, int size) {
    super(type, size);
    this.value = value;
    this.single = single;
  }

  public ConstantVector resize(int size) {
    return new ConstantVector(type(), value, single, size);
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
    return RunLengthEncodedBlock.create(single.get().toBlock(), size());
  }

  @Override
  public long[] longs() {
    return repeat(single.get().longs()[0]);
  }

  @Override
  public @Nullable DecimalVector decimals() {
    DecimalVector one = single.get().decimals();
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
