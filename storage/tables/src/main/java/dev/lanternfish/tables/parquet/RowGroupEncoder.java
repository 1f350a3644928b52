package dev.lanternfish.tables.parquet;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.io.CountingInputStream;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.units.DataSize;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.type.RealType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * Encodes one row group in memory. Trino's column writers can be reached only through a whole file,
 * so its writer makes a file of one row group, from which the chunks are taken.
 */
final class RowGroupEncoder {
  /** Its own limits on a row group are out of reach. */
  private static final ParquetWriterOptions OPTIONS =
      ParquetWriterOptions.builder()
          .setMaxBlockSize(DataSize.ofBytes(Integer.MAX_VALUE))
          .setMaxRowGroupRowCount(Integer.MAX_VALUE)
          .setMaxPageSize(DataSize.of(256, DataSize.Unit.KILOBYTE))
          .setMaxPageValueCount(16 << 10)
          .setUseDeltaLengthByteArrayEncoding(false)
          .build();

  /**
   * @param path that of its values
   */
  record Column(Type stored, List<String> path, Encoding encoding) {
    boolean isFloatList() {
      return !stored.isPrimitive() && encoding.written() == RealType.REAL;
    }
  }

  private final List<Column> columns;
  private final Map<Integer, FloatLists> floatLists = new TreeMap<>();
  private final Map<Integer, PageBounds> bounds = new HashMap<>();

  /**
   * For each other column of lists, how many values come before each row. An empty or NULL list has
   * one.
   */
  private final Map<Integer, LongArrayList> listStarts = new HashMap<>();

  private final Pieces file = new Pieces();
  private final ParquetWriter writer;
  private int rows;

  RowGroupEncoder(List<Column> columns) {
    this.columns = columns;
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).isFloatList()) {
        floatLists.put(i, new FloatLists(columns.get(i).path()));
      } else if (!columns.get(i).stored().isPrimitive()) {
        listStarts.put(i, LongArrayList.of(0));
      } else {
        var written = columns.get(i).encoding().written();
        switch (columns.get(i).stored().asPrimitiveType().getPrimitiveTypeName()) {
          case INT32 -> bounds.put(i, new PageBounds(written, Integer.BYTES));
          case INT64 -> bounds.put(i, new PageBounds(written, Long.BYTES));
          default -> {}
        }
      }
    }
    writer = writer(file, columns.stream().filter(column -> !column.isFloatList()).toList());
  }

  private static ParquetWriter writer(OutputStream out, List<Column> columns) {
    return new ParquetWriter(
        out,
        new MessageType("table", columns.stream().map(Column::stored).toList()),
        columns.stream()
            .collect(Collectors.toMap(Column::path, column -> column.encoding().written())),
        OPTIONS,
        CompressionCodec.ZSTD,
        "483",
        Optional.empty(),
        Optional.empty());
  }

  /** The footer of a file that has no rows. */
  static FileMetaData emptyFooter(List<Column> columns) throws IOException {
    ParquetWriter empty = writer(OutputStream.nullOutputStream(), columns);
    empty.close();
    return empty.getFileMetaData();
  }

  void append(Page page) throws IOException {
    List<Block> others = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      if (floatLists.get(i) instanceof FloatLists lists) {
        lists.append(page.getBlock(i));
      } else {
        others.add(columns.get(i).encoding().conversion().apply(page.getBlock(i)));
        index(i, others.getLast());
      }
    }
    writer.write(new Page(page.getPositionCount(), others.toArray(Block[]::new)));
    rows += page.getPositionCount();
  }

  private void index(int column, Block block) {
    if (bounds.get(column) instanceof PageBounds integers) {
      integers.append(block);
    } else if (listStarts.get(column) instanceof LongArrayList starts) {
      ColumnarArray lists = ColumnarArray.toColumnarArray(block);
      for (int row = 0; row < lists.getPositionCount(); row++) {
        starts.add(starts.topLong() + Math.max(1, lists.getLength(row)));
      }
    }
  }

  int rows() {
    return rows;
  }

  /** An estimate of its size in the file. */
  long bytes() {
    return writer.getEstimatedWrittenBytes() + floatBytes();
  }

  long retainedBytes() {
    return writer.getRetainedBytes() + floatBytes() + (long) listStarts.size() * rows * Long.BYTES;
  }

  private long floatBytes() {
    return floatLists.values().stream().mapToLong(FloatLists::bytes).sum();
  }

  /** The chunks in the order of the columns. It must have a row. */
  List<Chunk> finish() throws IOException {
    writer.close();
    Iterator<ColumnChunk> others =
        writer.getFileMetaData().getRow_groups().getFirst().getColumnsIterator();
    List<Chunk> chunks = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      chunks.add(
          floatLists.get(i) instanceof FloatLists lists
              ? lists.finish()
              : cut(i, others.next().getMeta_data()));
    }
    return chunks;
  }

  /** Trino's writer makes no offset index, so the pages are found by their headers. */
  private Chunk cut(int column, ColumnMetaData metadata) throws IOException {
    long size = metadata.getTotal_compressed_size();
    List<Slice> bytes = file.range(Chunk.start(metadata), size);
    var in =
        new CountingInputStream(
            new SequenceInputStream(
                Collections.enumeration(Lists.transform(bytes, Slice::getInput))));
    List<PageLocation> pages = new ArrayList<>();
    long values = 0;
    for (long start = 0; start < size; start = in.getCount()) {
      PageHeader header = Util.readPageHeader(in);
      in.skipNBytes(header.getCompressed_page_size());
      if (header.getType() != PageType.DICTIONARY_PAGE) {
        pages.add(
            new PageLocation(start, Math.toIntExact(in.getCount() - start), rowAt(column, values)));
        values += PageDecompressor.valueCount(header);
      }
    }
    return new Chunk(
        metadata,
        bytes,
        pages,
        bounds.get(column) instanceof PageBounds integers ? integers.index(pages) : null);
  }

  private long rowAt(int column, long value) {
    if (!(listStarts.get(column) instanceof LongArrayList starts)) {
      return value;
    }
    int row = Arrays.binarySearch(starts.elements(), 0, starts.size(), value);
    Preconditions.checkState(row >= 0, "a page starts within a list");
    return row;
  }

  /** Keeps what is written in the pieces that it came in, so no large buffer has to grow. */
  private static final class Pieces extends OutputStream {
    private final TreeMap<Long, Slice> byPosition = new TreeMap<>();
    private long size;

    @Override
    public void write(int oneByte) {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byPosition.put(size, Slices.wrappedBuffer(bytes, offset, length).copy());
      size += length;
    }

    List<Slice> range(long start, long length) {
      List<Slice> slices = new ArrayList<>();
      for (long next = start, end = start + length; next < end; next += slices.getLast().length()) {
        Map.Entry<Long, Slice> piece = byPosition.floorEntry(next);
        int offset = (int) (next - piece.getKey());
        slices.add(
            piece
                .getValue()
                .slice(offset, (int) Math.min(piece.getValue().length() - offset, end - next)));
      }
      return slices;
    }
  }
}
