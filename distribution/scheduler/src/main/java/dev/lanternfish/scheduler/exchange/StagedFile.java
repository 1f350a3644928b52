package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.core.Crc32c;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.store.ObjectStore;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The form in which a stage leaves its rows in the store: compressed pages in the order of their
 * buckets, an index of them, and the index's length and checksum. A {@link Split} of such a file is
 * a range of its rows.
 */
final class StagedFile {
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final int FRAME_BYTES = 5 * Integer.BYTES;

  /** One page, as the index describes it. */
  record Frame(int bucket, int rows, int length, int pageBytes, int checksum) {}

  /** A page and its description. */
  record Packed(Frame frame, Slice bytes) {}

  private StagedFile() {}

  static Packed pack(Page page, int bucket) {
    Slice plain = PageCodec.encode(page);
    Compressor compressor = ZstdCompressor.create();
    byte[] packed = new byte[compressor.maxCompressedLength(plain.length())];
    int length =
        compressor.compress(
            plain.byteArray(), plain.byteArrayOffset(), plain.length(), packed, 0, packed.length);
    return new Packed(
        new Frame(
            bucket, page.getPositionCount(), length, plain.length(), Crc32c.of(packed, 0, length)),
        Slices.wrappedBuffer(packed, 0, length));
  }

  static Page unpack(Frame frame, byte[] bytes, int offset, String uri) {
    require(Crc32c.of(bytes, offset, frame.length()) == frame.checksum(), uri);
    byte[] plain = new byte[frame.pageBytes()];
    ZstdDecompressor.create().decompress(bytes, offset, frame.length(), plain, 0, plain.length);
    return PageCodec.decode(Slices.wrappedBuffer(plain));
  }

  static byte[] footer(List<Frame> frames) {
    int length = frames.size() * FRAME_BYTES;
    ByteBuffer out = ByteBuffer.allocate(length + TRAILER_BYTES);
    for (Frame frame : frames) {
      out.putInt(frame.bucket()).putInt(frame.rows()).putInt(frame.length());
      out.putInt(frame.pageBytes()).putInt(frame.checksum());
    }
    return out.putInt(length).putInt(Crc32c.of(out.array(), 0, length)).array();
  }

  static List<Frame> readIndex(ObjectStore.Reader file, long fileBytes, String uri) {
    ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
    file.readFully(fileBytes - TRAILER_BYTES, trailer.array(), 0, TRAILER_BYTES);
    int length = trailer.getInt();
    require(length > 0 && length <= fileBytes - TRAILER_BYTES, uri);
    ByteBuffer in = ByteBuffer.allocate(length);
    file.readFully(fileBytes - TRAILER_BYTES - length, in.array(), 0, length);
    require(Crc32c.of(in.array(), 0, length) == trailer.getInt(), uri);
    List<Frame> frames = new ArrayList<>();
    while (in.hasRemaining()) {
      frames.add(new Frame(in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt()));
    }
    return frames;
  }

  private static void require(boolean intact, String uri) {
    if (!intact) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "file \"%s\" is damaged; RESUME JOB computes its rows again".formatted(uri));
    }
  }
}
