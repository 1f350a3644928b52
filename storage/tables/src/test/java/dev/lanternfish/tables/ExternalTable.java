package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** An Iceberg table with delete files, kept through Iceberg's own API as another engine would. */
final class ExternalTable implements TableOperations {
  private final ObjectStore store;
  private final TableSchema schema;
  private final FileIO io;
  private final BaseTable table = new BaseTable(this, "theirs");
  private TableMetadata current;

  ExternalTable(ObjectStore store, TableSchema schema) {
    this.store = store;
    this.schema = schema;
    io = new MetadataFiles(new Locations(store, S3Settings.NONE));
    current =
        TableMetadata.newTableMetadata(
            schema.iceberg(), PartitionSpec.unpartitioned(), store.uri("theirs"), Map.of());
  }

  String append(List<List<Object>> rows) {
    ObjectStore.Listed file = write(schema, rows);
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(store.uri(file.key()))
                .withFileSizeInBytes(file.size())
                .withRecordCount(rows.size())
                .build())
        .commit();
    return store.uri(file.key());
  }

  /** Lists more files with a row each and bounds for every column, without writing them. */
  void appendUnwritten(int files) {
    Map<Integer, Long> counts = Maps.toMap(table.schema().idToName().keySet(), _ -> 1L);
    Map<Integer, ByteBuffer> bounds =
        Maps.transformValues(counts, _ -> ByteBuffer.wrap(new byte[8]));
    AppendFiles append = table.newFastAppend();
    for (int i = 0; i < files; i++) {
      append.appendFile(
          DataFiles.builder(table.spec())
              .withPath(store.uri("theirs/" + UUID.randomUUID() + ".parquet"))
              .withFileSizeInBytes(1000)
              .withMetrics(new Metrics(1L, counts, counts, counts, null, bounds, bounds))
              .build());
    }
    append.commit();
  }

  void deletePositions(List<List<Object>> rows) {
    delete(
        FileMetadata.deleteFileBuilder(table.spec()).ofPositionDeletes(),
        new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS),
        rows);
  }

  void deleteByVector(String dataFile, List<Long> positions) throws IOException {
    table.updateProperties().set("format-version", "3").commit();
    var vectors =
        new BaseDVFileWriter(() -> io.newOutputFile(store.uri("theirs/vectors.puffin")), _ -> null);
    try (vectors) {
      vectors.delete("another file", 1, table.spec(), null);
      positions.forEach(position -> vectors.delete(dataFile, position, table.spec(), null));
    }
    RowDelta delta = table.newRowDelta();
    vectors.result().deleteFiles().forEach(delta::addDeletes);
    delta.commit();
  }

  void deleteEqual(String column, List<List<Object>> rows) {
    delete(
        FileMetadata.deleteFileBuilder(table.spec())
            .ofEqualityDeletes(table.schema().findField(column).fieldId()),
        table.schema().select(column),
        rows);
  }

  String metadataLocation() {
    store.replace("theirs/v1.metadata.json", TableMetadataParser.toJson(current).getBytes(UTF_8));
    return store.uri("theirs/v1.metadata.json");
  }

  private void delete(FileMetadata.Builder delete, Schema fields, List<List<Object>> rows) {
    ObjectStore.Listed file =
        write(
            new TableSchema(
                fields,
                fields.columns().stream()
                    .map(field -> TableSchema.column(current, field))
                    .toList()),
            rows);
    table
        .newRowDelta()
        .addDeletes(
            delete
                .withPath(store.uri(file.key()))
                .withFileSizeInBytes(file.size())
                .withRecordCount(rows.size())
                .build())
        .commit();
  }

  private ObjectStore.Listed write(TableSchema columns, List<List<Object>> rows) {
    String key = "theirs/" + UUID.randomUUID() + ".parquet";
    try (ParquetFileWriter writer = new ParquetFileWriter(store.create(key), columns)) {
      writer.append(Values.page(columns.columns().stream().map(TableColumn::type).toList(), rows));
      writer.finish();
    }
    return store.stat(key).orElseThrow();
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  @Override
  public TableMetadata refresh() {
    return current;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    current = next;
  }

  @Override
  public FileIO io() {
    return io;
  }

  @Override
  public String metadataFileLocation(String name) {
    return store.uri("theirs/" + name);
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(current.location(), Map.of());
  }
}
