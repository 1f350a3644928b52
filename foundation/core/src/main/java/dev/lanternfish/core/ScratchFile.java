package dev.lanternfish.core;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.airlift.slice.Slice;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file on the node's own disk that only grows. It has no name once it is open, so a crash leaves
 * nothing behind. One thread at a time appends, and any may read.
 */
public final class ScratchFile implements AutoCloseable {
  /** The JDK copies each heap buffer through a native one of the same size, and keeps that. */
  private static final int TRANSFER_BYTES = 128 << 10;

  private final FileChannel channel;
  private volatile long length;

  public ScratchFile(Path directory) {
    try {
      Path path = Files.createTempFile(Files.createDirectories(directory), "scratch", null);
      channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }

  /** The file grows by all of the parts at once, or not at all. */
  public void append(Slice... parts) {
    long end = length;
    try {
      for (Slice part : parts) {
        for (int done = 0; done < part.length(); ) {
          ByteBuffer next = part.toByteBuffer(done, Math.min(part.length() - done, TRANSFER_BYTES));
          done += channel.write(next, end + done);
        }
        end += part.length();
      }
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
    length = end;
  }

  public long length() {
    return length;
  }

  public byte[] read(long offset, int bytes) {
    byte[] into = new byte[bytes];
    try {
      for (int done = 0; done < bytes; ) {
        ByteBuffer next = ByteBuffer.wrap(into, done, Math.min(bytes - done, TRANSFER_BYTES));
        int count = channel.read(next, offset + done);
        if (count < 0) {
          throw new EOFException("the file is shorter than what was written");
        }
        done += count;
      }
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
    return into;
  }

  /** Frees the disk space. It may be called more than once. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }
}
