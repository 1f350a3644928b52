package dev.lanternfish.tables.parquet;

import dev.lanternfish.expr.vector.Blocks;
import io.airlift.slice.Slice;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.DataPageV1;
import io.trino.parquet.DictionaryPage;
import io.trino.parquet.Page;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ColumnChunk;
import io.trino.spi.block.Block;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.column.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Reads our own chunks of plain values without NULLs. Any value of their pages can be found by its
 * position, so unlike Trino's decoders it decodes only the wanted rows, and copies each just once.
 */
abstract sealed class FlatDecoder implements FieldDecoder
    permits CodesDecoder, LongDecoder, TextDecoder {
  @SuppressWarnings("deprecation")
  private static final Set<Encoding> KNOWN =
      Set.of(Encoding.PLAIN, Encoding.PLAIN_DICTIONARY, Encoding.RLE, Encoding.BIT_PACKED);

  private static final int[] NO_LEVELS = {};
  private static final int[] FIRST_ROWS = Blocks.sequence(PageSizing.MOST_ROWS);

  /** The wanted rows of one page. Row {@code i} of the result is its value {@code at(i)}. */
  record Wanted(int[] rows, int from, int to, int shift) {
    int at(int i) {
      return rows[i] + shift;
    }

    boolean hasNoGap() {
      return rows[to - 1] - rows[from] == to - 1 - from;
    }
  }

  private final ChunkPages pages;
  private final LocalMemoryContext memory;
  private final boolean hasLevels;
  private final DictionaryCodes codes = new DictionaryCodes();
  private boolean coded;
  private long pageStart;
  private long pageEnd;

  FlatDecoder(PrimitiveField field, ChunkPages pages, LocalMemoryContext memory) {
    this.pages = pages;
    this.memory = memory;
    hasLevels = field.getDescriptor().getMaxDefinitionLevel() > 0;
  }

  /** Takes a chunk that Lanternfish wrote. */
  static Optional<FieldDecoder> of(
      PrimitiveField field, ChunkPages pages, AggregatedMemoryContext memory) {
    ColumnChunkMetadata chunk = pages.chunk();
    if (field.getDescriptor().getPath().length > 1
        || field.getDescriptor().getMaxRepetitionLevel() > 0
        || !KNOWN.containsAll(chunk.getEncodings())
        || chunk.getStatistics() == null
        || chunk.getStatistics().getNumNulls() != 0) {
      return Optional.empty();
    }
    if (TextDecoder.reads(field, chunk)) {
      LocalMemoryContext entries = memory.newLocalMemoryContext("entries");
      return Optional.of(
          ColumnCursor.yieldsCodes(field, chunk)
              ? new CodesDecoder(field, pages, entries)
              : new TextDecoder(field, pages, entries));
    }
    return LongDecoder.reads(field, chunk)
        ? Optional.of(new LongDecoder(field, pages, memory.newLocalMemoryContext("entries")))
        : Optional.empty();
  }

  /** Takes the dictionary's entries, in the plain encoding, and says how many bytes it keeps. */
  abstract long setDictionary(Slice entries, int count);

  /** Takes a page in the plain encoding. */
  abstract void setValues(Slice values, int count);

  /** Begins a block of so many rows. */
  abstract void start(int count);

  abstract void addValues(Wanted wanted);

  /** Adds the rows in a range, each of which has its code at its own index. */
  abstract void addEntries(int[] codes, int from, int to);

  abstract Block finish();

  @Override
  public final ColumnChunk decode(long firstRow, int rows) {
    Block block = read(firstRow, null, rows);
    return new ColumnChunk(block, NO_LEVELS, NO_LEVELS);
  }

  /** As {@link ColumnCursor#read}. */
  final Block read(long base, int @Nullable [] picked, int count) {
    int[] rows =
        picked != null ? picked : count <= FIRST_ROWS.length ? FIRST_ROWS : Blocks.sequence(count);
    start(count);
    for (int from = 0; from < count; ) {
      moveTo(base + rows[from]);
      int found = Arrays.binarySearch(rows, from, count, Math.toIntExact(pageEnd - base));
      int to = found >= 0 ? found : -found - 1;
      var wanted = new Wanted(rows, from, to, (int) (base - pageStart));
      if (coded) {
        addEntries(codes.read(wanted), from, to);
      } else {
        addValues(wanted);
      }
      from = to;
    }
    return finish();
  }

  private void moveTo(long row) {
    if (row < pageEnd) {
      return;
    }
    pageEnd += pages.leaveOutBefore(row);
    DataPageV1 page;
    do {
      page = nextPage();
      pageStart = pageEnd;
      pageEnd += page.getValueCount();
    } while (row >= pageEnd);
    Slice bytes = page.getSlice();
    int levels = hasLevels ? Integer.BYTES + bytes.getInt(0) : 0;
    Slice values = bytes.slice(levels, bytes.length() - levels);
    // The writer uses a dictionary for a chunk's first pages, until that is full.
    coded = page.getValueEncoding() != ParquetEncoding.PLAIN;
    if (coded) {
      codes.setPage(values);
    } else {
      setValues(values, page.getValueCount());
    }
  }

  private DataPageV1 nextPage() {
    Page page = pages.next();
    if (page instanceof DictionaryPage entries) {
      memory.setBytes(setDictionary(entries.getSlice(), entries.getDictionarySize()));
      page = pages.next();
    }
    return (DataPageV1) page;
  }
}
