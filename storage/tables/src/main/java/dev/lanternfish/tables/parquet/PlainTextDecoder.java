package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNull;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.DataPageV1;
import io.trino.parquet.DictionaryPage;
import io.trino.parquet.Page;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.ParquetReaderUtils;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ColumnChunk;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.VarbinaryType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Reads our own chunks of texts that have no NULL and too many values for a dictionary. It copies
 * each text once, where Trino's decoder copies it twice, into two arrays that it has just zeroed.
 */
final class PlainTextDecoder implements FieldDecoder {
  @SuppressWarnings("deprecation")
  private static final Set<Encoding> KNOWN =
      Set.of(Encoding.PLAIN, Encoding.PLAIN_DICTIONARY, Encoding.RLE, Encoding.BIT_PACKED);

  /** Room for texts in later pages is guessed at this many times their mean length. */
  private static final double SLACK = 1.1;

  private static final int[] NONE = {};

  /** Texts in Parquet's plain encoding, and where each one's length stands before it. */
  private record Texts(Slice bytes, int[] places) {
    static Texts inOrder(Slice bytes, int start, int count) {
      int[] places = new int[count];
      for (int i = 0, place = start; i < count; i++) {
        places[i] = place;
        place += Integer.BYTES + bytes.getInt(place);
      }
      return new Texts(bytes, places);
    }
  }

  private final ChunkPages pages;
  private final LocalMemoryContext memory;
  private final boolean hasLevels;
  private final double meanBytes;
  private Texts dictionary = new Texts(Slices.EMPTY_SLICE, NONE);
  private @Nullable DataPageV1 page;

  /** Null until a text of the page is wanted, since one that is passed over may have no bytes. */
  private @Nullable Texts texts;

  private int nextInPage;
  private long nextRow;

  PlainTextDecoder(PrimitiveField field, ChunkPages pages, LocalMemoryContext memory) {
    this.pages = pages;
    this.memory = memory;
    hasLevels = field.getDescriptor().getMaxDefinitionLevel() > 0;
    meanBytes = (double) pages.chunk().getTotalUncompressedSize() / pages.chunk().getValueCount();
  }

  static boolean reads(PrimitiveField field, ColumnChunkMetadata chunk) {
    return field.getType() instanceof VarbinaryType
        && field.getDescriptor().getPath().length == 1
        && field.getDescriptor().getMaxRepetitionLevel() == 0
        && chunk.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY
        && !ParquetReaderUtils.isOnlyDictionaryEncodingPages(chunk)
        && KNOWN.containsAll(chunk.getEncodings())
        && chunk.getStatistics() != null
        && chunk.getStatistics().getNumNulls() == 0;
  }

  @Override
  public ColumnChunk decode(long firstRow, int rows) {
    skip(firstRow - nextRow - pages.leaveOutBefore(firstRow));
    nextRow = firstRow + rows;
    int[] offsets = new int[rows + 1];
    byte[] bytes = new byte[0];
    for (int row = 0; row < rows; ) {
      while (leftInPage() == 0) {
        nextPage();
      }
      Texts source = texts();
      int end = row + Math.min(leftInPage(), rows - row);
      measure(source, offsets, row, end);
      if (offsets[end] > bytes.length) {
        int later = (int) (SLACK * meanBytes * (rows - end));
        int least = end == rows ? 0 : bytes.length + bytes.length / 2;
        bytes = Arrays.copyOf(bytes, Math.max(least, Math.addExact(offsets[end], later)));
      }
      copy(source, offsets, row, end, bytes);
      nextInPage += end - row;
      row = end;
    }
    int length = offsets[rows];
    Slice held =
        Slices.wrappedBuffer(length < bytes.length / 4 * 3 ? Arrays.copyOf(bytes, length) : bytes, 0, length);
    return new ColumnChunk(
        new VariableWidthBlock(rows, held, offsets, Optional.empty()), NONE, NONE);
  }

  private void measure(Texts source, int[] offsets, int from, int to) {
    for (int row = from, i = nextInPage; row < to; row++, i++) {
      offsets[row + 1] = Math.addExact(offsets[row], source.bytes.getInt(source.places[i]));
    }
  }

  private void copy(Texts source, int[] offsets, int from, int to, byte[] target) {
    for (int row = from, i = nextInPage; row < to; row++, i++) {
      source.bytes.getBytes(
          source.places[i] + Integer.BYTES, target, offsets[row], offsets[row + 1] - offsets[row]);
    }
  }

  private int leftInPage() {
    return page == null ? 0 : page.getValueCount() - nextInPage;
  }

  private void skip(long rows) {
    long left = rows;
    while (left > leftInPage()) {
      left -= leftInPage();
      nextPage();
    }
    nextInPage += (int) left;
  }

  private void nextPage() {
    Page next = pages.next();
    if (next instanceof DictionaryPage entries) {
      memory.setBytes(entries.getSlice().length() + (long) Integer.BYTES * entries.getDictionarySize());
      dictionary = Texts.inOrder(entries.getSlice(), 0, entries.getDictionarySize());
      next = pages.next();
    }
    page = (DataPageV1) next;
    texts = null;
    nextInPage = 0;
  }

  private Texts texts() {
    if (texts == null) {
      Slice bytes = requireNonNull(page).getSlice();
      int start = hasLevels ? Integer.BYTES + bytes.getInt(0) : 0;
      texts =
          page.getValueEncoding() == ParquetEncoding.PLAIN
              ? Texts.inOrder(bytes, start, page.getValueCount())
              : lookUp(bytes.slice(start, bytes.length() - start), page.getValueCount());
    }
    return texts;
  }

  /** The writer uses a dictionary for a chunk's first pages, until that is full. */
  private Texts lookUp(Slice encoded, int count) {
    var codes =
        new RunLengthBitPackingHybridDecoder(
            encoded.getByte(0), encoded.slice(1, encoded.length() - 1).getInput());
    int[] places = new int[count];
    try {
      for (int i = 0; i < count; i++) {
        places[i] = dictionary.places[codes.readInt()];
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Texts(dictionary.bytes, places);
  }
}
