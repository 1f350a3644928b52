package dev.lanternfish.tables.parquet;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.ByteRange;
import io.airlift.slice.Slice;
import java.util.function.Function;

/** Reads a file's end once, so that its checksums and its footer cost one request together. */
final class TailReader implements ObjectStore.Reader {
  static final int TAIL_BYTES = StoreDataSource.FOOTER_READ_BYTES + Checksums.BLOCK_BYTES;

  private final Function<ByteRange, Slice> file;
  private final ByteRange range;
  private final Slice tail;

  TailReader(Function<ByteRange, Slice> file, long size) {
    this.file = file;
    range = range(size);
    tail = file.apply(range);
  }

  static ByteRange range(long size) {
    return ByteRange.between(Math.max(0, size - TAIL_BYTES), size);
  }

  Slice bytes() {
    return tail;
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) {
    ByteRange wanted = new ByteRange(position, length);
    Slice bytes = position < range.position() ? file.apply(wanted) : wanted.cutFrom(range, tail);
    bytes.getBytes(0, buffer, offset, length);
  }

  @Override
  public void close() {}
}
