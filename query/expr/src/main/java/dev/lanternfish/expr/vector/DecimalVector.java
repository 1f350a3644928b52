package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.core.type.SqlType;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.VariableWidthBlock;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Numerics whose digits fit a long. Each has its own scale, as in PostgreSQL. */
public final class DecimalVector extends Vector {
  private static final VarHandle SCALE =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle DIGITS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long[] unscaled;
  private final short[] scales;
  private final boolean @Nullable [] nulls;

  public DecimalVector(
      SqlType type, int size, long[] unscaled, short[] scales, boolean @Nullable [] nulls) {
    super(type, size);
    this.unscaled = unscaled;
    this.scales = scales;
    this.nulls = nulls;
  }

  /** Null if a value does not fit a long. The ids are null where the rows are the block's own. */
  static @Nullable DecimalVector decode(
      Vector numerics, VariableWidthBlock values, int @Nullable [] ids) {
    int size = numerics.size();
    byte[] data = values.getRawSlice().byteArray();
    int base = values.getRawSlice().byteArrayOffset();
    int[] offsets = values.getRawOffsets();
    int first = values.getRawArrayBase();
    long[] unscaled = new long[size];
    short[] scales = new short[size];
    for (int row = 0; row < size; row++) {
      int index = first + (ids == null ? row : ids[row]);
      int start = offsets[index];
      int length = offsets[index + 1] - start;
      if (length == Numerics.COMPACT_BYTES) {
        scales[row] = (short) SCALE.get(data, base + start);
        unscaled[row] = (long) DIGITS.get(data, base + start + Short.BYTES);
      } else if (length != 0) {
        return null;
      }
    }
    return new DecimalVector(numerics.type(), size, unscaled, scales, numerics.nulls());
  }

  public long[] unscaled() {
    return unscaled;
  }

  public short[] scales() {
    return scales;
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  @Override
  public DecimalVector decimals() {
    return this;
  }

  @Override
  public @Nullable Object get(int row) {
    return nulls != null && nulls[row] ? null : BigDecimal.valueOf(unscaled[row], scales[row]);
  }

  @Override
  public Vector select(int[] rows, int count) {
    short[] selected = new short[count];
    for (int i = 0; i < count; i++) {
      selected[i] = scales[rows[i]];
    }
    return new DecimalVector(
        type(), count, gather(unscaled, rows, count), selected, gather(nulls, rows, count));
  }

  @Override
  public Block toBlock() {
    int size = size();
    byte[] data = new byte[size * Numerics.COMPACT_BYTES];
    int[] offsets = new int[size + 1];
    int end = 0;
    for (int row = 0; row < size; row++) {
      if (nulls == null || !nulls[row]) {
        SCALE.set(data, end, scales[row]);
        DIGITS.set(data, end + Short.BYTES, unscaled[row]);
        end += Numerics.COMPACT_BYTES;
      }
      offsets[row + 1] = end;
    }
    return new VariableWidthBlock(size, Slices.wrappedBuffer(data), offsets, validity());
  }
}
