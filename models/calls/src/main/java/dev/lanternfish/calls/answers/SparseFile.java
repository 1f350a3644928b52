package dev.lanternfish.calls.answers;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A scratch file that is written and read at any offset. It has no name, so a crash frees it. */
final class SparseFile implements AutoCloseable {
  private final FileChannel channel;
  private final Arena arena = Arena.ofShared();

  SparseFile(Path directory) throws IOException {
    Path path = Files.createTempFile(Files.createDirectories(directory), "", "");
    channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  void write(long offset, byte[] bytes) throws IOException {
    ValueFiles.write(channel, offset, bytes);
  }

  byte[] read(long offset, int length) throws IOException {
    return ValueFiles.read(channel, offset, length);
  }

  /** Touch only what was written before: elsewhere, a full disk would be a fault of memory. */
  MemorySegment map(long bytes) throws IOException {
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
  }

  /** All of it. That outlasts {@link #close}, until the collector frees it. */
  ByteBuffer mapWhileReachable() throws IOException {
    return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
  }

  @Override
  public void close() {
    try (channel) {
      arena.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
