package dev.lanternfish.tables.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lanternfish.core.Crc32c;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.ByteRange;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * A CRC-32C for each block of a Parquet file, whatever it holds: pages, their headers or the
 * footer. They are a last, binary field of the footer, which other readers skip as Thrift requires.
 *
 * <pre>
 * covered bytes | field header | checksums | two lengths | CRC of these | mark | stop | footer length | PAR1
 * </pre>
 */
public final class Checksums {
  static final int BLOCK_BYTES = 16 << 10;

  /** What ends any Parquet file: Thrift's stop byte, the footer's length, and the magic number. */
  static final int END_BYTES = 9;

  /** A binary field with the id that Parquet reserves for extensions. */
  private static final byte[] FIELD = {0x08, (byte) 0xFF, (byte) 0xFF, 0x01};

  private static final byte[] MARK = "LFCRC32C".getBytes(US_ASCII);
  private static final int SUMMARY_BYTES = 2 * Long.BYTES + MARK.length;

  private final long covered;
  private final int[] blocks;

  Checksums(long covered, int[] blocks) {
    this.covered = covered;
    this.blocks = blocks;
  }

  /** The bytes that follow the covered ones, given the footer's length without them. */
  byte[] ending(int footerLength) {
    int payload = blocks.length * Integer.BYTES + SUMMARY_BYTES;
    ByteBuffer out = ByteBuffer.allocate(payload + 32).order(LITTLE_ENDIAN).put(FIELD);
    for (int rest = payload; rest > 0; rest >>>= 7) {
      out.put((byte) (rest > 0x7F ? rest | 0x80 : rest));
    }
    Arrays.stream(blocks).forEach(out::putInt);
    out.putLong(covered).putInt(footerLength);
    out.putInt(Crc32c.of(out.array(), 0, out.position())).put(MARK);
    int added = out.position();
    out.put((byte) 0).putInt(footerLength + added).put("PAR1".getBytes(US_ASCII));
    return Arrays.copyOf(out.array(), out.position());
  }

  /** Empty for a file that has none. */
  static Optional<Checksums> read(ObjectStore.Reader file, long size, String uri) {
    int tail = SUMMARY_BYTES + END_BYTES;
    if (size < tail) {
      return Optional.empty();
    }
    ByteBuffer summary = read(file, size - tail, tail);
    long covered = summary.getLong();
    int footerLength = summary.getInt();
    if (!summary.slice(2 * Long.BYTES, MARK.length).equals(ByteBuffer.wrap(MARK))) {
      return Optional.empty();
    }
    long tableBytes = Math.ceilDiv(covered, BLOCK_BYTES) * Integer.BYTES;
    long header = size - tail - tableBytes - covered;
    if (covered < 0 || covered > size || header < 0 || header > 2L * FIELD.length + 1) {
      throw StoreException.damaged(uri, null);
    }
    ByteBuffer ending = read(file, covered, Math.toIntExact(size - covered));
    int[] blocks = new int[(int) tableBytes / Integer.BYTES];
    ending.position((int) header).asIntBuffer().get(blocks);
    Checksums checksums = new Checksums(covered, blocks);
    if (!Arrays.equals(checksums.ending(footerLength), ending.array())) {
      throw StoreException.damaged(uri, null);
    }
    return Optional.of(checksums);
  }

  /** The whole blocks around a range, which are what can be checked. */
  ByteRange around(ByteRange range) {
    return ByteRange.between(
        range.position() - range.position() % BLOCK_BYTES,
        Math.max(
            range.end(), Math.min(covered, Math.ceilDiv(range.end(), BLOCK_BYTES) * BLOCK_BYTES)));
  }

  /** Whether the bytes of a range that {@link #around} gave are as they were written. */
  boolean match(ByteRange range, Slice bytes) {
    for (long start = range.position();
        start < Math.min(range.end(), covered);
        start += BLOCK_BYTES) {
      int offset = bytes.byteArrayOffset() + (int) (start - range.position());
      int size = (int) Math.min(BLOCK_BYTES, covered - start);
      if (Crc32c.of(bytes.byteArray(), offset, size) != blocks[(int) (start / BLOCK_BYTES)]) {
        return false;
      }
    }
    return true;
  }

  /** Reads the whole blocks around a range, and fails if one of them has changed. */
  Slice readVerified(ObjectStore.Reader file, long position, int length, String uri) {
    ByteRange wanted = new ByteRange(position, length);
    ByteRange whole = around(wanted);
    Slice bytes = readUnverified(file, whole.position(), whole.length());
    if (!match(whole, bytes)) {
      throw StoreException.damaged(uri, null);
    }
    return wanted.cutFrom(whole, bytes);
  }

  static Slice readUnverified(ObjectStore.Reader file, long position, int length) {
    return Slices.wrappedBuffer(read(file, position, length).array());
  }

  int retainedBytes() {
    return blocks.length * Integer.BYTES;
  }

  private static ByteBuffer read(ObjectStore.Reader file, long position, int length) {
    byte[] bytes = new byte[length];
    file.readFully(position, bytes, 0, length);
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }
}
