package dev.lanternfish.tables.parquet;

import com.google.common.hash.Hashing;
import dev.lanternfish.core.Heap;
import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.DataPageV1;
import io.trino.parquet.DataPageV2;
import io.trino.parquet.DictionaryPage;
import io.trino.parquet.Page;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Turns the stored pages of one chunk into those that Trino's decoders take. */
final class PageDecompressor {
  private static final int MOST_PAGE_BYTES = 500 << 20;

  /** Besides its page, a wide value is held as it was decoded, and as its expressions give it. */
  private static final int COPIES_OF_A_WIDE_VALUE = 2;

  private static final ParquetDataSourceId UNNAMED = new ParquetDataSourceId("a page");

  private final CompressionCodec codec;
  private final ColumnDescriptor column;
  private final boolean hasIntegers;
  private final boolean copiesPlainValues;
  private final LocalMemoryContext memory;

  /** Holds one page after another, and so stays in the processor's cache. */
  private byte[] reused = new byte[0];

  /** The mean value of the page that had the widest. */
  private long widest;

  PageDecompressor(
      ColumnChunkMetadata chunk, ColumnDescriptor column, boolean flat, LocalMemoryContext memory) {
    this.column = column;
    this.memory = memory;
    codec = chunk.getCodec().getParquetCompressionCodec();
    hasIntegers = chunk.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT32;
    copiesPlainValues =
        flat
            && chunk.getPrimitiveType().getPrimitiveTypeName()
                != PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
  }

  static int valueCount(PageHeader data) {
    return data.getType() == PageType.DATA_PAGE
        ? data.getData_page_header().getNum_values()
        : data.getData_page_header_v2().getNum_values();
  }

  /** Stands for a page that the decoder passes over by its count alone. */
  static Page placeholder(int values) {
    return new DataPageV1(
        Slices.EMPTY_SLICE,
        values,
        0,
        OptionalLong.empty(),
        ParquetEncoding.RLE,
        ParquetEncoding.RLE,
        ParquetEncoding.PLAIN,
        0);
  }

  /** A data page may be overwritten by the next. */
  Page decompress(PageHeader header, Slice body) throws IOException {
    int size = header.getUncompressed_page_size();
    if (size > MOST_PAGE_BYTES) {
      throw new IOException(
          "a page of %d bytes exceeds the limit of %d".formatted(size, MOST_PAGE_BYTES));
    }
    if (header.isSetCrc()
        && header.getCrc() != Hashing.crc32().hashBytes(body.toByteBuffer()).asInt()) {
      throw new IOException("a page does not match its checksum");
    }
    reserve(header, codec == CompressionCodec.UNCOMPRESSED ? 0 : size);
    if (header.getType() == PageType.DICTIONARY_PAGE) {
      DictionaryPageHeader page = header.getDictionary_page_header();
      return new DictionaryPage(
          expand(body, size, false), size, page.getNum_values(), encoding(page.getEncoding()));
    }
    if (header.getType() == PageType.DATA_PAGE) {
      DataPageHeader page = header.getData_page_header();
      ParquetEncoding values = encoding(page.getEncoding());
      Slice data = expand(body, size, isCopiedOut(values));
      return new DataPageV1(
          hasIntegerDeltas(values) && valuesStart(page, data) instanceof Integer start
              ? WideDeltas.narrow(data, start)
              : data,
          page.getNum_values(),
          size,
          OptionalLong.empty(),
          encoding(page.getRepetition_level_encoding()),
          encoding(page.getDefinition_level_encoding()),
          values,
          0);
    }
    // A page of the second version starts with levels that are not compressed.
    DataPageHeaderV2 page = header.getData_page_header_v2();
    ParquetEncoding values = encoding(page.getEncoding());
    int repetitions = page.getRepetition_levels_byte_length();
    int levels = repetitions + page.getDefinition_levels_byte_length();
    Slice stored = body.slice(levels, body.length() - levels);
    Slice data =
        page.isIs_compressed() ? expand(stored, size - levels, isCopiedOut(values)) : stored;
    return new DataPageV2(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        body.slice(0, repetitions),
        body.slice(repetitions, levels - repetitions),
        values,
        hasIntegerDeltas(values) ? WideDeltas.narrow(data, 0) : data,
        size,
        OptionalLong.empty(),
        null,
        false,
        0);
  }

  /** The scan waits here, before anything is allocated, unless it may have so much. */
  private void reserve(PageHeader header, int expandedBytes) {
    int values =
        header.getType() == PageType.DICTIONARY_PAGE
            ? header.getDictionary_page_header().getNum_values()
            : valueCount(header);
    widest = Math.max(widest, header.getUncompressed_page_size() / Math.max(1, values));
    memory.setBytes(
        Heap.footprint(Math.max(expandedBytes, reused.length))
            + Heap.ofCopies(COPIES_OF_A_WIDE_VALUE, widest));
  }

  private boolean hasIntegerDeltas(ParquetEncoding values) {
    return hasIntegers && values == ParquetEncoding.DELTA_BINARY_PACKED;
  }

  /** Null if the levels before the values are of the old kind, which does not give its length. */
  private @Nullable Integer valuesStart(DataPageHeader page, Slice data) {
    int start = 0;
    for (boolean repetitions : List.of(true, false)) {
      if ((repetitions ? column.getMaxRepetitionLevel() : column.getMaxDefinitionLevel()) > 0) {
        var kind =
            repetitions ? page.getRepetition_level_encoding() : page.getDefinition_level_encoding();
        if (encoding(kind) != ParquetEncoding.RLE) {
          return null;
        }
        start += Integer.BYTES + data.getInt(start);
      }
    }
    return start;
  }

  /** The decoders of other encodings may return views of the page. */
  private boolean isCopiedOut(ParquetEncoding values) {
    return copiesPlainValues && values == ParquetEncoding.PLAIN;
  }

  private Slice expand(Slice stored, int size, boolean reuse) throws IOException {
    if (codec == CompressionCodec.UNCOMPRESSED || stored.length() == 0) {
      return stored;
    }
    if (codec != CompressionCodec.ZSTD
        && codec != CompressionCodec.LZ4_RAW
        && !(codec == CompressionCodec.LZ4 && isBareLz4(stored, size))) {
      return ParquetCompressionUtils.decompress(UNNAMED, codec, stored, size);
    }
    if (reuse && reused.length < size) {
      reused = new byte[size];
    }
    byte[] out = reuse ? reused : new byte[size];
    Decompressor decompressor =
        codec == CompressionCodec.ZSTD ? ZstdDecompressor.create() : Lz4Decompressor.create();
    if (decompressor.decompress(
            stored.byteArray(), stored.byteArrayOffset(), stored.length(), out, 0, size)
        != size) {
      throw new IOException("a page is shorter than its header says");
    }
    return Slices.wrappedBuffer(out, 0, size);
  }

  /** Some writers leave out Hadoop's frames, each of which starts with its two lengths. */
  private static boolean isBareLz4(Slice stored, int size) {
    int header = 2 * Integer.BYTES;
    if (stored.length() < header) {
      return size > 0;
    }
    return Integer.toUnsignedLong(Integer.reverseBytes(stored.getInt(0))) > size
        || Integer.toUnsignedLong(Integer.reverseBytes(stored.getInt(Integer.BYTES)))
            > stored.length() - header;
  }

  private static ParquetEncoding encoding(org.apache.parquet.format.Encoding stored) {
    return ParquetTypeUtils.getParquetEncoding(
        org.apache.parquet.column.Encoding.valueOf(stored.name()));
  }
}
