package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.MoreExecutors;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.TableColumn;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.WrittenFile;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Makes one version of a table from another. Each method stores a new metadata file and returns its
 * location; nobody sees it until the catalog points there.
 */
public final class TableEditor {
  public static final String PARTITIONING = "partitioning";
  private static final Map<String, String> PROPERTIES =
      Map.of(
          TableProperties.FORMAT_VERSION, "2", TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1");

  private final MetadataFiles files;
  private final FileNames names;

  public TableEditor(MetadataFiles files, FileNames names) {
    this.files = files;
    this.names = names;
  }

  public String create(
      ObjectStore store, TableName name, List<TableColumn> columns, Map<String, String> options) {
    for (String option : options.keySet()) {
      if (!option.equals(PARTITIONING)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "unrecognized parameter \"" + option + "\"; a table takes only partitioning");
      }
    }
    TableSchema schema = TableSchema.create(columns);
    return store(
        TableMetadata.newTableMetadata(
            schema.iceberg(),
            Partitioning.parse(options.getOrDefault(PARTITIONING, "").strip(), schema),
            SortOrder.unsorted(),
            store.uri(names.folder(name.toString())),
            schema.properties(PROPERTIES)));
  }

  /** Replaces the column at a position, removes it (null), or adds one at the end. */
  public String setColumn(TableMetadata table, int position, @Nullable TableColumn column) {
    TableSchema before = TableSchema.of(table);
    TableSchema after = before.with(position, column, table.lastColumnId());
    for (PartitionField field : table.spec().fields()) {
      if (after.iceberg().findField(field.sourceId()) == null) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "the table is partitioned by column \"" + before.field(position).name() + "\"");
      }
    }
    return store(
        withoutHistory(table)
            .updateSchema(after.iceberg())
            .replaceProperties(after.properties(table.properties())));
  }

  public String append(TableMetadata table, List<WrittenFile> added) {
    return snapshot(
        table,
        staged -> {
          AppendFiles append = staged.newAppend();
          added.forEach(file -> append.appendFile(dataFile(table, file)));
          return append;
        });
  }

  /** Empty if one of the files to remove is no longer in the table. */
  public Optional<String> replace(
      TableMetadata table, Set<String> removed, List<WrittenFile> added) {
    List<DataFile> found =
        TableScanner.plan(files, table, Expressions.alwaysTrue()).stream()
            .map(FileScanTask::file)
            .filter(file -> removed.contains(file.location()))
            .toList();
    if (found.size() != removed.size()) {
      return Optional.empty();
    }
    return Optional.of(
        snapshot(
            table,
            staged -> {
              OverwriteFiles overwrite = staged.newOverwrite();
              found.forEach(overwrite::deleteFile);
              added.forEach(file -> overwrite.addFile(dataFile(table, file)));
              return overwrite;
            }));
  }

  /** Repeats on this version the change of files that led to another. */
  public String apply(TableMetadata table, FileChanges changes) {
    List<DataFile> removed = changes.removed();
    List<DataFile> added = changes.added();
    return snapshot(
        table,
        staged -> {
          if (removed.isEmpty()) {
            AppendFiles append = staged.newAppend();
            added.forEach(append::appendFile);
            return append;
          }
          OverwriteFiles overwrite = staged.newOverwrite();
          removed.forEach(overwrite::deleteFile);
          added.forEach(overwrite::addFile);
          return overwrite;
        });
  }

  public String truncate(TableMetadata table) {
    return snapshot(
        table, staged -> staged.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()));
  }

  /** A table in another store, to which its data files have been copied under the same keys. */
  public String relocate(TableFiles source, ObjectStore store) {
    TableMetadata old = source.table();
    ObjectNode json = toJson(old);
    json.remove(
        List.of("current-snapshot-id", "snapshots", "refs", "metadata-log", "snapshot-log"));
    json.put("location", store.uri(FileNames.key(old.location())));
    return snapshot(
        TableMetadataParser.fromJson(json),
        staged -> {
          AppendFiles append = staged.newAppend();
          Stream.ofNullable(old.currentSnapshot())
              .flatMap(snapshot -> source.manifests(snapshot).stream())
              .flatMap(manifest -> source.dataFiles(manifest).stream())
              .map(
                  file ->
                      DataFiles.builder(old.spec())
                          .copy(file)
                          .withPath(store.uri(FileNames.key(file.location())))
                          .build())
              .forEach(append::appendFile);
          return append;
        });
  }

  private static ObjectNode toJson(TableMetadata table) {
    return Json.read(TableMetadataParser.toJson(table).getBytes(UTF_8), ObjectNode.class);
  }

  public static DataFile dataFile(TableMetadata table, WrittenFile file) {
    return (DataFile)
        ContentFileParser.fromJson(
            Json.read(file.description().getBytes(), JsonNode.class), table.specsById());
  }

  /** Only the new snapshot is kept: older ones live on in the catalog's older versions. */
  private String snapshot(TableMetadata table, Function<BaseTable, SnapshotUpdate<?>> change) {
    Staging staging = new Staging(withoutHistory(table));
    SnapshotUpdate<?> update = change.apply(new BaseTable(staging, table.uuid(), _ -> {}));
    update.scanManifestsWith(MoreExecutors.newDirectExecutorService());
    update.writeManifestsWith(MoreExecutors.newDirectExecutorService(), 1);
    update.commit();
    return store(withoutHistory(staging.current()));
  }

  /**
   * Iceberg checks that the times in a table's logs never go back by a minute, so a clock that was
   * stepped would fail the write. The catalog orders versions, so those logs are not kept.
   */
  private static TableMetadata withoutHistory(TableMetadata table) {
    ObjectNode json = toJson(table);
    json.remove(List.of("metadata-log", "snapshot-log"));
    JsonNode current = json.path("current-snapshot-id");
    json.withArrayProperty("snapshots")
        .removeIf(snapshot -> !snapshot.path("snapshot-id").equals(current));
    return TableMetadataParser.fromJson(json);
  }

  private String store(TableMetadata table) {
    byte[] content = TableMetadataParser.toJson(table).getBytes(UTF_8);
    String uri = names.metadata(table, content);
    files.write(uri, content);
    return uri;
  }

  /** Lets Iceberg commit to memory. */
  private final class Staging implements TableOperations {
    private TableMetadata current;

    Staging(TableMetadata current) {
      this.current = current;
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
      return files;
    }

    @Override
    public String metadataFileLocation(String name) {
      return names.manifest(current, name);
    }

    @Override
    public LocationProvider locationProvider() {
      throw new UnsupportedOperationException("data files are named by the sink");
    }
  }
}
