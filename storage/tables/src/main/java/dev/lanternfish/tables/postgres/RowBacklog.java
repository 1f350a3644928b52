package dev.lanternfish.tables.postgres;

import dev.lanternfish.core.Spool;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/** Pages of a server's rows that wait on the node's disk, in order. Any thread may use it. */
final class RowBacklog implements AutoCloseable {
  private static final AtomicLong BYTES_OF_ALL = new AtomicLong();

  private final Spool spool = new Spool(Path.of(System.getProperty("java.io.tmpdir")));
  private final Queue<Spool.Entry> pages = new ArrayDeque<>();

  /** All backlogs together get half of the free space. */
  boolean hasRoom() {
    return BYTES_OF_ALL.get() < spool.directory().toFile().getUsableSpace();
  }

  synchronized void add(List<ByteBuffer> rows) {
    byte[] page = new byte[rows.stream().mapToInt(row -> Integer.BYTES + row.remaining()).sum()];
    ByteBuffer out = ByteBuffer.wrap(page);
    rows.forEach(row -> out.putInt(row.remaining()).put(row));
    pages.add(spool.add(Slices.wrappedBuffer(page)));
    BYTES_OF_ALL.addAndGet(page.length);
  }

  /** The size of the first page, or 0 if there is none. */
  synchronized int nextBytes() {
    return pages.isEmpty() ? 0 : pages.element().length();
  }

  synchronized List<ByteBuffer> take() {
    byte[] page = pages.element().read();
    dropFirst();
    List<ByteBuffer> rows = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(page); in.hasRemaining(); ) {
      int length = in.getInt();
      rows.add(ByteBuffer.wrap(page, in.position(), length));
      in.position(in.position() + length);
    }
    return rows;
  }

  private void dropFirst() {
    Spool.Entry first = pages.remove();
    BYTES_OF_ALL.addAndGet(-first.length());
    first.release();
  }

  @Override
  public synchronized void close() {
    while (!pages.isEmpty()) {
      dropFirst();
    }
    spool.close();
  }
}
