package dev.lanternfish.tables.parquet;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import com.google.common.base.Utf8;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.tables.text.Loss;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Bitmap;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rewrites a block from one layout to another, keeping its NULLs. */
interface BlockConversion {
  BlockConversion NONE = block -> block;

  Block apply(Block block);

  interface ValueConversion {
    void write(Block from, int position, BlockBuilder to);
  }

  static BlockConversion eachValue(Type to, ValueConversion conversion) {
    return block -> {
      BlockBuilder out = to.createBlockBuilder(null, block.getPositionCount());
      for (int position = 0; position < block.getPositionCount(); position++) {
        if (block.isNull(position)) {
          out.appendNull();
        } else {
          conversion.write(block, position, out);
        }
      }
      return out.build();
    };
  }

  static BlockConversion eachLong(Type from, Type to, LongUnaryOperator change) {
    return eachValue(
        to,
        (block, position, out) ->
            to.writeLong(out, change.applyAsLong(from.getLong(block, position))));
  }

  static BlockConversion eachSlice(UnaryOperator<Slice> change) {
    return eachValue(
        VARBINARY,
        (block, position, out) ->
            VARBINARY.writeSlice(out, change.apply(VARBINARY.getSlice(block, position))));
  }

  static BlockConversion eachElement(BlockConversion conversion) {
    if (conversion == NONE) {
      return NONE;
    }
    return block -> {
      ColumnarArray arrays = ColumnarArray.toColumnarArray(block);
      int[] offsets = new int[block.getPositionCount() + 1];
      for (int position = 0; position < block.getPositionCount(); position++) {
        offsets[position + 1] = offsets[position] + arrays.getLength(position);
      }
      return ArrayBlock.fromElementBlock(
          block.getPositionCount(),
          validity(block),
          offsets,
          conversion.apply(arrays.getElementsBlock()));
    };
  }

  /** Refuses what is not UTF-8. Text cannot hold a zero either. */
  static BlockConversion foreignText(Loss loss) {
    BlockConversion replacing = eachSlice(text -> Slices.utf8Slice(loss.text(text.toStringUtf8())));
    return new BlockConversion() {
      /** Pages share a dictionary, which is searched once. */
      private @Nullable Block clean;

      @Override
      public Block apply(Block block) {
        var values = (VariableWidthBlock) block.getUnderlyingValueBlock();
        if (values != clean) {
          requireUtf8(values);
          if (values.getRawSlice().indexOfByte(0) >= 0) {
            return replacing.apply(block);
          }
        }
        clean = values;
        return block;
      }
    };
  }

  private static void requireUtf8(VariableWidthBlock values) {
    for (int position = 0; position < values.getPositionCount(); position++) {
      Slice text = values.getSlice(position);
      if (!Utf8.isWellFormed(text.byteArray(), text.byteArrayOffset(), text.length())) {
        throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "text that is not UTF-8");
      }
    }
  }

  /** Doubles to floats in one loop, since an embedding has thousands. */
  static Block narrowReals(Block block) {
    long[] doubles = Vector.of(SqlType.REAL, block).longs();
    int[] floats = new int[block.getPositionCount()];
    for (int i = 0; i < floats.length; i++) {
      floats[i] = Float.floatToRawIntBits((float) Double.longBitsToDouble(doubles[i]));
    }
    return new IntArrayBlock(floats.length, validity(block), floats);
  }

  /** Days to longs, where Trino's decoder has given ints. */
  static Block widenDates(Block block) {
    if (!(block.getUnderlyingValueBlock() instanceof IntArrayBlock days)) {
      return block;
    }
    int[] raw = days.getRawValues();
    int offset = days.getRawValuesOffset();
    int[] ids = block == days ? null : Blocks.valuePositions(block);
    long[] values = new long[block.getPositionCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = raw[offset + (ids == null ? i : ids[i])];
    }
    return new LongArrayBlock(values.length, validity(block), values);
  }

  /** Unscaled longs to numerics, without a BigDecimal for each. */
  static Block toNumerics(Block block, int scale) {
    Vector unscaled = Vector.of(SqlType.BIGINT, block);
    short[] scales = new short[unscaled.size()];
    Arrays.fill(scales, (short) scale);
    return new DecimalVector(
            SqlType.NUMERIC, scales.length, unscaled.longs(), scales, unscaled.nulls())
        .toBlock();
  }

  private static Optional<long[]> validity(Block block) {
    if (!block.mayHaveNull()) {
      return Optional.empty();
    }
    long[] valid = new long[Bitmap.wordsForBits(block.getPositionCount())];
    for (int position = 0; position < block.getPositionCount(); position++) {
      if (!block.isNull(position)) {
        Bitmap.set(valid, 0, position);
      }
    }
    return Optional.of(valid);
  }
}
