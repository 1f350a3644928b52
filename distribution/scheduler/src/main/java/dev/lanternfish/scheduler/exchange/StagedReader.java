package dev.lanternfish.scheduler.exchange;

import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.store.InsistentReader;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a {@link StagedFile} that are in a split and in a range of buckets. */
public final class StagedReader implements PageSource {
  /** What it holds: one read, and one page. */
  public static final long MEMORY_BYTES = 3 << 20;

  private static final int READ_BYTES = 1 << 20;

  private record Placed(StagedFile.Frame frame, long offset, long firstRow) {
    long end() {
      return offset + frame.length();
    }
  }

  private final Split split;
  private final String uri;
  private final ObjectStore.Reader file;
  private final ArrayDeque<Placed> wanted = new ArrayDeque<>();
  private byte[] buffer = new byte[0];
  private long bufferOffset;

  public StagedReader(ObjectStore store, Split split, PieceSpec.Input input) {
    this.split = split;
    uri = store.uri(split.file().uri());
    file = new InsistentReader(store, split.file().uri());
    try {
      select(StagedFile.readIndex(file, split.file().bytes(), uri), input);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private void select(List<StagedFile.Frame> frames, PieceSpec.Input input) {
    long offset = 0;
    long row = 0;
    for (StagedFile.Frame frame : frames) {
      if (frame.bucket() >= input.firstBucket()
          && frame.bucket() <= input.lastBucket()
          && row + frame.rows() > split.start()
          && row < split.start() + split.length()) {
        wanted.add(new Placed(frame, offset, row));
      }
      offset += frame.length();
      row += frame.rows();
    }
  }

  @Override
  public @Nullable SourcePage next() {
    Placed next = wanted.peek();
    if (next == null) {
      return null;
    }
    if (next.end() > bufferOffset + buffer.length) {
      long ahead = Math.min(READ_BYTES, wanted.getLast().end() - next.offset());
      buffer = new byte[Math.max(next.frame().length(), (int) ahead)];
      bufferOffset = next.offset();
      file.readFully(bufferOffset, buffer, 0, buffer.length);
    }
    wanted.remove();
    Page page = StagedFile.unpack(next.frame(), buffer, (int) (next.offset() - bufferOffset), uri);
    int from = (int) Math.max(0, split.start() - next.firstRow());
    int to =
        (int) Math.min(page.getPositionCount(), split.start() + split.length() - next.firstRow());
    return SourcePage.create(page.getRegion(from, to - from));
  }

  @Override
  public void close() {
    file.close();
  }
}
