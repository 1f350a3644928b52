package dev.lanternfish.tables.files;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.text.CsvLines;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;

/**
 * Finds where records start in the middle of a UTF-8 file. It never guesses, so the readers of two
 * neighbouring ranges agree.
 */
sealed interface RecordStarts {
  /**
   * The first start at or after an offset above 0, or {@code limit} if there is none before that.
   */
  long first(Location file, long offset, long limit) throws IOException;

  /**
   * Only between two rows can one object end and another begin with no comma, across a line break.
   */
  record OfJson() implements RecordStarts {
    private static final int AFTER_FEED = '}' << 16 | '\n' << 8 | '{';
    private static final int AFTER_RETURN = '}' << 24 | '\r' << 16 | '\n' << 8 | '{';

    @Override
    public long first(Location file, long offset, long limit) throws IOException {
      try (Bytes bytes = new Bytes(file, Math.max(0, offset - 3), limit)) {
        for (int last = 0, next; (next = bytes.next()) >= 0; ) {
          last = last << Byte.SIZE | next;
          if (((last & 0xFFFFFF) == AFTER_FEED || last == AFTER_RETURN)
              && bytes.position >= offset) {
            return bytes.position;
          }
        }
      }
      return limit;
    }
  }

  /**
   * A line break may lie within quotes. But an odd number of quotes that do not follow a delimiter
   * either close a field or are only text, so no quote is open after them. Nor can one stay open
   * for longer than a record may be. It looks back until it has met one of the two.
   */
  record OfCsv(char delimiter, char quote) implements RecordStarts {
    private static final long FIRST_LOOK = 96 << 10;
    private static final int FURTHER = 23;
    private static final long LONGEST_RECORD = 3L * CsvLines.MAX_LINE_CHARACTERS;
    private static final int[] BYTE_ORDER_MARK = {0xEF, 0xBB, 0xBF};

    @Override
    public long first(Location file, long offset, long limit) throws IOException {
      long found = -1;
      for (long back = FIRST_LOOK; found < 0; back *= FURTHER) {
        try (Bytes bytes = new Bytes(file, Math.max(0, offset - back), limit)) {
          found = scan(bytes, offset, limit);
        }
      }
      return found;
    }

    /** Negative if these bytes do not tell. */
    private long scan(Bytes bytes, long offset, long limit) throws IOException {
      long lastQuote = bytes.position;
      boolean known = lastQuote < 0;
      boolean open = false;
      boolean odd = false;
      boolean startsField = true;
      // These bytes may start within a byte-order mark, so their first line proves nothing.
      boolean lineIsWhole = known;
      // How far into a mark the line is, or -1 once it has had anything else.
      int inMark = 0;
      for (int next; (next = bytes.next()) >= 0; ) {
        if (next == quote) {
          odd = !odd;
          inMark = -1;
          continue;
        }
        if (odd) {
          odd = false;
          open = startsField && !open;
          known |= !startsField && lineIsWhole;
          lastQuote = bytes.position;
        }
        if (next == '\n') {
          lineIsWhole = true;
          inMark = 0;
          if (!known && bytes.position - lastQuote > LONGEST_RECORD) {
            known = true;
            open = false;
          }
          if (bytes.position + 1 >= offset && !(known && open)) {
            return known ? bytes.position + 1 : -1;
          }
        } else if (inMark >= 0) {
          inMark = next == BYTE_ORDER_MARK[inMark] ? (inMark + 1) % BYTE_ORDER_MARK.length : -1;
        }
        startsField = next == delimiter || inMark == 0;
      }
      return limit;
    }
  }

  /** A range of a file, byte by byte. */
  final class Bytes implements Closeable {
    private final InputStream input;
    private final byte[] buffer = new byte[64 << 10];
    private int index;
    private int count;

    /** That of the byte last read. */
    long position;

    Bytes(Location file, long from, long to) {
      input = file.stream(from, to);
      position = from - 1;
    }

    int next() throws IOException {
      if (index == count) {
        CancellationCheck.spend(buffer.length);
        count = input.read(buffer);
        index = 0;
      }
      position++;
      return count < 0 ? -1 : Byte.toUnsignedInt(buffer[index++]);
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }
}
