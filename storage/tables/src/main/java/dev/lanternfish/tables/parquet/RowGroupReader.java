package dev.lanternfish.tables.parquet;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Selection;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;

/** Cuts the selected rows of one row group into pages, whose columns are decoded on demand. */
final class RowGroupReader {
  /** Bounds the dictionary codes that are decoded for one page of scattered rows. */
  private static final int LONGEST_SPAN = 128 << 10;

  private final BlockMetadata rowGroup;
  private final @Nullable PeekableIntIterator selected;
  private final IntFunction<ColumnCursor> open;
  private final @Nullable ColumnCursor[] cursors;
  private final PageSizing size;
  private long nextRow;
  private int turns;

  RowGroupReader(
      RowSelection selection, int columns, IntFunction<ColumnCursor> open, PageSizing size) {
    this.open = open;
    this.size = size;
    rowGroup = selection.rowGroup();
    selected = selection.rows() == null ? null : selection.rows().getIntIterator();
    cursors = new ColumnCursor[columns];
  }

  @Nullable Rows next() {
    turns++;
    if (selected == null) {
      int count =
          nextRow == rowGroup.rowCount()
              ? 0
              : (int) Math.min(size.next(), rowGroup.rowCount() - nextRow);
      nextRow += count;
      return count == 0 ? null : new Rows(nextRow - count, null, count);
    }
    if (!selected.hasNext()) {
      return null;
    }
    int first = selected.peekNext();
    int[] rows = new int[size.next()];
    int count = 0;
    while (count < rows.length
        && selected.hasNext()
        && selected.peekNext() - first < LONGEST_SPAN) {
      rows[count++] = selected.next() - first;
    }
    return new Rows(first, rows[count - 1] == count - 1 ? null : rows, count);
  }

  /** Some rows, which can be read until the next are taken. */
  final class Rows implements LazyPage.Rows {
    private final int turn = turns;
    private final @Nullable Block[] decoded = new Block[cursors.length];
    private final long base;
    private final int taken;
    private int @Nullable [] rows;
    private int count;

    private Rows(long base, int @Nullable [] rows, int count) {
      this.base = base;
      this.rows = rows;
      this.count = count;
      taken = count;
    }

    @Override
    public int count() {
      return count;
    }

    @Override
    public void select(int[] positions, int kept) {
      for (int column = 0; column < decoded.length; column++) {
        Block block = decoded[column];
        decoded[column] = block == null ? null : Blocks.select(block, positions, kept);
      }
      rows = rows == null ? positions : new Selection(positions, kept).of(rows);
      count = kept;
    }

    /** Decodes a column, which can be done only once. */
    Block read(int column) {
      checkState(turn == turns, "the reader has moved on");
      ColumnCursor cursor = cursors[column];
      if (cursor == null) {
        cursor = open.apply(column);
        cursors[column] = cursor;
      }
      Block block = cursor.read(base, rows, count);
      size.observe(column, cursor.decodedBytes(), taken);
      return block;
    }

    /** For a column that several channels show. */
    Block readShared(int column) {
      Block block = decoded[column];
      if (block == null) {
        block = read(column);
        decoded[column] = block;
      }
      return block;
    }

    /** Each row's position in its file. */
    Block positions() {
      long first = rowGroup.fileRowCountOffset() + base;
      long[] positions = new long[count];
      for (int i = 0; i < positions.length; i++) {
        positions[i] = first + (rows == null ? i : rows[i]);
      }
      return new LongArrayBlock(count, Optional.empty(), positions);
    }
  }
}
