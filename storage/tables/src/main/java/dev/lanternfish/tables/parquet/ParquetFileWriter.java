package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.schema.TableSchema;
import io.airlift.units.DataSize;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Types;

/** Writes pages to one Parquet file. Closing it without {@link #finish} leaves no file. */
public final class ParquetFileWriter implements AutoCloseable {
  /** A row group is the unit of work, and what a reader or writer holds in memory. */
  private static final ParquetWriterOptions OPTIONS =
      ParquetWriterOptions.builder()
          .setMaxBlockSize(DataSize.of(8, DataSize.Unit.MEGABYTE))
          .setMaxRowGroupRowCount(128 * 1024)
          .setMaxPageSize(DataSize.of(256, DataSize.Unit.KILOBYTE))
          .setUseDeltaLengthByteArrayEncoding(false)
          .build();

  /** The writer ends pages only between the pieces that it is given. */
  private static final long PIECE_BYTES = 256 << 10;

  private final ObjectStore.Upload upload;
  private final ChecksummingStream out;
  private final List<BlockConversion> conversions = new ArrayList<>();
  private final ParquetWriter writer;

  /** Writes a file on a local disk, making its directory if need be. */
  public static ParquetFileWriter create(Path file, List<Column> columns) {
    Path path = file.toAbsolutePath();
    return new ParquetFileWriter(
        new DirectoryStore(requireNonNull(path.getParent())).create(path.getFileName().toString()),
        TableSchema.ofColumns(columns));
  }

  public ParquetFileWriter(ObjectStore.Upload upload, TableSchema schema) {
    this.upload = upload;
    Types.MessageTypeBuilder message = Types.buildMessage();
    Map<List<String>, Type> written = new HashMap<>();
    Set<String> names = new HashSet<>();
    for (int i = 0; i < schema.columns().size(); i++) {
      NestedField field = schema.field(i);
      // Trino's reader folds names to lower case. Tables find their columns by id anyway.
      String name = field.name();
      while (!names.add(name.toLowerCase(Locale.ROOT))) {
        name += "_";
      }
      Encoding encoding = Encoding.of(schema.type(i));
      conversions.add(encoding.conversion());
      if (field.type().isListType()) {
        PrimitiveType element =
            encoding.stored().id(field.type().asListType().elementId()).named("element");
        message.addField(Types.optionalList().element(element).id(field.fieldId()).named(name));
        written.put(List.of(name, "list", "element"), encoding.written());
      } else {
        message.addField(encoding.stored().id(field.fieldId()).named(name));
        written.put(List.of(name), encoding.written());
      }
    }
    out = new ChecksummingStream(upload);
    writer =
        new ParquetWriter(
            out,
            message.named("table"),
            written,
            OPTIONS,
            CompressionCodec.ZSTD,
            "483",
            Optional.empty(),
            Optional.empty());
  }

  public void append(Page page) {
    int rows = page.getPositionCount();
    int step =
        Math.clamp(rows * PIECE_BYTES / Math.max(1, page.getSizeInBytes()), 1, Math.max(1, rows));
    for (int start = 0; start < rows; start += step) {
      Page piece = page.getRegion(start, Math.min(step, rows - start));
      Block[] blocks = new Block[conversions.size()];
      Arrays.setAll(blocks, channel -> conversions.get(channel).apply(piece.getBlock(channel)));
      try {
        writer.write(new Page(piece.getPositionCount(), blocks));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** The bytes that have left the writer: after {@link #finish}, the file's size. */
  public long writtenBytes() {
    return out.writtenBytes();
  }

  public long retainedBytes() {
    return writer.getRetainedBytes() + upload.retainedBytes();
  }

  /** Makes the file durable and visible. */
  public Footer finish() {
    try {
      writer.close();
      return Footer.of(
          new ParquetMetadata(
              writer.getFileMetaData(), new ParquetDataSourceId("new file"), Optional.empty()),
          Optional.of(out.finish()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    upload.close();
  }
}
