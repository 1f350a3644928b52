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
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values on the node's disk while they wait, such as the text of a call that is under way.
 * They are appended to nameless segment files, and a segment goes once all its values are released.
 * Any thread may use it.
 */
public final class Spool implements AutoCloseable {
  /** Shorter values take about as much memory in an {@link Entry} and its system calls. */
  public static final int WORTHWHILE_BYTES = 1024;

  private static final long SEGMENT_BYTES = 8 << 20;

  /** The JDK copies each heap buffer through a native one of the same size, and keeps that. */
  private static final int TRANSFER_BYTES = 128 << 10;

  private final Path directory;
  private final Set<Segment> segments = new HashSet<>();
  private @Nullable Segment current;
  private boolean closed;

  public Spool(Path directory) {
    this.directory = directory;
  }

  private static final class Segment {
    final FileChannel file;
    long length;
    int entries;

    Segment(FileChannel file) {
      this.file = file;
    }
  }

  /** One value on the disk. */
  public final class Entry {
    private final Segment segment;
    private final long offset;
    private final int length;
    private boolean released;

    private Entry(Segment segment, int length) {
      this.segment = segment;
      this.offset = segment.length;
      this.length = length;
    }

    public int length() {
      return length;
    }

    public byte[] read() {
      byte[] value = new byte[length];
      try {
        for (int done = 0; done < length; ) {
          ByteBuffer part = ByteBuffer.wrap(value, done, Math.min(length - done, TRANSFER_BYTES));
          int count = segment.file.read(part, offset + done);
          if (count < 0) {
            throw new EOFException("the file is shorter than what was written");
          }
          done += count;
        }
      } catch (IOException e) {
        throw SqlException.spillFailed(e);
      }
      return value;
    }

    /** May be called more than once. */
    public void release() {
      synchronized (Spool.this) {
        if (!released) {
          released = true;
          segment.entries--;
          dropIfUnused(segment);
        }
      }
    }
  }

  public synchronized Entry add(Slice value) {
    if (closed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the task has ended");
    }
    try {
      Segment segment = segmentWithRoom();
      for (int done = 0; done < value.length(); ) {
        ByteBuffer part = value.toByteBuffer(done, Math.min(value.length() - done, TRANSFER_BYTES));
        done += segment.file.write(part, segment.length + done);
      }
      Entry entry = new Entry(segment, value.length());
      segment.length += value.length();
      segment.entries++;
      return entry;
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }

  /** What its files take on the disk. */
  public synchronized long bytes() {
    return segments.stream().mapToLong(segment -> segment.length).sum();
  }

  private Segment segmentWithRoom() throws IOException {
    Segment last = current;
    if (last != null && last.length < SEGMENT_BYTES) {
      return last;
    }
    Path path = Files.createTempFile(Files.createDirectories(directory), "spool", null);
    Segment next = new Segment(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
    segments.add(next);
    current = next;
    if (last != null) {
      dropIfUnused(last);
    }
    return next;
  }

  private void dropIfUnused(Segment segment) {
    if (segment.entries == 0 && segment != current && segments.remove(segment)) {
      close(segment);
    }
  }

  private static void close(Segment segment) {
    try {
      segment.file.close();
    } catch (IOException e) {
      throw SqlException.spillFailed(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    segments.forEach(Spool::close);
    segments.clear();
  }
}
