package dev.lanternfish.tables.parquet;

import com.google.common.base.Preconditions;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.Slices;
import io.trino.parquet.DataPageV1;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ColumnChunk;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Bitmap;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what {@link FloatLists} wrote. It takes levels by the run, and floats straight from the
 * page, where Trino's decoder makes two levels for every number.
 */
final class FloatListDecoder implements FieldDecoder {
  private static final VarHandle FLOATS =
      MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int[] NO_LEVELS = {};

  private final ChunkPages pages;
  private Levels repetitions = new Levels(Slices.EMPTY_SLICE);
  private Levels definitions = repetitions;
  private SliceInput floats = Slices.EMPTY_SLICE.getInput();
  private long nextRow;

  /** Consecutive elements, which have no floats if they are NULL. */
  private record Elements(int count, @Nullable Slice floats) {}

  FloatListDecoder(ChunkPages pages) {
    this.pages = pages;
  }

  /** Whether a list's elements in one of our files were written that way. Others are compressed. */
  static boolean reads(ColumnChunkMetadata chunk) {
    return chunk.getCodec() == CompressionCodecName.UNCOMPRESSED
        && chunk.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.FLOAT;
  }

  @Override
  public ColumnChunk decode(long firstRow, int rows) {
    List<Elements> elements = new ArrayList<>();
    for (long row = nextRow + pages.leaveOutBefore(firstRow); row < firstRow; row++) {
      var _ = nextList(elements);
      elements.clear();
    }
    nextRow = firstRow + rows;
    int[] offsets = new int[rows + 1];
    long[] valid = new long[Bitmap.wordsForBits(rows)];
    for (int row = 0; row < rows; row++) {
      int length = nextList(elements);
      offsets[row + 1] = offsets[row] + Math.max(0, length);
      valid[row >>> 6] |= (length < 0 ? 0L : 1L) << row;
    }
    return new ColumnChunk(
        ArrayBlock.fromElementBlock(
            rows, Optional.of(valid), offsets, widen(elements, offsets[rows])),
        NO_LEVELS,
        NO_LEVELS);
  }

  /** Adds a list's elements, and returns how many they are, or -1 if it is NULL. */
  private int nextList(List<Elements> elements) {
    if (repetitions.available() == 0) {
      floats = ((DataPageV1) pages.next()).getSlice().getInput();
      repetitions = new Levels(floats.readSlice(floats.readInt()));
      definitions = new Levels(floats.readSlice(floats.readInt()));
    }
    int length = repetitions.take(1);
    while (repetitions.available() > 0 && repetitions.level > 0) {
      length += repetitions.take(Integer.MAX_VALUE);
    }
    for (int left = length; left > 0; ) {
      int count = definitions.take(left);
      if (definitions.level < FloatLists.NULL_ELEMENT) {
        return definitions.level == FloatLists.NULL_LIST ? -1 : 0;
      }
      elements.add(
          new Elements(
              count,
              definitions.level == FloatLists.ELEMENT
                  ? floats.readSlice(count * Float.BYTES)
                  : null));
      left -= count;
    }
    return length;
  }

  private static Block widen(List<Elements> runs, int count) {
    long[] doubles = new long[count];
    long[] valid =
        runs.stream().allMatch(run -> run.floats != null)
            ? null
            : new long[Bitmap.wordsForBits(count)];
    int first = 0;
    for (Elements run : runs) {
      if (run.floats != null) {
        widen(run.floats.byteArray(), run.floats.byteArrayOffset(), doubles, first, run.count);
        if (valid != null) {
          Bitmap.setBits(valid, 0, first, run.count);
        }
      }
      first += run.count;
    }
    return new LongArrayBlock(count, Optional.ofNullable(valid), doubles);
  }

  private static void widen(byte[] floats, int start, long[] doubles, int first, int count) {
    for (int i = 0; i < count; i++) {
      doubles[first + i] =
          Double.doubleToRawLongBits((float) FLOATS.get(floats, start + i * Float.BYTES));
    }
  }

  /** A page's levels, which are all in runs. */
  private static final class Levels {
    private final SliceInput runs;
    private int left;
    int level;

    Levels(Slice runs) {
      this.runs = runs.getInput();
    }

    /** How many equal levels come next. */
    int available() {
      if (left == 0 && runs.isReadable()) {
        try {
          left = BytesUtils.readUnsignedVarInt(runs) >>> 1;
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        level = runs.readByte();
      }
      return left;
    }

    int take(int most) {
      int taken = Math.min(most, available());
      Preconditions.checkState(taken > 0, "a page has too few levels");
      left -= taken;
      return taken;
    }
  }
}
