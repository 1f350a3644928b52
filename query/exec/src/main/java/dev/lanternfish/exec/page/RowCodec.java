package dev.lanternfish.exec.page;

import dev.lanternfish.core.type.SqlType;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.ByteArrayBlockBuilder;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.LongArrayBlockBuilder;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.block.VariableWidthBlockBuilder;
import java.util.List;
import java.util.stream.IntStream;

/** Some columns of one row as an array of its own, which keeps no page alive. Not thread-safe. */
public final class RowCodec {
  private final int[] columns;
  private final List<SqlType> types;
  private final DynamicSliceOutput scratch = new DynamicSliceOutput(256);

  /**
   * @param pageTypes those of all the columns of the pages that it will encode
   */
  public RowCodec(List<SqlType> pageTypes, List<Integer> columns) {
    this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
    this.types = columns.stream().map(pageTypes::get).toList();
  }

  public static RowCodec ofAllColumns(List<SqlType> types) {
    return new RowCodec(types, IntStream.range(0, types.size()).boxed().toList());
  }

  public byte[] encode(Page page, int position) {
    scratch.reset();
    for (int i = 0; i < columns.length; i++) {
      write(types.get(i), page.getBlock(columns[i]), position);
    }
    return scratch.slice().getBytes();
  }

  /** A block for each of the encoded columns. */
  public Block[] decode(List<byte[]> rows) {
    BlockBuilder[] builders = new BlockBuilder[columns.length];
    for (int i = 0; i < builders.length; i++) {
      builders[i] = types.get(i).blockType().createBlockBuilder(null, rows.size());
    }
    for (byte[] row : rows) {
      Slice bytes = Slices.wrappedBuffer(row);
      int offset = 0;
      for (int i = 0; i < builders.length; i++) {
        offset = read(types.get(i), bytes, offset, builders[i]);
      }
    }
    Block[] blocks = new Block[builders.length];
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] = builders[i].build();
    }
    return blocks;
  }

  private void write(SqlType type, Block block, int position) {
    ValueBlock values = block.getUnderlyingValueBlock();
    int index = block.getUnderlyingValuePosition(position);
    boolean isNull = values.isNull(index);
    scratch.writeBoolean(isNull);
    if (isNull) {
      return;
    }
    switch (type.layout()) {
      case BOOLEAN -> scratch.writeByte(((ByteArrayBlock) values).getByte(index));
      case LONG, DOUBLE -> scratch.writeLong(((LongArrayBlock) values).getLong(index));
      case BYTES -> {
        Slice value = ((VariableWidthBlock) values).getSlice(index);
        scratch.writeInt(value.length());
        scratch.writeBytes(value);
      }
      case ARRAY -> {
        Block elements = ((ArrayBlock) values).getArray(index);
        scratch.writeInt(elements.getPositionCount());
        for (int i = 0; i < elements.getPositionCount(); i++) {
          write(type.elementType(), elements, i);
        }
      }
    }
  }

  /** Returns the offset after the value. */
  private static int read(SqlType type, Slice bytes, int start, BlockBuilder out) {
    int offset = start + 1;
    if (bytes.getByte(start) != 0) {
      out.appendNull();
      return offset;
    }
    return switch (type.layout()) {
      case BOOLEAN -> {
        ((ByteArrayBlockBuilder) out).writeByte(bytes.getByte(offset));
        yield offset + 1;
      }
      case LONG, DOUBLE -> {
        ((LongArrayBlockBuilder) out).writeLong(bytes.getLong(offset));
        yield offset + Long.BYTES;
      }
      case BYTES -> {
        int length = bytes.getInt(offset);
        ((VariableWidthBlockBuilder) out).writeEntry(bytes, offset + Integer.BYTES, length);
        yield offset + Integer.BYTES + length;
      }
      case ARRAY -> {
        int[] end = {offset + Integer.BYTES};
        ((ArrayBlockBuilder) out)
            .buildEntry(
                elements -> {
                  for (int left = bytes.getInt(offset); left > 0; left--) {
                    end[0] = read(type.elementType(), bytes, end[0], elements);
                  }
                });
        yield end[0];
      }
    };
  }
}
