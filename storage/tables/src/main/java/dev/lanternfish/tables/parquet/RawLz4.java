package dev.lanternfish.tables.parquet;

import com.google.common.io.CountingInputStream;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.trino.parquet.ChunkReader;
import io.trino.parquet.DiskRange;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import io.trino.parquet.reader.ChunkedInputStream;
import java.io.IOException;
import java.util.AbstractCollection;
import java.util.Iterator;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Presents a column chunk in LZ4_RAW, which Trino's reader lacks, as one in Hadoop's LZ4. That is
 * the same block behind its two lengths.
 */
final class RawLz4 extends AbstractCollection<ChunkReader> implements ChunkReader {
  private final ChunkedInputStream raw;
  private final CountingInputStream counted;
  private final DiskRange range;
  private boolean reading;
  private boolean closed;

  private RawLz4(ChunkedInputStream raw, DiskRange range) {
    this.raw = raw;
    this.counted = new CountingInputStream(raw);
    this.range = range;
  }

  static boolean isUsedBy(ColumnChunkMetadata chunk) {
    return chunk.getCodec() == CompressionCodecName.LZ4_RAW;
  }

  static BlockMetadata relabel(BlockMetadata group) {
    return new BlockMetadata(
        group.fileRowCountOffset(),
        group.rowCount(),
        group.columns().stream().map(chunk -> isUsedBy(chunk) ? relabel(chunk) : chunk).toList());
  }

  private static ColumnChunkMetadata relabel(ColumnChunkMetadata chunk) {
    return ColumnChunkMetadata.get(
        chunk.getPath(),
        chunk.getPrimitiveType(),
        CompressionCodecName.LZ4,
        chunk.getEncodingStats(),
        chunk.getEncodings(),
        chunk.getStatistics(),
        chunk.getFirstDataPageOffset(),
        chunk.getDictionaryPageOffset(),
        chunk.getValueCount(),
        chunk.getTotalSize(),
        chunk.getTotalUncompressedSize());
  }

  static ChunkedInputStream framed(ChunkedInputStream raw, DiskRange range) {
    return new ChunkedInputStream(new RawLz4(raw, range));
  }

  /** The stream reads each page that it takes, or else frees it unread because it is closing. */
  @Override
  public Iterator<ChunkReader> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !closed && counted.getCount() < range.length();
      }

      @Override
      public ChunkReader next() {
        reading = false;
        return RawLz4.this;
      }
    };
  }

  /** The pages are not counted before they are read, but there is one. */
  @Override
  public int size() {
    return 1;
  }

  @Override
  public long getDiskOffset() {
    return range.offset() + counted.getCount();
  }

  @Override
  public Slice read() throws IOException {
    reading = true;
    PageHeader header = Util.readPageHeader(counted);
    byte[] body = counted.readNBytes(header.getCompressed_page_size());
    DataPageHeaderV2 second = header.getData_page_header_v2();
    // A page of the second version starts with levels that are not compressed.
    int plain =
        second == null
            ? 0
            : second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length();
    boolean compressed = second == null || second.isIs_compressed();
    SliceOutput out = new DynamicSliceOutput(body.length + 256);
    header.unsetCrc();
    header.setCompressed_page_size(body.length + (compressed ? 2 * Integer.BYTES : 0));
    Util.writePageHeader(header, out);
    out.writeBytes(body, 0, plain);
    if (compressed) {
      out.writeInt(Integer.reverseBytes(header.getUncompressed_page_size() - plain));
      out.writeInt(Integer.reverseBytes(body.length - plain));
    }
    out.writeBytes(body, plain, body.length - plain);
    return out.slice();
  }

  @Override
  public void free() {
    if (!reading) {
      closed = true;
      raw.close();
    }
  }
}
