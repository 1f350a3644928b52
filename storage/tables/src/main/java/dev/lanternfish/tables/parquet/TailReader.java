package dev.lanternfish.tables.parquet;

import dev.lanternfish.store.ObjectStore;

/** Reads a file's end once, so that its checksums and its footer cost one request together. */
final class TailReader implements ObjectStore.Reader {
  private static final int TAIL_BYTES = StoreDataSource.FOOTER_READ_BYTES + Checksums.BLOCK_BYTES;

  private final ObjectStore.Reader file;
  private final byte[] tail;
  private final long start;

  /** The file stays the caller's to close. */
  TailReader(ObjectStore.Reader file, long size) {
    this.file = file;
    tail = new byte[(int) Math.min(size, TAIL_BYTES)];
    start = size - tail.length;
    file.readFully(start, tail, 0, tail.length);
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) {
    if (position < start) {
      file.readFully(position, buffer, offset, length);
    } else {
      System.arraycopy(tail, (int) (position - start), buffer, offset, length);
    }
  }

  @Override
  public void close() {}
}
