package dev.lanternfish.exec.page;

import dev.lanternfish.core.Spool;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.VariableWidthBlock;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A page that waits on the disk. The bytes of a large column of texts are written from their array
 * and read into their new one, where encoding the page would copy them each way.
 */
public final class SpooledPage {
  /** Copying fewer costs less than the system calls for an entry of their own. */
  private static final int LARGE_COLUMN_BYTES = 64 << 10;

  /** Each large column is here as where its texts end. That of a NULL is inverted. */
  private final Spool.Entry rest;

  private final Map<Integer, Spool.Entry> textsByColumn = new HashMap<>(0);

  /**
   * @throws dev.lanternfish.core.SqlException if the disk fails
   */
  public SpooledPage(Page page, Spool disk) {
    int rows = page.getPositionCount();
    Block[] blocks = new Block[page.getChannelCount()];
    for (int column = 0; column < blocks.length; column++) {
      blocks[column] = page.getBlock(column);
      if (blocks[column] instanceof VariableWidthBlock texts
          && texts.getSizeInBytes() >= LARGE_COLUMN_BYTES) {
        int start = texts.getRawSliceOffset(0);
        long[] ends = new long[rows];
        int end = 0;
        for (int row = 0; row < rows; row++) {
          end += texts.getSliceLength(row);
          ends[row] = texts.isNull(row) ? ~end : end;
        }
        textsByColumn.put(column, disk.add(texts.getRawSlice().slice(start, end)));
        blocks[column] = new LongArrayBlock(rows, Optional.empty(), ends);
      }
    }
    rest = disk.add(PageCodec.encode(new Page(rows, blocks)));
  }

  /** What it takes on the disk. */
  public long bytes() {
    return rest.length() + textsByColumn.values().stream().mapToLong(Spool.Entry::length).sum();
  }

  /** Reads it, once, and frees its space. */
  public Page take() {
    Page page = PageCodec.decode(take(rest));
    Block[] blocks = new Block[page.getChannelCount()];
    for (int column = 0; column < blocks.length; column++) {
      blocks[column] =
          textsByColumn.get(column) instanceof Spool.Entry bytes
              ? texts((LongArrayBlock) page.getBlock(column), take(bytes))
              : page.getBlock(column);
    }
    return new Page(page.getPositionCount(), blocks);
  }

  private static Slice take(Spool.Entry entry) {
    Slice bytes = Slices.wrappedBuffer(entry.read());
    entry.release();
    return bytes;
  }

  private static Block texts(LongArrayBlock ends, Slice bytes) {
    int rows = ends.getPositionCount();
    int[] offsets = new int[rows + 1];
    long[] valid = new long[Math.ceilDiv(rows, Long.SIZE)];
    boolean hasNull = false;
    for (int row = 0; row < rows; row++) {
      int end = (int) ends.getLong(row);
      offsets[row + 1] = end < 0 ? ~end : end;
      valid[row / Long.SIZE] |= end < 0 ? 0 : 1L << row;
      hasNull |= end < 0;
    }
    return new VariableWidthBlock(
        rows, bytes, offsets, hasNull ? Optional.of(valid) : Optional.empty());
  }
}
