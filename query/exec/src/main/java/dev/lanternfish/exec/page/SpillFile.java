package dev.lanternfish.exec.page;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.exec.memory.TaskMemory;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Pages on the node's own disk. The file has no name once it is open, so a crash leaves nothing
 * behind. Any thread may append or read, and each reader starts at the first page.
 */
public final class SpillFile implements Iterable<Page>, AutoCloseable {
  /** The JDK copies each heap buffer through a native one of the same size, and keeps that. */
  private static final int TRANSFER_BYTES = 128 << 10;

  private final FileChannel channel;
  private final File directory;
  private final TaskMemory account;
  private volatile long bytes;
  private long accounted;

  private SpillFile(FileChannel channel, Path directory, TaskMemory account) {
    this.channel = channel;
    this.directory = directory.toFile();
    this.account = account;
  }

  public static SpillFile create(Path directory, TaskMemory account) {
    try {
      Path file = Files.createTempFile(Files.createDirectories(directory), "spill", null);
      return new SpillFile(
          FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE), directory, account);
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }

  public synchronized void append(Page page) {
    Slice encoded = PageCodec.encode(page);
    account.spill(encoded.length(), directory.getUsableSpace());
    accounted += encoded.length();
    try {
      channel.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, encoded.length()));
      for (int done = 0; done < encoded.length(); ) {
        done += channel.write(encoded.toByteBuffer(done, transfer(encoded.length() - done)));
      }
      bytes = channel.position();
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }

  public long bytes() {
    return bytes;
  }

  @Override
  public Iterator<Page> iterator() {
    return new AbstractIterator<>() {
      private long offset;

      @Override
      protected @Nullable Page computeNext() {
        if (offset >= bytes) {
          return endOfData();
        }
        int length = ByteBuffer.wrap(read(offset, Integer.BYTES)).getInt();
        byte[] encoded = read(offset + Integer.BYTES, length);
        offset += Integer.BYTES + length;
        return PageCodec.decode(Slices.wrappedBuffer(encoded));
      }
    };
  }

  private byte[] read(long offset, int length) {
    byte[] into = new byte[length];
    try {
      for (int done = 0; done < length; ) {
        int count =
            channel.read(ByteBuffer.wrap(into, done, transfer(length - done)), offset + done);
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

  private static int transfer(int remaining) {
    return Math.min(remaining, TRANSFER_BYTES);
  }

  /** Frees the disk space. It may be called more than once. */
  @Override
  public synchronized void close() {
    account.unspill(accounted);
    accounted = 0;
    try {
      channel.close();
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }
}
