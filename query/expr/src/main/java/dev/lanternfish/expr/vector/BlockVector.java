package dev.lanternfish.expr.vector;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.block.Bitmap;
import io.trino.spi.block.Block;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.block.VariableWidthBlock;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A block of any encoding. It is flattened only when a loop asks, and only once. */
final class BlockVector extends Vector {
  private final Block block;
  private final Supplier<Optional<boolean[]>> nulls = Suppliers.memoize(this::findNulls);
  private long @Nullable [] longs;
  private @Nullable ByteRanges bytes;
  private @Nullable DecimalVector decimals;

  BlockVector(SqlType type, Block block) {
    super(type, block.getPositionCount());
    this.block = block;
  }

  @Override
  public boolean @Nullable [] nulls() {
    return block.mayHaveNull() ? nulls.get().orElse(null) : null;
  }

  private Optional<boolean[]> findNulls() {
    ValueBlock values = block.getUnderlyingValueBlock();
    int[] ids = ids();
    boolean[] found = new boolean[size()];
    boolean any = false;
    Bitmap valid = values.getValidityBitmap().orElse(null);
    for (int row = 0; valid != null && row < found.length; row++) {
      found[row] =
          !Bitmap.isSet(valid.getRawWords(), valid.getRawBitOffset(), ids == null ? row : ids[row]);
      any |= found[row];
    }
    return any ? Optional.of(found) : Optional.empty();
  }

  @Override
  public @Nullable Object get(int row) {
    return Values.read(type(), block, row);
  }

  @Override
  public Vector select(int[] rows, int count) {
    return new BlockVector(type(), Blocks.select(block, rows, count));
  }

  @Override
  public Block toBlock() {
    return block;
  }

  @Override
  public long[] longs() {
    if (longs == null) {
      longs = flatten();
    }
    return longs;
  }

  private long[] flatten() {
    int size = size();
    int[] ids = ids();
    if (block.getUnderlyingValueBlock() instanceof ByteArrayBlock flags) {
      byte[] raw = flags.getRawValues();
      int offset = flags.getRawValuesOffset();
      long[] flat = new long[size];
      for (int row = 0; row < size; row++) {
        flat[row] = raw[offset + (ids == null ? row : ids[row])];
      }
      return flat;
    }
    LongArrayBlock values = (LongArrayBlock) block.getUnderlyingValueBlock();
    long[] raw = values.getRawValues();
    int offset = values.getRawValuesOffset();
    if (ids == null) {
      return offset == 0 ? raw : Arrays.copyOfRange(raw, offset, offset + size);
    }
    long[] flat = new long[size];
    for (int row = 0; row < size; row++) {
      flat[row] = raw[offset + ids[row]];
    }
    return flat;
  }

  @Override
  public ByteRanges bytes() {
    if (bytes == null) {
      VariableWidthBlock values = (VariableWidthBlock) block.getUnderlyingValueBlock();
      int[] offsets = values.getRawOffsets();
      int first = values.getRawArrayBase();
      int base = values.getRawSlice().byteArrayOffset();
      int[] ids = ids();
      int[] starts = new int[size()];
      int[] ends = new int[size()];
      for (int row = 0; row < starts.length; row++) {
        int index = first + (ids == null ? row : ids[row]);
        starts[row] = base + offsets[index];
        ends[row] = base + offsets[index + 1];
      }
      bytes = new ByteRanges(values.getRawSlice().byteArray(), starts, ends);
    }
    return bytes;
  }

  @Override
  public @Nullable DecimalVector decimals() {
    if (decimals == null) {
      decimals =
          DecimalVector.decode(this, (VariableWidthBlock) block.getUnderlyingValueBlock(), ids());
    }
    return decimals;
  }

  private int @Nullable [] ids() {
    return block instanceof ValueBlock ? null : Blocks.valuePositions(block);
  }
}
