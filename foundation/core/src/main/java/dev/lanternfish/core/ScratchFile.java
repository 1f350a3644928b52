package dev.lanternfish.core;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A file on the node's own disk that only grows. It has no name once it is open, so a crash leaves
 * nothing behind. Each value is followed by its checksum. One thread at a time appends, and any may
 * read.
 */
public final class ScratchFile implements AutoCloseable {
  /** The JDK copies each heap buffer through a native one of the same size, and keeps that. */
  private static final int TRANSFER_BYTES = 128 << 10;

  /** Copying a value of this size costs less than a second system call. */
  private static final int COPIED_BYTES = 8 << 10;

  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private final Path directory;
  private final FileChannel channel;
  private volatile long length;

  public ScratchFile(Path directory) {
    this.directory = directory;
    try {
      Path path = Files.createTempFile(Files.createDirectories(directory), "scratch", null);
      channel = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw ScratchException.of(e);
    }
  }

  /** For code that is not given a node's directory. */
  public static ScratchFile temporary() {
    return new ScratchFile(Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Memory that the system may page out to the disk. Closing the arena frees both. */
  public static MemorySegment mapZeros(Path directory, long bytes, Arena arena) {
    try (var file = new ScratchFile(directory)) {
      // Written out, so that a full disk fails here and not at some later access to the memory.
      Slice zeros = Slices.allocate((int) Math.min(bytes, TRANSFER_BYTES));
      for (long offset = 0; offset < bytes; offset += zeros.length()) {
        file.write(offset, zeros);
      }
      return file.channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
    } catch (IOException e) {
      throw ScratchException.of(e);
    }
  }

  /**
   * The file grows by all of the values at once, or not at all.
   *
   * @return the offset of the first
   */
  @CanIgnoreReturnValue
  public long append(Slice... values) {
    long start = length;
    long end = start;
    for (Slice value : values) {
      byte[] checksum = checksum(end, value);
      if (value.length() <= COPIED_BYTES) {
        write(
            end,
            Slices.allocate(value.length() + CHECKSUM_BYTES)
                .getOutput()
                .appendBytes(value)
                .appendBytes(checksum)
                .slice());
      } else {
        write(end, value);
        write(end + value.length(), Slices.wrappedBuffer(checksum));
      }
      end = next(end, value.length());
    }
    length = end;
    return start;
  }

  public long length() {
    return length;
  }

  /** The offset of the value that follows one of so many bytes. */
  public static long next(long offset, int bytes) {
    return offset + bytes + CHECKSUM_BYTES;
  }

  /** Reads one whole value, or throws XX001 if it is not what was written. */
  public byte[] read(long offset, int bytes) {
    byte[] value;
    byte[] stored;
    if (bytes <= COPIED_BYTES) {
      byte[] both = readUnchecked(offset, bytes + CHECKSUM_BYTES);
      value = Arrays.copyOf(both, bytes);
      stored = Arrays.copyOfRange(both, bytes, both.length);
    } else {
      value = readUnchecked(offset, bytes);
      stored = readUnchecked(offset + bytes, CHECKSUM_BYTES);
    }
    if (!Arrays.equals(stored, checksum(offset, Slices.wrappedBuffer(value)))) {
      throw ScratchException.damaged(directory);
    }
    return value;
  }

  /**
   * It covers the offset too, or a sound value in the wrong place would pass, and so would zeros.
   */
  private static byte[] checksum(long offset, Slice value) {
    var crc = new CRC32C();
    crc.update(Longs.toByteArray(offset));
    crc.update(value.toByteBuffer());
    return Ints.toByteArray((int) crc.getValue());
  }

  private void write(long offset, Slice bytes) {
    try {
      for (int done = 0; done < bytes.length(); ) {
        ByteBuffer next = bytes.toByteBuffer(done, Math.min(bytes.length() - done, TRANSFER_BYTES));
        done += channel.write(next, offset + done);
      }
    } catch (IOException e) {
      throw ScratchException.of(e);
    }
  }

  private byte[] readUnchecked(long offset, int bytes) {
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
      throw ScratchException.of(e);
    }
    return into;
  }

  /** Frees the disk space. It may be called more than once. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw ScratchException.of(e);
    }
  }
}
