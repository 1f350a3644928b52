package dev.lanternfish.tables;

import dev.lanternfish.store.InMemoryStore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the range reads of Parquet files. */
final class CountingStore extends InMemoryStore {
  private final AtomicInteger reads = new AtomicInteger();

  private final AtomicLong bytes = new AtomicLong();

  /** How many bytes the work reads. */
  long bytesOf(Runnable work) {
    long before = bytes.get();
    work.run();
    return bytes.get() - before;
  }

  /** How many reads the work makes. */
  int readsOf(Runnable work) {
    int before = reads.get();
    work.run();
    return reads.get() - before;
  }

  @Override
  public Reader open(String key) {
    Reader reader = super.open(key);
    return new Reader() {
      @Override
      public void readFully(long position, byte[] buffer, int offset, int length) {
        reads.addAndGet(key.endsWith(".parquet") ? 1 : 0);
        bytes.addAndGet(key.endsWith(".parquet") ? length : 0);
        reader.readFully(position, buffer, offset, length);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }
}
