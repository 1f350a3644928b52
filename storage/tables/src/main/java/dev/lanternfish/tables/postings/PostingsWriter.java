package dev.lanternfish.tables.postings;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Collects the places of one term, in ascending order, as {@link Postings} reads them. */
final class PostingsWriter {
  private final Encoder rows = new Encoder();
  private final Encoder positions = new Encoder();
  private @Nullable IntArrayList skips;
  private int count;
  private int writtenRow = -1;
  private int row = -1;
  private int frequency;
  private int position;

  /** Returns how many more bytes it holds. */
  int add(int inRow, int atPosition) {
    int before = rows.capacity() + positions.capacity();
    if (inRow != row) {
      endRow();
      if (count > 0 && count % Postings.SKIP_ROWS == 0) {
        skips = skips == null ? new IntArrayList() : skips;
        skips.addElements(skips.size(), new int[] {row, rows.size(), positions.size()});
      }
      count++;
      row = inRow;
      position = 0;
    }
    positions.number(atPosition - position);
    position = atPosition;
    frequency++;
    return rows.capacity() + positions.capacity() - before;
  }

  /** The lowest bit says whether a frequency follows, since most are one. */
  private void endRow() {
    if (frequency > 0) {
      rows.number((long) (row - writtenRow) << 1 | (frequency > 1 ? 1 : 0));
      if (frequency > 1) {
        rows.number(frequency);
      }
      writtenRow = row;
      frequency = 0;
    }
  }

  Postings finish() {
    endRow();
    ByteBuffer table = ByteBuffer.allocate(skips == null ? 0 : skips.size() * Integer.BYTES);
    if (skips != null) {
      table.asIntBuffer().put(skips.toIntArray());
    }
    byte[] rowBytes = Bytes.concat(table.array(), rows.toBytes());
    byte[] positionBytes = positions.toBytes();
    return new Postings(
        count, rowBytes.length + positionBytes.length, () -> rowBytes, () -> positionBytes);
  }
}
