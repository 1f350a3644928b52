package dev.lanternfish.core;

import io.airlift.slice.Slice;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values on the node's disk while they wait, such as the text of a call that is under way.
 * They are appended to segment files, and a segment goes once all its values are released. Any
 * thread may use it.
 */
public final class Spool implements AutoCloseable {
  /** Shorter values take about as much memory in an {@link Entry} and its system calls. */
  public static final int WORTHWHILE_BYTES = 1024;

  private static final long SEGMENT_BYTES = 8 << 20;

  private final Path directory;
  private final Set<Segment> segments = new HashSet<>();
  private @Nullable Segment current;
  private boolean closed;

  public Spool(Path directory) {
    this.directory = directory;
  }

  public Path directory() {
    return directory;
  }

  private static final class Segment {
    final ScratchFile file;
    int entries;

    Segment(ScratchFile file) {
      this.file = file;
    }
  }

  /** One value on the disk. */
  public final class Entry {
    private final Segment segment;
    private final long offset;
    private final int length;
    private boolean released;

    private Entry(Segment segment, long offset, int length) {
      this.segment = segment;
      this.offset = offset;
      this.length = length;
    }

    public int length() {
      return length;
    }

    public byte[] read() {
      return segment.file.read(offset, length);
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
    Segment segment = segmentWithRoom();
    long offset = segment.file.append(value);
    segment.entries++;
    return new Entry(segment, offset, value.length());
  }

  /** What its files take on the disk. */
  public synchronized long bytes() {
    return segments.stream().mapToLong(segment -> segment.file.length()).sum();
  }

  /** Deletes the segment that is being filled, if all its values are released. */
  public synchronized void trim() {
    if (current instanceof Segment last && last.entries == 0) {
      current = null;
      dropIfUnused(last);
    }
  }

  private Segment segmentWithRoom() {
    Segment last = current;
    if (last != null && last.file.length() < SEGMENT_BYTES) {
      return last;
    }
    Segment next = new Segment(new ScratchFile(directory));
    segments.add(next);
    current = next;
    if (last != null) {
      dropIfUnused(last);
    }
    return next;
  }

  private void dropIfUnused(Segment segment) {
    if (segment.entries == 0 && segment != current && segments.remove(segment)) {
      segment.file.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    segments.forEach(segment -> segment.file.close());
    segments.clear();
  }
}
