package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.Heap;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import dev.lanternfish.tables.parquet.RowGroupMetrics;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a file for each partition. A partition's first rows wait as pages, so that thousands of
 * small partitions need no writer each. At the memory limit, a partition ends its file: the
 * largest, weighted by how long it has had no rows.
 */
public final class TableSink implements PageSink {
  private static final Logger LOG = LoggerFactory.getLogger(TableSink.class);
  private static final long FILE_BYTES = 128 << 20;
  private static final long WAITING_BYTES = 512 << 10;

  /** What a writer takes for a column of text before it has any rows. */
  private static final long COLUMN_BYTES = 128 << 10;

  /** A wide table's writer is too large to keep, so its files are written whole and in turn. */
  private static final Lock WIDE_WRITER = new ReentrantLock(true);

  /**
   * What {@link WriteTarget#descriptor} holds.
   *
   * @param names for a table in the store
   * @param outside for a catalog's table
   * @param codebooks those of the table's indexes, by the position of their column
   */
  public record Descriptor(
      String metadataLocation,
      @Nullable FileNames names,
      boolean partitioned,
      @JsonInclude(JsonInclude.Include.NON_NULL) ScanSource.@Nullable Table outside,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          Map<Integer, String> codebooks) {
    public static Descriptor of(WriteTarget target) {
      return Json.read(target.descriptor().getBytes(UTF_8), Descriptor.class);
    }
  }

  private final Locations locations;
  private final TableMetadata table;
  private final TableSchema schema;
  private final TableSchema fileSchema;
  private final boolean keepsIdentity;
  private final boolean merges;
  private final Supplier<String> names;
  private final Supplier<List<IndexFiles.Writer>> indexes;
  private final Partitioner partitioner;
  private final Map<List<@Nullable Object>, OpenFile> open = new HashMap<>();
  private final List<WrittenFile> written = new ArrayList<>();
  private final List<Location> unclaimed = new ArrayList<>();
  private final Heap.Claim descriptions = new Heap.Claim();
  private long pages;

  /**
   * @param columns the table's, and then any hidden ones
   * @param names gives each new file's URI
   */
  public TableSink(
      Locations locations, TableMetadata table, List<Column> columns, Supplier<String> names) {
    this(locations, table, columns, names, List::of, false);
  }

  /** For a table in the store. */
  public static TableSink of(
      Locations locations, MetadataFiles metadata, IndexFiles indexFiles, WriteTarget target) {
    return inStore(locations, metadata, indexFiles, target, false);
  }

  /** Writes the rows of one partition to one file, whose name says that it is merged. */
  static TableSink ofMerge(
      Locations locations, MetadataFiles metadata, IndexFiles indexFiles, WriteTarget target) {
    return inStore(locations, metadata, indexFiles, target, true);
  }

  private static TableSink inStore(
      Locations locations,
      MetadataFiles metadata,
      IndexFiles indexFiles,
      WriteTarget target,
      boolean merges) {
    Descriptor descriptor = Descriptor.of(target);
    TableMetadata table = metadata.table(descriptor.metadataLocation());
    FileNames names = requireNonNull(descriptor.names());
    return new TableSink(
        locations,
        table,
        target.columns(),
        () -> merges ? names.merged(table) : names.data(table),
        () ->
            descriptor.codebooks().entrySet().stream()
                .flatMap(
                    index ->
                        indexFiles
                            .writer(
                                index.getValue(),
                                TableSchema.of(table).type(index.getKey()),
                                index.getKey())
                            .stream())
                .toList(),
        merges);
  }

  private TableSink(
      Locations locations,
      TableMetadata table,
      List<Column> columns,
      Supplier<String> names,
      Supplier<List<IndexFiles.Writer>> indexes,
      boolean merges) {
    this.indexes = indexes;
    this.merges = merges;
    this.locations = locations;
    this.table = table;
    schema = TableSchema.of(table);
    List<Column> hidden = columns.subList(schema.columns().size(), columns.size());
    fileSchema = hidden.isEmpty() ? schema : RowIdentity.addTo(schema, hidden);
    keepsIdentity = hidden.containsAll(RowIdentity.COLUMNS);
    this.names = names;
    partitioner = new Partitioner(table.spec(), schema);
  }

