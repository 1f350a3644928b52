package dev.lanternfish.exec.page;

import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlockEncoding;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockEncoding;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.block.ByteArrayBlockEncoding;
import io.trino.spi.block.DictionaryBlockEncoding;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.LongArrayBlockEncoding;
import io.trino.spi.block.RunLengthBlockEncoding;
import io.trino.spi.block.VariableWidthBlockEncoding;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;

/** A page as bytes, in Trino's block encodings. The bytes never outlive a statement. */
public final class PageCodec {
  private static final List<BlockEncoding> ENCODINGS =
      List.of(
          new LongArrayBlockEncoding(false, false),
          new VariableWidthBlockEncoding(),
          new ByteArrayBlockEncoding(false, false),
          new DictionaryBlockEncoding(),
          new RunLengthBlockEncoding(),
          new ArrayBlockEncoding());

  /** In place of a position among the encodings. */
  private static final byte FLOATS = -1;

  private static final BlockEncodingSerde BLOCKS = new Blocks();
  private static final int HEADER_BYTES_PER_BLOCK = 64;

  private PageCodec() {}

  public static Slice encode(Page page) {
    SliceOutput out =
        new DynamicSliceOutput(
            Math.toIntExact(
                page.getSizeInBytes() + HEADER_BYTES_PER_BLOCK * (page.getChannelCount() + 1L)));
    out.writeInt(page.getPositionCount());
    out.writeInt(page.getChannelCount());
    for (int column = 0; column < page.getChannelCount(); column++) {
      BLOCKS.writeBlock(out, page.getBlock(column));
    }
    return out.slice();
  }

  /** The page may share memory with the bytes. */
  public static Page decode(Slice bytes) {
    SliceInput in = bytes.getInput();
    int rows = in.readInt();
    Block[] blocks = new Block[in.readInt()];
    for (int column = 0; column < blocks.length; column++) {
      blocks[column] = BLOCKS.readBlock(in);
    }
    return new Page(rows, blocks);
  }

  private static final class Blocks implements BlockEncodingSerde {
    @Override
    public Block readBlock(SliceInput in) {
      byte tag = in.readByte();
      return tag == FLOATS ? FloatBlocks.read(in) : ENCODINGS.get(tag).readBlock(this, in);
    }

    @Override
    public void writeBlock(SliceOutput out, Block block) {
      if (block instanceof LongArrayBlock longs && FloatBlocks.fits(longs)) {
        FloatBlocks.write(out.appendByte(FLOATS), longs);
        return;
      }
      for (int tag = 0; tag < ENCODINGS.size(); tag++) {
        BlockEncoding encoding = ENCODINGS.get(tag);
        if (encoding.getBlockClass() == block.getClass()) {
          Optional<Block> simpler = encoding.replacementBlockForWrite(block);
          if (simpler.isPresent()) {
            writeBlock(out, simpler.get());
          } else {
            out.writeByte(tag);
            encoding.writeBlock(this, out, block);
          }
          return;
        }
      }
      throw new IllegalArgumentException("no layout uses " + block.getClass().getSimpleName());
    }

    @Override
    public Type readType(SliceInput in) {
      throw new UnsupportedOperationException("only maps and rows carry types");
    }

    @Override
    public void writeType(SliceOutput out, Type type) {
      throw new UnsupportedOperationException("only maps and rows carry types");
    }
  }
}
