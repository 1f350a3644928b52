package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNull;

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
 * must come from the store, the parts near it come in the same request. A reader that wants few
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
    final DiskRange range;

    /** The parts that are fetched together, in the file's order. */
    List<Part> request = List.of(this);

    @Nullable Slice bytes;
    boolean freed;

    Part(DiskRange range) {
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
      parts.add(new Part(new DiskRange(from, Math.min(PART_BYTES, end - from))));
    }
  }

  /** Lets parts of these chunks that lie close together share a request. */
  static void joinNeighbours(Collection<ChunkBytes> chunks, int gapBytes) {
    List<Part> inFileOrder =
        chunks.stream()
            .flatMap(chunk -> chunk.parts.stream())
            .sorted(Comparator.comparingLong(part -> part.range.offset()))
            .toList();
    List<Part> request = new ArrayList<>();
    for (Part part : inFileOrder) {
      if (!request.isEmpty()
          && (part.range.offset() > request.getLast().range.end() + gapBytes
              || part.range.end() > request.getFirst().range.offset() + PART_BYTES)) {
        request = new ArrayList<>();
      }
      request.add(part);
      part.request = request;
    }
  }

  /** Fetches some pages, given in order, unless their parts are at hand. */
  void fetchPages(List<DiskRange> wanted) {
    List<DiskRange> missing =
        wanted.stream().filter(page -> !isAtHand(parts.get(partAt(page.offset())))).toList();
    List<Slice> fetched = file.readCached(missing);
    for (int i = 0; i < missing.size(); i++) {
      pages.put(missing.get(i).offset(), fetched.get(i));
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
    if (!isAtHand(part)) {
      fetch(part.request.stream().filter(each -> each.bytes == null && !each.freed).toList());
    }
    memory.setBytes(part.range.length());
    return rest(requireNonNull(part.bytes), position - part.range.offset());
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

  private boolean isAtHand(Part part) {
    if (part.bytes == null) {
      part.bytes = file.cached(part.range);
    }
    return part.bytes != null;
  }

  private void fetch(List<Part> request) {
    long from = request.getFirst().range.offset();
    long to = request.stream().mapToLong(part -> part.range.end()).max().orElseThrow();
    Slice all = file.readFully(from, (int) (to - from));
    for (Part part : request) {
      part.bytes = all.slice((int) (part.range.offset() - from), (int) part.range.length());
      file.keep(part.range.offset(), part.bytes);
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
