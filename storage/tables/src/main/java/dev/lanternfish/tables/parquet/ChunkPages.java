package dev.lanternfish.tables.parquet;

import com.google.common.base.Suppliers;
import dev.lanternfish.store.Requests;
import io.airlift.slice.SliceInput;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.DiskRange;
import io.trino.parquet.Page;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one column chunk, in order and decompressed. Those that hold no wanted row are not
 * decompressed, and with an offset index not fetched either. See journal/page-indexes.md.
 */
final class ChunkPages implements Iterator<Page> {
  /** A smaller chunk is fetched whole, and a shorter jump is not worth a look at the index. */
  static final int SMALL_BYTES = 64 << 10;

  /** After so many, it is known whether fetching single pages pays. */
  private static final int TRIAL_FETCHES = 3;

  private final ColumnChunkMetadata chunk;
  private final long rows;
  private final boolean flat;
  private final ChunkBytes bytes;
  private final int gapBytes;
  private final Supplier<Optional<PageOffsets>> index;
  private final PageDecompressor decompressor;

  /** Null until rows are first passed over, and if the file has no index. */
  private @Nullable PageOffsets offsets;

  private long position;
  private long passedValues;
  private long wantedRow;
  private int lastWantedPage = -1;
  private long unwantedBytes;
  private int fetches;

  /**
   * @param flat whether the column is a field of the file itself, with one value a row
   * @param gapBytes how many unwanted bytes cost as much as one more request
   */
  ChunkPages(
      ColumnChunkMetadata chunk,
      ColumnDescriptor column,
      long rows,
      boolean flat,
      ChunkBytes bytes,
      int gapBytes,
      Supplier<PageIndexes> indexes,
      LocalMemoryContext memory) {
    this.chunk = chunk;
    this.rows = rows;
    this.flat = flat;
    this.bytes = bytes;
    this.gapBytes = gapBytes;
    index =
        Suppliers.memoize(
            () ->
                chunk.getOffsetIndexReference() == null
                    ? Optional.empty()
                    : indexes.get().offsets(chunk, rows));
    decompressor = new PageDecompressor(chunk, column, flat, memory);
    position = chunk.getStartingPos();
  }

  ColumnChunkMetadata chunk() {
    return chunk;
  }

  /**
   * Says which rows are read next, so that their pages alone can be fetched if they are few.
   *
   * @param gapRows the most rows that are known to be passed over
   */
  void expect(RowRuns runs, long gapRows) {
    if (offsets == null
        && chunk.getTotalSize() > SMALL_BYTES
        && gapRows * (double) chunk.getTotalUncompressedSize() / rows > SMALL_BYTES) {
      offsets = index.get().orElse(null);
    }
    if (offsets != null) {
      fetchIfSparse(offsets, runs);
    }
  }

  private void fetchIfSparse(PageOffsets pages, RowRuns runs) {
    List<DiskRange> wanted = new ArrayList<>();
    lastWantedPage = Math.max(lastWantedPage, pages.pageFrom(position) - 1);
    for (int run = 0; run < runs.count(); run++) {
      int last = pages.pageOf(runs.end(run) - 1);
      for (int page = Math.max(pages.pageOf(runs.start(run)), lastWantedPage + 1);
          page <= last;
          page++) {
        wanted.add(pages.range(page));
        unwantedBytes += wanted.getLast().offset() - pages.range(lastWantedPage + 1).offset();
        lastWantedPage = page;
      }
    }
    if (wanted.isEmpty()) {
      return;
    }
    fetches += Math.ceilDiv(wanted.size(), Requests.AT_ONCE);
    if (fetches <= TRIAL_FETCHES || unwantedBytes / fetches > gapBytes) {
      long dictionaryBytes = pages.range(0).offset() - position;
      if (dictionaryBytes > 0) {
        wanted.addFirst(new DiskRange(position, dictionaryBytes));
      }
      bytes.fetchPages(wanted);
    }
  }

  /**
   * Says that no row before this one is wanted any more.
   *
   * @return how many rows lie in the pages that are therefore left out
   */
  long leaveOutBefore(long row) {
    wantedRow = row;
    return offsets == null
        ? 0
        : Math.max(
            0,
            offsets.firstRow(offsets.pageOf(row)) - offsets.firstRow(offsets.pageFrom(position)));
  }

  @Override
  public boolean hasNext() {
    return offsets == null
        ? passedValues < chunk.getValueCount()
        : offsets.pageFrom(position) < offsets.count();
  }

  @Override
  public Page next() {
    // The dictionary lies before the first data page, and is never left out.
    if (offsets != null && position >= offsets.range(0).offset()) {
      position = Math.max(position, offsets.range(offsets.pageOf(wantedRow)).offset());
    }
    try {
      PageHeader header = Util.readPageHeader(new HeaderStream());
      long body = position;
      position += header.getCompressed_page_size();
      if (position < body) {
        throw new IOException("a page has a negative size");
      }
      if (header.getType() == PageType.INDEX_PAGE) {
        return next();
      }
      if (header.getType() != PageType.DICTIONARY_PAGE) {
        int values = PageDecompressor.valueCount(header);
        passedValues += values;
        if (flat && offsets == null && values > 0 && passedValues <= wantedRow) {
          return PageDecompressor.placeholder(values);
        }
      }
      return decompressor.decompress(header, bytes.read(body, header.getCompressed_page_size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Advances the position, since a header's length is known only once it is parsed. */
  private final class HeaderStream extends InputStream {
    private SliceInput held = Slices.EMPTY_SLICE.getInput();

    private SliceInput readable() {
      if (!held.isReadable()) {
        held = bytes.from(position).getInput();
      }
      return held;
    }

    @Override
    public int read() {
      int next = readable().read();
      position++;
      return next;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      int count = readable().read(buffer, offset, length);
      position += count;
      return count;
    }
  }
}
