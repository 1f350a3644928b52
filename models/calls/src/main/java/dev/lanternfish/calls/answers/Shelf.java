package dev.lanternfish.calls.answers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the bytes of a merge's segments: the first on the heap, and the rest in a scratch file. */
final class Shelf implements AutoCloseable {
  private static final long HEAP_BYTES = 16 << 20;

  private final @Nullable Path folder;
  private @Nullable SparseFile file;
  private long bytes;

  /** Without a folder, it keeps all on the heap. */
  Shelf(@Nullable Path folder) {
    this.folder = folder;
  }

  synchronized Supplier<byte[]> keep(byte[] content) {
    long offset = bytes;
    int length = content.length;
    bytes += length;
    if (folder == null || bytes <= HEAP_BYTES) {
      return () -> content;
    }
    try {
      SparseFile open = file == null ? new SparseFile(folder) : file;
      file = open;
      open.write(offset, content);
      return () -> read(open, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] read(SparseFile file, long offset, int length) {
    try {
      return file.read(offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() {
    if (file != null) {
      file.close();
    }
  }
}
