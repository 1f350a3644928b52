package dev.lanternfish.exec.page;

import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.block.VariableWidthBlock;

/**
 * What rows weigh once they are copied. A view's own size goes by its dictionary's average entry,
 * which says nothing of rows that repeat one long value.
 */
public final class RowSizes {
  private static final int FIRST_STEP = 1024;
  private static final int FEW_ROWS = 4;

  private RowSizes() {}

  public static long bytes(Page page, int from, int to) {
    long bytes = 0;
    for (int column = 0; column < page.getChannelCount(); column++) {
      bytes += bytes(page.getBlock(column), from, to);
    }
    return bytes;
  }

  /** A page builder's own count leaves out the texts of rows that were added as a range. */
  public static long bytes(PageBuilder builder, int columns) {
    long bytes = 0;
    for (int column = 0; column < columns; column++) {
      bytes += builder.getBlockBuilder(column).getSizeInBytes();
    }
    return bytes;
  }

  private static long bytes(Block block, int from, int to) {
    return switch (block) {
      case RunLengthEncodedBlock run -> (to - from) * bytes(run.getValue(), 0, 1);
      case DictionaryBlock view when varies(view) -> {
        long bytes = 0;
        for (int row = from; row < to; row++) {
          int entry = view.getId(row);
          bytes += bytes(view.getDictionary(), entry, entry + 1);
        }
        yield bytes;
      }
      case ArrayBlock arrays -> {
        int[] offsets = arrays.getRawOffsets();
        int base = arrays.getOffsetBase();
        yield (long) Integer.BYTES * (to - from)
            + bytes(arrays.getRawElementBlock(), offsets[base + from], offsets[base + to]);
      }
      case VariableWidthBlock values -> values.getRegionSizeInBytes(from, to - from);
      default -> (long) Long.BYTES * (to - from);
    };
  }

  /** Bounds a view by the longest entry of a small dictionary, and so looks at no row. */
  private static boolean surelyFit(Page page, int from, int to, long maxBytes) {
    long bytes = 0;
    for (int column = 0; column < page.getChannelCount(); column++) {
      Block block = page.getBlock(column);
      if (block instanceof DictionaryBlock view && varies(view)) {
        if (view.getDictionary().getPositionCount() > Math.min(to - from, FIRST_STEP)) {
          return false;
        }
        bytes += (to - from) * widest(new Page(view.getDictionary()));
      } else if (block instanceof ArrayBlock) {
        return false;
      } else {
        bytes += bytes(block, from, to);
      }
    }
    return bytes <= maxBytes;
  }

  private static boolean varies(Block block) {
    return block.getUnderlyingValueBlock() instanceof VariableWidthBlock
        || block.getUnderlyingValueBlock() instanceof ArrayBlock;
  }

  /** The mean of a page's rows if they are so few that they may be wide, and otherwise 0. */
  public static long ifFew(Page page) {
    int rows = page.getPositionCount();
    return rows == 0 || rows > FEW_ROWS ? 0 : bytes(page, 0, rows) / rows;
  }

  /** No row weighs more than this. */
  public static long widest(Page page) {
    long bytes = 0;
    for (int column = 0; column < page.getChannelCount(); column++) {
      bytes += Math.max(Long.BYTES, widest(page.getBlock(column)));
    }
    return bytes;
  }

  private static long widest(Block block) {
    int rows = varies(block) ? block.getPositionCount() : 0;
    if (block instanceof VariableWidthBlock texts && rows > 0) {
      int[] offsets = texts.getRawOffsets();
      int longest = 0;
      for (int i = texts.getRawArrayBase(), end = i + rows; i < end; i++) {
        longest = Math.max(longest, offsets[i + 1] - offsets[i]);
      }
      return bytes(texts, 0, 1) - texts.getSliceLength(0) + longest;
    }
    long widest = 0;
    for (int row = 0; row < rows; row++) {
      widest = Math.max(widest, bytes(block, row, row + 1));
    }
    return widest;
  }

  /**
   * Where the rows from {@code from} on must end to weigh at most so much. That is after one row at
   * least, and no later than {@code to}.
   */
  public static int end(Page page, int from, int to, long maxBytes) {
    if (from < to && surelyFit(page, from, to, maxBytes)) {
      return to;
    }
    int end = from;
    long room = maxBytes;
    for (int step = FIRST_STEP; end < to && step > 0; ) {
      step = Math.min(step, to - end);
      long bytes = bytes(page, end, end + step);
      if (bytes <= room) {
        room -= bytes;
        end += step;
      } else {
        step /= 2;
      }
    }
    return Math.min(to, Math.max(end, from + 1));
  }
}