  @Override
  public void append(Page page) {
    pages++;
    partitioner
        .divide(page)
        .forEach((key, rows) -> open.computeIfAbsent(key, OpenFile::new).append(rows));
    for (long excess = retainedBytes() - MEMORY_LIMIT; excess > 0; ) {
      OpenFile largest =
          Collections.max(
              open.values(),
              Comparator.comparingLong(file -> file.retainedBytes * (1 + pages - file.lastPage)));
      excess -= largest.retainedBytes;
      largest.finish();
    }
  }

  @Override
  public long retainedBytes() {
    return open.values().stream().mapToLong(file -> file.retainedBytes).sum();
  }

  @Override
  public void flush() {
    List.copyOf(open.values()).forEach(OpenFile::finish);
  }

  @Override
  public List<WrittenFile> finish() {
    flush();
    unclaimed.clear();
    descriptions.close();
    return List.copyOf(written);
  }

  @Override
  public void close() {
    descriptions.close();
    open.values().forEach(OpenFile::discard);
    open.clear();
    try {
      unclaimed.forEach(file -> file.store().delete(file.key()));
    } catch (SqlException e) {
      LOG.warn("Left the files of a failed write to the collector: {}", e.getMessage());
    }
    unclaimed.clear();
  }

  private boolean isWide() {
    return schema.columns().size() * COLUMN_BYTES > MEMORY_LIMIT / 2;
  }

  private final class OpenFile {
    private final List<@Nullable Object> key;
    private final String uri = names.get();
    private final List<Page> waiting = new ArrayList<>();
    private final List<IndexFiles.Writer> codes = new ArrayList<>();
    private @Nullable ParquetFileWriter writer;
    private long retainedBytes;
    private long lastPage;
    private long rows;

    OpenFile(List<@Nullable Object> key) {
      this.key = key;
    }

    void append(Page given) {
      Page page =
          keepsIdentity ? RowIdentity.complete(given, schema.columns().size(), uri, rows) : given;
      rows += page.getPositionCount();
      lastPage = pages;
      waiting.add(page);
      retainedBytes += page.getRetainedSizeInBytes();
      if (!isWide()
          && (writer != null || retainedBytes >= WAITING_BYTES)
          && write().writtenBytes() >= FILE_BYTES
          && !merges) {
        finish();
      }
    }

    private ParquetFileWriter write() {
      if (writer == null) {
        Location location = locations.resolve(uri);
        writer = new ParquetFileWriter(location.store().create(location.key()), fileSchema);
        unclaimed.add(location);
        codes.addAll(indexes.get());
      }
      waiting.forEach(writer::append);
      codes.forEach(index -> waiting.forEach(index::append));
      waiting.clear();
      // Never less than what opened the writer, which bounds the number of open files.
      retainedBytes =
          Math.max(WAITING_BYTES, writer.retainedBytes())
              + codes.stream().mapToLong(IndexFiles.Writer::retainedBytes).sum();
      return writer;
    }

    void finish() {
      if (!isWide()) {
        complete();
        return;
      }
      WIDE_WRITER.lock();
      try {
        CancellationCheck.spend(schema.columns().size() * COLUMN_BYTES);
        complete();
      } finally {
        WIDE_WRITER.unlock();
      }
    }

    private void complete() {
      try (ParquetFileWriter file = write()) {
        Footer footer = file.finish();
        codes.forEach(index -> index.finish(uri));
        PartitionData partition = new PartitionData(table.spec().partitionType());
        for (int i = 0; i < key.size(); i++) {
          partition.set(i, key.get(i));
        }
        DataFile described =
            DataFiles.builder(table.spec())
                .withPath(uri)
                .withPartition(partition)
                .withFileSizeInBytes(file.writtenBytes())
                .withMetrics(
                    RowGroupMetrics.of(
                        footer.rowGroups(),
                        FileColumn.locate(schema, field -> footer.byId(field.fieldId()))))
                .withSplitOffsets(footer.rowGroups().stream().map(Footer::start).toList())
                .build();
        written.add(
            new WrittenFile(
                described.recordCount(),
                Slices.utf8Slice(ContentFileParser.toJson(described, table.spec()))));
      }
      open.remove(key);
      // A flush still holds this file while it writes thousands of others.
      writer = null;
      codes.clear();
      descriptions.add(written.getLast().description().getRetainedSize());
    }

    void discard() {
      if (writer != null) {
        writer.close();
      }
    }
  }
}
