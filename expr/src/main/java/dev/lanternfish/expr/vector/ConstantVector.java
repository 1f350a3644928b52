package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * One value for every row. Its arrays are filled once and shared by the batches that {@link
 * #resize} gives.
 */
public final class ConstantVector extends Vector {
  private final Filled filled;

  private static final class Filled {
    final @Nullable Object value;
    final Block single;
    long[] longs = {};
    @Nullable ByteRanges bytes;
    @Nullable DecimalVector decimals;

    Filled(SqlType type, @Nullable Object value) {
      this.value = value;
      this.single = Values.block(type, Collections.singletonList(value));
    }
  }

  public ConstantVector(SqlType type, @Nullable Object value, int size) {
    this(type, size, new Filled(type, value));
  }

  private ConstantVector(SqlType type, int size, Filled filled) {
    super(type, size);
    this.filled = filled;
  }

  public ConstantVector resize(int size) {
    return new ConstantVector(type(), size, filled);
  }

  @Override
  public boolean @Nullable [] nulls() {
    if (filled.value != null) {
      return null;
    }
    boolean[] nulls = new boolean[size()];
    Arrays.fill(nulls, true);
    return nulls;
  }

  @Override
  public @Nullable Object get(int row) {
    return filled.value;
  }

  @Override
  public Vector select(int[] rows, int count) {
    return resize(count);
  }

  @Override
  public Block toBlock() {
    return RunLengthEncodedBlock.create(filled.single, size());
  }

  @Override
  public long[] longs() {
    if (filled.longs.length < size()) {
      filled.longs = super.longs();
    }
    return filled.longs;
  }

  @Override
  public ByteRanges bytes() {
    if (filled.bytes == null || filled.bytes.starts().length < size()) {
      filled.bytes = super.bytes();
    }
    return filled.bytes;
  }

  @Override
  public @Nullable DecimalVector decimals() {
    if (filled.decimals == null || filled.decimals.size() < size()) {
      filled.decimals = super.decimals();
    }
    DecimalVector all = filled.decimals;
    return all == null
        ? null
        : new DecimalVector(type(), size(), all.unscaled(), all.scales(), all.nulls());
  }
}
