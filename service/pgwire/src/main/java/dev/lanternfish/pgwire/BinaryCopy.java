package dev.lanternfish.pgwire;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.BinaryFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** COPY's binary format, whose rows are laid out as those of a binary result. */
public final class BinaryCopy {
  private static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', -1, '\r', '\n', 0};
  private static final short END = -1;

  private BinaryCopy() {}

  /** Writes each row with one call, and returns their count. */
  public static long write(List<Column> columns, Iterator<Page> pages, OutputStream out)
      throws IOException {
    var encoder = new RowEncoder(new RowShape(columns, List.of(Format.BINARY)), ZoneOffset.UTC);
    // No flags and no header extension.
    ByteBuf row = Unpooled.buffer().writeBytes(SIGNATURE).writeInt(0).writeInt(0);
    long count = 0;
    while (pages.hasNext()) {
      Page page = pages.next();
      for (int position = 0; position < page.getPositionCount(); position++, count++) {
        encoder.write(page, position, row);
        row.readBytes(out, row.readableBytes()).clear();
      }
    }
    row.writeShort(END).readBytes(out, row.readableBytes());
    return count;
  }

  /** Reads lazily. */
  public static Iterator<Page> read(List<Column> columns, InputStream input) {
    return new Reader(columns, new DataInputStream(input));
  }

  private static final class Reader extends AbstractIterator<Page> {
    private final List<Column> columns;
    private final DataInputStream in;
    private final PageBuilder page;
    private long row;
    private boolean ended;

    Reader(List<Column> columns, DataInputStream in) {
      this.columns = columns;
      this.in = in;
      page = new PageBuilder(columns.stream().map(column -> column.type().blockType()).toList());
    }

    @Override
    protected @Nullable Page computeNext() {
      page.reset();
      try {
        if (row == 0) {
          readHeader();
        }
        while (!ended && !page.isFull()) {
          readRow();
        }
      } catch (EOFException _) {
        throw malformed("the data ends in the middle of it");
      } catch (IOException e) {
        throw new SqlException(SqlState.IO_ERROR, "COPY failed: " + e.getMessage(), e);
      }
      return page.isEmpty() ? endOfData() : page.build();
    }

    private void readHeader() throws IOException {
      if (!Arrays.equals(in.readNBytes(SIGNATURE.length), SIGNATURE) || in.readInt() >>> 16 != 0) {
        throw malformed("the signature or its flags are not recognized");
      }
      in.skipNBytes(in.readInt());
    }

    private void readRow() throws IOException {
      row++;
      int high = in.read();
      // Some drivers send no trailer, and PostgreSQL asks for none.
      int fields = high < 0 ? END : (short) (high << Byte.SIZE | in.readUnsignedByte());
      if (fields == END) {
        ended = true;
        if (in.read() >= 0) {
          throw malformed("there is data after the trailer");
        }
        return;
      }
      if (fields != columns.size()) {
        throw malformed("it has " + fields + " fields, not " + columns.size());
      }
      page.declarePosition();
      for (int i = 0; i < fields; i++) {
        SqlType type = columns.get(i).type();
        Values.write(type, page.getBlockBuilder(i), readField(type));
      }
    }

    private @Nullable Object readField(SqlType type) throws IOException {
      int length = in.readInt();
      if (length == -1) {
        return null;
      }
      if (length < 0 || length > Inbox.MAX_MESSAGE_BYTES) {
        throw malformed("a field's length is " + length);
      }
      byte[] bytes = new byte[length];
      in.readFully(bytes);
      return BinaryFormat.decode(type, bytes);
    }

    private SqlException malformed(String cause) {
      return new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "binary COPY, row " + row + ": " + cause);
    }
  }
}
