package dev.lanternfish.tables.spi;

import io.trino.spi.Page;
import java.util.List;

/** Writes pages to new data files, for one thread at a time. Calls block. It commits nothing. */
public interface PageSink extends AutoCloseable {
  /** The most that {@link #retainedBytes} reaches between calls. */
  long MEMORY_LIMIT = 64 << 20;

  void append(Page page);

  long retainedBytes();

  /** Frees all memory by ending the open files. Later rows go to new ones. */
  void flush();

  /** Returns every file written, all of them durable. */
  List<WrittenFile> finish();

  /** Deletes what was written, unless {@link #finish} has returned. */
  @Override
  void close();
}
