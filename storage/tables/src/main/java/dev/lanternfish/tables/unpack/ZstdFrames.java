package dev.lanternfish.tables.unpack;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.commons.io.IOUtils;

/**
 * The next frames of Zstandard (RFC 8878) that have the same long window, or none. It drops
 * skippable frames, and passes on all that it cannot parse, for the decoder to judge.
 */
final class ZstdFrames extends InputStream {
  private static final int MAGIC = 0xFD2FB528;

  /** Its last four bits may be any. */
  private static final int SKIPPABLE = 0x184D2A50;

  private static final int MOST_HEADER_BYTES = 18;
  private static final int BLOCK_HEADER_BYTES = 3;
  private static final int BLOCK_OF_ONE_BYTE = 1;
  private static final long USUAL_WINDOW = 8 << 20;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private record Header(long bytes, long longWindow, boolean checksum) {}

  private final InputStream input;
  private final long longWindow;
  private Header frame;
  private boolean inFrame = true;
  private boolean othersFollow;

  /** Bytes until the next header. */
  private long left;

  /** The input must support a reset, and stays open. */
  ZstdFrames(InputStream input) throws IOException {
    this.input = input;
    frame = header(0);
    longWindow = frame.longWindow;
    left = frame.bytes;
  }

  /** In bytes, or 0 for usual frames. */
  long longWindow() {
    return longWindow;
  }

  /** Whether it has ended before a frame of another kind. */
  boolean othersFollow() {
    return othersFollow;
  }

  private Header header(long windowIfUnknown) throws IOException {
    ByteBuffer head = peek(MOST_HEADER_BYTES);
    int magic = head.getInt();
    while ((magic & ~0xF) == SKIPPABLE) {
      IOUtils.skipFully(input, 2 * Integer.BYTES + Integer.toUnsignedLong(head.getInt()));
      head = peek(MOST_HEADER_BYTES);
      magic = head.getInt();
    }
    if (magic != MAGIC) {
      // The decoder takes the last one to three bytes of a file for its end.
      if ((byte) magic == (byte) MAGIC || (byte) (magic & ~0xF) == (byte) SKIPPABLE) {
        throw cutShort();
      }
      return new Header(UNKNOWN, windowIfUnknown, false);
    }
    int flags = head.get() & 0xFF;
    boolean oneSegment = (flags & 0x20) != 0;
    long window = 0;
    if (!oneSegment) {
      int code = head.get() & 0xFF;
      window = (8L + (code & 7)) << (7 + (code >> 3));
    }
    int sizeAt = head.position() + (1 << (flags & 3)) / 2;
    int sizeBytes = flags >> 6 == 0 && !oneSegment ? 0 : 1 << (flags >> 6);
    if (oneSegment) {
      window = head.getLong(sizeAt) & (-1L >>> (Long.SIZE - Byte.SIZE * sizeBytes));
    }
    return new Header(
        (long) sizeAt + sizeBytes, window > USUAL_WINDOW ? window : 0, (flags & 4) != 0);
  }

  private static EOFException cutShort() {
    return new EOFException("a frame of Zstandard is cut short");
  }

  private ByteBuffer peek(int bytes) throws IOException {
    input.mark(bytes);
    byte[] next = input.readNBytes(bytes);
    input.reset();
    return ByteBuffer.wrap(Arrays.copyOf(next, bytes)).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (left == 0 && inFrame) {
      int block = peek(Integer.BYTES).getInt() & 0xFFFFFF;
      inFrame = (block & 1) == 0;
      left = BLOCK_HEADER_BYTES + (((block >> 1) & 3) == BLOCK_OF_ONE_BYTE ? 1L : block >> 3);
      left += !inFrame && frame.checksum ? Integer.BYTES : 0;
    } else if (left == 0) {
      frame = header(longWindow);
      othersFollow = frame.longWindow != longWindow;
      if (othersFollow) {
        return -1;
      }
      inFrame = true;
      left = frame.bytes;
    }
    int count = input.read(buffer, offset, (int) Math.min(length, left));
    if (count < 0 && frame.bytes != UNKNOWN) {
      throw cutShort();
    }
    left -= Math.max(count, 0);
    return count;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : one[0] & 0xFF;
  }
}
