package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.tables.io.ByteRange;
import dev.lanternfish.tables.io.Excerpt;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.DiskRange;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one column chunk, read from front to back. It is cut into parts, which are the same
 * for every query and are what the cache holds. A part is read when it is first needed, and if it
 * must come from elsewhere, the parts near it come in the same request. A reader that wants few
 * pages fetches just those beforehand.
 */
final class ChunkBytes {
  private static final int PART_BYTES = 2 << 20;

  private final StoreDataSource file;
  private final long start;
  private final List<Part> parts = new ArrayList<>();
  private final TreeMap<Long, Slice> pages = new TreeMap<>();
  private final LocalMemoryContext memory;
  private int freedParts;

  private static final class Part {
    final ByteRange range;

    /** The parts that are fetched together, in the file's order. */
    List<Part> request = List.of(this);

    @Nullable Slice bytes;
    boolean freed;

    Part(ByteRange range) {
      this.range = range;
    }
  }

  ChunkBytes(StoreDataSource file, ColumnChunkMetadata chunk, LocalMemoryContext memory) {
    this.file = file;
    this.memory = memory;
    start = chunk.getStartingPos();
    long end = start + chunk.getTotalSize();
    if (start < 0 || end <= start || end > file.getEstimatedSize()) {
      throw new IllegalArgumentException("a column lies outside the file");
    }
    for (long from = start; from < end; from += PART_BYTES) {
      parts.add(new Part(ByteRange.between(from, Math.min(from + PART_BYTES, end))));
    }
  }

  /** Lets parts of these chunks that lie close together share a request. */
  static void joinNeighbours(Collection<ChunkBytes> chunks, int gapBytes) {
    List<Part> inFileOrder =
        chunks.stream()
            .flatMap(chunk -> chunk.parts.stream())
            .sorted(Comparator.comparingLong(part -> part.range.position()))
            .toList();
    List<Part> request = new ArrayList<>();
    for (Part part : inFileOrder) {
      if (!request.isEmpty()
          && (part.range.position() > request.getLast().range.end() + gapBytes
              || part.range.end() > request.getFirst().range.position() + PART_BYTES)) {
        request = new ArrayList<>();
      }
      request.add(part);
      part.request = request;
    }
  }

  /** Fetches some pages, unless their parts are held. One that spans parts comes in pieces. */
  void fetchPages(List<DiskRange> wanted) {
    List<Excerpt> missing = new ArrayList<>();
    for (DiskRange page : wanted) {
      for (int i = partAt(page.offset()); i <= partAt(page.end() - 1); i++) {
        ByteRange part = parts.get(i).range;
        if (parts.get(i).bytes == null) {
          long from = Math.max(page.offset(), part.position());
          missing.add(new Excerpt(ByteRange.between(from, Math.min(page.end(), part.end())), part));
        }
      }
    }
    List<Slice> fetched = file.readPages(missing);
    for (int i = 0; i < missing.size(); i++) {
      pages.put(missing.get(i).range().position(), fetched.get(i));
    }
    memory.setBytes(wanted.stream().mapToLong(DiskRange::length).sum());
  }

  /** Whatever lies before the position may no longer be read. */
  Slice read(long position, int length) {
    if (length == 0) {
      return Slices.EMPTY_SLICE;
    }
    if (position + length > parts.getLast().range.end()) {
      throw new IllegalArgumentException("a page lies outside its column");
    }
    Slice held = from(position);
    if (held.length() >= length) {
      return held.slice(0, length);
    }
    Slice joined = Slices.allocate(length);
    for (int done = 0; done < length; done += held.length()) {
      held = from(position + done);
      joined.setBytes(done, held, 0, Math.min(held.length(), length - done));
    }
    return joined;
  }

  /** At least one byte from a position on. */
  Slice from(long position) {
    Map.Entry<Long, Slice> page = pages.floorEntry(position);
    if (page != null && position < page.getKey() + page.getValue().length()) {
      pages.headMap(page.getKey()).clear();
      return rest(page.getValue(), position - page.getKey());
    }
    int index = partAt(position);
    freePartsBefore(index);
    Part part = parts.get(index);
    if (part.bytes == null) {
      fetch(
          file.isAtHand(part.range)
              ? List.of(part)
              : part.request.stream().filter(each -> each.bytes == null && !each.freed).toList());
    }
    memory.setBytes(part.range.length());
    return rest(requireNonNull(part.bytes), position - part.range.position());
  }

  private static Slice rest(Slice bytes, long from) {
    return bytes.slice((int) from, bytes.length() - (int) from);
  }

  private int partAt(long position) {
    if (position >= parts.getLast().range.end()) {
      throw new IllegalArgumentException("a column ends before its last value");
    }
    return (int) ((position - start) / PART_BYTES);
  }

  private void fetch(List<Part> request) {
    List<Slice> fetched = file.readParts(request.stream().map(part -> part.range).toList());
    for (int i = 0; i < request.size(); i++) {
      request.get(i).bytes = fetched.get(i);
    }
  }

  private void freePartsBefore(int index) {
    for (; freedParts < index; freedParts++) {
      parts.get(freedParts).freed = true;
      parts.get(freedParts).bytes = null;
    }
  }

  void free() {
    freePartsBefore(parts.size());
    pages.clear();
    memory.close();
  }
}
