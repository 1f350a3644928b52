package dev.lanternfish.tables.parquet;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.units.DataSize;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.RealType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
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
  private final Pieces file = new Pieces();
  private final ParquetWriter writer;
  private int rows;

  RowGroupEncoder(List<Column> columns) {
    this.columns = columns;
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).isFloatList()) {
        floatLists.put(i, new FloatLists(columns.get(i).path()));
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
      }
    }
    writer.write(new Page(page.getPositionCount(), others.toArray(Block[]::new)));
    rows += page.getPositionCount();
  }

  int rows() {
    return rows;
  }

  /** An estimate of its size in the file. */
  long bytes() {
    return writer.getEstimatedWrittenBytes() + floatBytes();
  }

  long retainedBytes() {
    return writer.getRetainedBytes() + floatBytes();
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
              : cut(others.next().getMeta_data()));
    }
    return chunks;
  }

  private Chunk cut(ColumnMetaData metadata) {
    return new Chunk(
        metadata, file.range(Chunk.start(metadata), metadata.getTotal_compressed_size()));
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
