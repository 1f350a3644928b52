package dev.lanternfish.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Makes one version of a table from another. Each method stores a new metadata file and returns its
 * location; nobody sees it until the catalog points there.
 */
public final class TableEditor {

  public static final String PARTITIONING = "partitioning";
  private static final Map<String, String> PROPERTIES =
      Map.of(
          TableProperties.FORMAT_VERSION, "2", TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1");

  private static final int DELETE_FILES_AT_ONCE = 16;

  private final MetadataFiles files;
  private final PositionDeletes deletes;
  private final FileNames names;
  private final LongAccumulator oldestFile;

  public TableEditor(MetadataFiles files, PositionDeletes deletes, FileNames names) {
    this.deletes = deletes;
    this.files = files;
    this.names = names;
    oldestFile = new LongAccumulator(Math::min, names.catalogVersion());
  }

  /** The least catalog version in the name of a file that it has written, or added to a table. */
  public long oldestFile() {
    return oldestFile.get();
  }

  public String create(String location, List<TableColumn> columns, Map<String, String> options) {
    for (String option : options.keySet()) {
      if (!option.equals(PARTITIONING)) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "unrecognized parameter \""
                + option
                + "\"; a table takes only partitioning and auto_optimize");
      }
    }
    TableSchema schema = TableSchema.create(columns);
    return store(
        TableMetadata.newTableMetadata(
            schema.iceberg(),
            PartitioningOption.parse(options.getOrDefault(PARTITIONING, "").strip(), schema),
            SortOrder.unsorted(),
            location,
            schema.properties(PROPERTIES)));
  }

  /** Replaces the column at a position, removes it (null), or adds one at the end. */
  public String setColumn(TableMetadata table, int position, @Nullable TableColumn column) {
    return setSchema(table, TableSchema.of(table).with(position, column, table.lastColumnId()));
  }

  /** For a table whose columns have no defaults. */
  public String setColumns(TableMetadata table, List<TableColumn> columns) {
    return setSchema(table, TableSchema.of(table).withAll(columns, table.lastColumnId()));
  }

  private String setSchema(TableMetadata table, TableSchema after) {
    for (PartitionField field : table.spec().fields()) {
      if (after.iceberg().findField(field.sourceId()) == null) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "the table is partitioned by column \""
                + table.schema().findColumnName(field.sourceId())
                + "\"");
      }
      if (after.iceberg().findField(field.name()) instanceof NestedField namesake
          && !(field.transform().isIdentity() && namesake.fieldId() == field.sourceId())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "the name \"" + field.name() + "\" is taken by a field of the table's partitioning");
      }
    }
    return store(
        withoutHistory(table)
            .updateSchema(after.iceberg())
            .replaceProperties(after.propertiesAfter(table)));
  }

  public String append(TableMetadata table, List<WrittenFile> added) {
    return changeInSteps(table, List.of(), List.of(), added);
  }

  /**
   * Empty if one of the files to change is no longer in the table.
   *
   * @param deleted the positions of the rows to delete from each of some files that stay
   */
  public Optional<String> replace(
      TableMetadata table,
      Set<String> removed,
      Map<String, int[]> deleted,
      List<WrittenFile> added) {
    List<FileScanTask> found = files.index().named(table, Sets.union(removed, deleted.keySet()));
    if (found.size() != removed.size() + deleted.size()) {
      return Optional.empty();
    }
    List<ContentFile<?>> before = new ArrayList<>();
    List<Supplier<DeleteFile>> writes = new ArrayList<>();
    for (FileScanTask task : found) {
      before.addAll(task.deletes());
      if (deleted.get(task.file().location()) instanceof int[] more) {
        writes.add(() -> mark(table, task, RoaringBitmap.bitmapOf(more)));
      } else {
        before.add(task.file());
      }
    }
    return Optional.of(changeInSteps(table, before, together(writes), added));
  }

  /** Iceberg holds all the new files of a version, so very many are added over several. */
  private String changeInSteps(
      TableMetadata table,
      List<ContentFile<?>> removed,
      List<DeleteFile> marks,
      List<WrittenFile> written) {
    List<List<WrittenFile>> steps = Lists.partition(written, DecodedFiles.atOnce(table));
    List<ContentFile<?>> first = new ArrayList<>(marks);
    first.addAll(DecodedFiles.of(table, steps.isEmpty() ? List.of() : steps.getFirst()));
    String version = change(table, removed, first);
    for (List<WrittenFile> step : Iterables.skip(steps, 1)) {
      version = change(files.table(version), List.of(), DecodedFiles.of(table, step));
    }
    return version;
  }

  /** Writes the delete file that takes the place of a data file's own, with more positions. */
  DeleteFile mark(TableMetadata table, FileScanTask task, RoaringBitmap more) {
    return deletes.write(table, names, task.file(), RoaringBitmap.or(deletes.of(task), more));
  }

  private static List<DeleteFile> together(List<Supplier<DeleteFile>> writes) {
    return writes.stream()
        .gather(Gatherers.mapConcurrent(DELETE_FILES_AT_ONCE, Supplier::get))
        .toList();
  }

  /** Repeats on this version the change of files that led to another. */
  public String apply(TableMetadata table, FileChanges changes) {
    return change(table, changes.removed(), changes.added());
  }

  String change(
      TableMetadata table,
      List<? extends ContentFile<?>> removed,
      List<? extends ContentFile<?>> added) {
    for (ContentFile<?> file : added) {
      oldestFile.accumulate(
          FileNames.parse(FileNames.key(file.location()))
              .map(FileNames.Parts::catalogVersion)
              .orElse(0L));
    }
    return snapshot(
        table,
        staged -> {
          if (removed.isEmpty() && added.stream().allMatch(DataFile.class::isInstance)) {
            AppendFiles append = staged.newAppend();
            added.forEach(file -> append.appendFile((DataFile) file));
            return append;
          }
          RowDelta delta = staged.newRowDelta();
          Iterables.filter(removed, DataFile.class).forEach(delta::removeRows);
          Iterables.filter(removed, DeleteFile.class).forEach(delta::removeDeletes);
          Iterables.filter(added, DataFile.class).forEach(delta::addRows);
          Iterables.filter(added, DeleteFile.class).forEach(delta::addDeletes);
          return delta;
        });
  }

  public String truncate(TableMetadata table) {
    return snapshot(
        table, staged -> staged.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()));
  }

  /**
   * A table in another store, to which its data and delete files have been copied under the same
   * keys. A delete file holds the location of its data file, so each is written again.
   *
   * @param rewritten shared by all versions of the table, which must still agree on the deletions
   *     that they have in common
   */
  public String relocate(
      TableFiles source,
      ObjectStore store,
      ConcurrentMap<Set<String>, Supplier<DeleteFile>> rewritten) {
    TableMetadata old = source.table();
    TableMetadata table = withoutFiles(old, store.uri(FileNames.key(old.location())));
    List<ContentFile<?>> added = new ArrayList<>();
    List<Supplier<DeleteFile>> writes = new ArrayList<>();
    for (FileScanTask task : TableScanner.plan(source.files(), old, Expressions.alwaysTrue())) {
      DataFile moved =
          DataFiles.builder(old.spec())
              .copy(task.file())
              .withPath(store.uri(FileNames.key(task.file().location())))
              .build();
      added.add(moved);
      if (!task.deletes().isEmpty()) {
        Set<String> files =
            Stream.concat(Stream.of(task.file()), task.deletes().stream())
                .map(ContentFile::location)
                .collect(Collectors.toSet());
        writes.add(
            rewritten.computeIfAbsent(
                files,
                _ ->
                    Suppliers.memoize(() -> deletes.write(table, names, moved, deletes.of(task)))));
      }
    }
    added.addAll(together(writes));
    return change(table, List.of(), added);
  }

  public boolean listsRemovedFiles(TableMetadata table) {
    return table.currentSnapshot() instanceof Snapshot snapshot
        && new TableFiles(files, table)
            .manifests(snapshot).stream().anyMatch(ManifestFile::hasDeletedFiles);
  }

  /** The same files, in manifests that list nothing else. */
  public String rewriteManifests(TableMetadata table) {
    TableFiles tree = new TableFiles(files, table);
    List<ContentFile<?>> live = tree.contents(tree.manifests(table.currentSnapshot()));
    return change(withoutFiles(table, table.location()), List.of(), live);
  }

  private static TableMetadata withoutFiles(TableMetadata table, String location) {
    ObjectNode json = toJson(table);
    json.remove(
        List.of("current-snapshot-id", "snapshots", "refs", "metadata-log", "snapshot-log"));
    json.put("location", location);
    return TableMetadataParser.fromJson(json);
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
    var pending = new PendingFiles(files);
    var staging =
        new MemoryOperations(
            withoutHistory(table, manifestSizes(table)),
            pending,
            name -> names.manifest(table, name));
    return store(withoutHistory(staging.apply(change)), pending);
  }

  /**
   * Iceberg checks that the times in a table's logs never go back by a minute, so a clock that was
   * stepped would fail the write. The catalog orders versions, so those logs are not kept.
   */
  private static TableMetadata withoutHistory(TableMetadata table) {
    return withoutHistory(table, Map.of());
  }

  /**
   * Keeps a manifest to about a thousand files. With Iceberg's 8 MB, merging new manifests or
   * removing a file writes the whole list of files again.
   */
  private static Map<String, String> manifestSizes(TableMetadata table) {
    int bytes = Math.max(128 << 10, table.schema().columns().size() * (6 << 10));
    return Map.of(
        TableProperties.MANIFEST_TARGET_SIZE_BYTES,
        Integer.toString(bytes),
        TableProperties.MANIFEST_MIN_MERGE_COUNT,
        "8");
  }

  private static TableMetadata withoutHistory(TableMetadata table, Map<String, String> properties) {
    ObjectNode json = toJson(table);
    properties.forEach(json.withObjectProperty("properties")::put);
    json.remove(List.of("metadata-log", "snapshot-log"));
    JsonNode current = json.path("current-snapshot-id");
    json.withArrayProperty("snapshots")
        .removeIf(snapshot -> !snapshot.path("snapshot-id").equals(current));
    return TableMetadataParser.fromJson(json);
  }

  private String store(TableMetadata table) {
    return store(table, new PendingFiles(files));
  }

  private String store(TableMetadata table, PendingFiles pending) {
    byte[] content = TableMetadataParser.toJson(table).getBytes(UTF_8);
    String uri = names.metadata(table, content);
    pending.add(uri, content);
    pending.store(uri);
    return uri;
  }
}
