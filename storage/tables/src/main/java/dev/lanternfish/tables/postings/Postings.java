package dev.lanternfish.tables.postings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where one term occurs in a segment. Each part is fetched only once it is needed.
 *
 * @param count how many rows have it
 * @param bytes the size of its rows and positions
 * @param rows first the skips: after each {@link #SKIP_ROWS} rows, the last row and where the rows
 *     and positions go on. Then for each row, its distance from the last, and how often it has the
 *     term
 * @param positions for each occurrence, its distance from the last in that row
 */
record Postings(int count, int bytes, Part rows, Part positions) {
  static final int SKIP_ROWS = 128;
  static final Postings NONE = new PostingsWriter().finish();

  private static final int SKIP_BYTES = 3 * Integer.BYTES;

  Cursor cursor() {
    return new Cursor();
  }

  final class Cursor implements RowCursor {
    private final int skipsEnd = Math.max(0, count - 1) / SKIP_ROWS * SKIP_BYTES;
    private final ByteBuffer skipTable = ByteBuffer.wrap(rows.get(), 0, skipsEnd);
    private final Decoder rowReader = new Decoder(skipTable.array());
    private final IntArrayList inRow = new IntArrayList();
    private @Nullable Decoder positionReader;
    private int passed;
    private int row = -1;
    private int frequency;

    /** The last row before the next skip. */
    private int skipRow = rowBefore(0);

    private int nextSkip;

    /** Where the positions go on after a skip, until they are read. */
    private int positionOffset;

    private int unreadPositions;

    private Cursor() {
      rowReader.seek(skipsEnd);
    }

    int count() {
      return count;
    }

    @Override
    public int advance(int target) {
      if (target > skipRow) {
        skip(target);
      }
      while (row < target) {
        if (passed == count) {
          row = END;
          break;
        }
        long code = rowReader.number();
        row += (int) (code >>> 1);
        frequency = (code & 1) == 0 ? 1 : rowReader.integer();
        unreadPositions += frequency;
        passed++;
      }
      return row;
    }

    private int rowBefore(int skip) {
      return skip * SKIP_BYTES < skipTable.limit() ? skipTable.getInt(skip * SKIP_BYTES) : END;
    }

    private void skip(int target) {
      while (target > skipRow) {
        skipRow = rowBefore(++nextSkip);
      }
      if (nextSkip * SKIP_ROWS > passed) {
        int entry = (nextSkip - 1) * SKIP_BYTES;
        passed = nextSkip * SKIP_ROWS;
        row = skipTable.getInt(entry);
        rowReader.seek(skipsEnd + skipTable.getInt(entry + Integer.BYTES));
        positionOffset = skipTable.getInt(entry + 2 * Integer.BYTES);
        unreadPositions = 0;
      }
    }

    int frequency() {
      return frequency;
    }

    /** Those in the current row. The list is used again for the next. */
    IntArrayList positionsInRow() {
      if (unreadPositions > 0) {
        positionReader = positionReader == null ? new Decoder(positions.get()) : positionReader;
        if (positionOffset > 0) {
          positionReader.seek(positionOffset);
          positionOffset = 0;
        }
        for (; unreadPositions > frequency; unreadPositions--) {
          var _ = positionReader.number();
        }
        inRow.clear();
        for (int position = 0; unreadPositions > 0; unreadPositions--) {
          position += positionReader.integer();
          inRow.add(position);
        }
      }
      return inRow;
    }
  }
}
