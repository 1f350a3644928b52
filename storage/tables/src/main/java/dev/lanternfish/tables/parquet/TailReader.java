package dev.lanternfish.tables.parquet;

import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.io.RangeCache;
import io.airlift.slice.Slice;

/** Reads a file's end once, so that its checksums and its footer cost one request together. */
final class TailReader implements ObjectStore.Reader {
  static final int TAIL_BYTES = StoreDataSource.FOOTER_READ_BYTES + Checksums.BLOCK_BYTES;

  private final ObjectStore.Reader file;
  private final RangeCache cache;
  private final String key;
  private final long start;
  private final Slice tail;
  private final boolean cached;

  /** The file stays the caller's to close. */
  TailReader(ObjectStore.Reader file, long size, RangeCache cache, String key) {
    this.file = file;
    this.cache = cache;
    this.key = key;
    int length = (int) Math.min(size, TAIL_BYTES);
    start = size - length;
    Slice found = cache.get(key, start, length);
    cached = found != null;
    tail = found != null ? found : Checksums.readUnverified(file, start, length);
  }

  Slice bytes() {
    return tail;
  }

  /** To be called once the footer has proved sound. */
  void keep() {
    if (!cached) {
      cache.put(key, start, tail);
    }
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) {
    if (position < start) {
      file.readFully(position, buffer, offset, length);
    } else {
      tail.getBytes((int) (position - start), buffer, offset, length);
    }
  }

  @Override
  public void close() {}
}
