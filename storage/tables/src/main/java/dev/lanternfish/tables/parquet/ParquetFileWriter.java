package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.schema.TableSchema;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Writes pages to one Parquet file. Closing it without {@link #finish} leaves no file. */
public final class ParquetFileWriter implements AutoCloseable {
  /** A row group is the unit of work, and what a reader or writer holds in memory. */
  private static final long ROW_GROUP_BYTES = 8 << 20;

  private static final int ROW_GROUP_ROWS = 128 << 10;

  /** The writer ends pages only between the pieces that it is given. */
  private static final long PIECE_BYTES = 256 << 10;

  private final ObjectStore.Upload upload;
  private final ChecksummingStream out;
  private final FileLayout layout;
  private final List<RowGroupEncoder.Column> columns = new ArrayList<>();
  private final List<Integer> intervals = new ArrayList<>();
  private @Nullable RowGroupEncoder rowGroup;

  /** Writes a file on a local disk, making its directory if need be. */
  public static ParquetFileWriter create(Path file, List<Column> columns) {
    Path path = file.toAbsolutePath();
    return new ParquetFileWriter(
        new DirectoryStore(requireNonNull(path.getParent()))
            .createOrReplace(path.getFileName().toString()),
        TableSchema.ofColumns(columns));
  }

  public ParquetFileWriter(ObjectStore.Upload upload, TableSchema schema) {
    this.upload = upload;
    Set<String> names = new HashSet<>();
    for (int i = 0; i < schema.columns().size(); i++) {
      NestedField field = schema.field(i);
      // Trino's reader folds names to lower case. Tables find their columns by id anyway.
      String name = field.name();
      while (!names.add(name.toLowerCase(Locale.ROOT))) {
        name += "_";
      }
      SqlType type = schema.type(i);
      if ((type.kind() == Kind.ARRAY ? type.elementType() : type).kind() == Kind.INTERVAL) {
        intervals.add(i);
      }
      Encoding encoding = Encoding.of(type);
      if (field.type().isListType()) {
        PrimitiveType element =
            encoding.stored().id(field.type().asListType().elementId()).named("element");
        columns.add(
            new RowGroupEncoder.Column(
                Types.optionalList().element(element).id(field.fieldId()).named(name),
                List.of(name, "list", "element"),
                encoding));
      } else {
        columns.add(
            new RowGroupEncoder.Column(
                encoding.stored().id(field.fieldId()).named(name), List.of(name), encoding));
      }
    }
    out = new ChecksummingStream(upload);
    layout = new FileLayout(out);
  }

  public void append(Page page) {
    int rows = page.getPositionCount();
    int step =
        Math.clamp(rows * PIECE_BYTES / Math.max(1, page.getSizeInBytes()), 1, Math.max(1, rows));
    try {
      for (int start = 0; start < rows; ) {
        if (rowGroup == null) {
          rowGroup = new RowGroupEncoder(columns);
        }
        int count = Math.min(Math.min(step, rows - start), ROW_GROUP_ROWS - rowGroup.rows());
        rowGroup.append(page.getRegion(start, count));
        start += count;
        if (rowGroup.rows() == ROW_GROUP_ROWS || rowGroup.bytes() >= ROW_GROUP_BYTES) {
          endRowGroup();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void endRowGroup() throws IOException {
    if (rowGroup != null) {
      layout.add(rowGroup.finish(), rowGroup.rows());
      rowGroup = null;
    }
  }

  /** The bytes that have left the writer: after {@link #finish}, the file's size. */
  public long writtenBytes() {
    return out.writtenBytes();
  }

  public long retainedBytes() {
    return (rowGroup == null ? 0 : rowGroup.retainedBytes())
        + layout.retainedBytes()
        + upload.retainedBytes();
  }

  /** Makes the file durable and visible. */
  public Footer finish() {
    try {
      endRowGroup();
      FileMetaData footer = RowGroupEncoder.emptyFooter(columns);
      if (!intervals.isEmpty()) {
        footer.addToKey_value_metadata(
            new KeyValue(Footer.INTERVALS).setValue(Joiner.on(',').join(intervals)));
      }
      layout.finish(footer);
      return Footer.of(
          new ParquetMetadata(footer, new ParquetDataSourceId("new file"), Optional.empty()),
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
