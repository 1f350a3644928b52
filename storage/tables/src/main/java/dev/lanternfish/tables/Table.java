package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.Marking;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.PartitioningOption;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.iceberg.SmallFiles;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.iceberg.TableSink;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;

/** A table as a transaction sees it at one moment. Immutable. */
public final class Table {

  private final TableEntry entry;
  private final MetadataFiles files;
  private final FileNames names;
  private final TableMetadata metadata;
  private final List<TableIndex> indexes = new ArrayList<>();
  private final Map<Integer, String> codebooks = new TreeMap<>();
  private final List<TextIndex> textIndexes = new ArrayList<>();

  Table(TableEntry entry, MetadataFiles files, FileNames names) {
    this(entry, files, names, null);
  }

  /**
   * Given the catalog, it knows its indexes, and the files that are written for it get their codes.
   */
  Table(TableEntry entry, MetadataFiles files, FileNames names, @Nullable CatalogSnapshot catalog) {
    this.entry = entry;
    this.files = files;
    this.names = names;
    this.metadata = files.table(entry.metadataLocation());
    if (catalog != null) {
      for (TableIndex index : TableIndex.inFolderOf(catalog, entry)) {
        if (index.tableId().equals(id())) {
          indexes.add(index);
          index.codebook(catalog).ifPresent(root -> codebooks.put(index.position(this), root));
          if (index.language() != null) {
            index.root(catalog).ifPresent(root -> textIndexes.add(index.asText(this, root)));
          }
        }
      }
    }
  }

  public List<TableIndex> indexes() {
    return List.copyOf(indexes);
  }

  String newDerivedRoot() {
    return names.derived(metadata);
  }

  public TableName name() {
    return entry.name();
  }

  TableEntry entry() {
    return entry;
  }

  /** Stays the same through renames. */
  public String id() {
    return metadata.uuid();
  }

  public List<TableColumn> columns() {
    return schema().columns();
  }

  /** See {@link TableSchema#firstDefault}. */
  public @Nullable String firstDefault(int position) {
    return TableSchema.firstDefault(metadata, position);
  }

  /** The options of CREATE TABLE that make a table like this one. */
  public Map<String, String> options() {
    return metadata.spec().isPartitioned()
        ? Map.of(TableEditor.PARTITIONING, PartitioningOption.format(metadata.spec()))
        : Map.of();
  }

  /** The names of the columns that choose a row's partition. */
  public List<String> partitioningColumns() {
    return metadata.spec().fields().stream()
        .map(field -> metadata.schema().findColumnName(field.sourceId()))
        .toList();
  }

  /** Whether CREATE TABLE with these options would make a table like this one. */
  public boolean hasOptions(Map<String, String> given) {
    String written = given.getOrDefault(TableEditor.PARTITIONING, "").strip();
    return Set.of(TableEditor.PARTITIONING).containsAll(given.keySet())
        && PartitioningOption.format(PartitioningOption.parse(written, schema()))
            .equals(PartitioningOption.format(metadata.spec()));
  }

  public ScanSource.Table source() {
    return schema()
        .source(name().name(), entry.metadataLocation())
        .withTextIndexes(List.copyOf(textIndexes));
  }

  public WriteTarget writeTarget() {
    byte[] descriptor =
        Json.write(
            new TableSink.Descriptor(
                entry.metadataLocation(), names, metadata.spec().isPartitioned(), null, codebooks));
    return new WriteTarget(name().name(), schema().plainColumns(), new String(descriptor, UTF_8));
  }

  /** For rows that come with their {@link RowIdentity}, which is NULL for a new row. */
  public WriteTarget rewriteTarget() {
    return writeTarget(RowIdentity.COLUMNS);
  }

  /** For rows that end with these of the hidden columns in {@link RowIdentity}. */
  public WriteTarget writeTarget(List<Column> hidden) {
    WriteTarget plain = writeTarget();
    return new WriteTarget(
        plain.name(),
        Stream.concat(plain.columns().stream(), hidden.stream()).toList(),
        plain.descriptor());
  }

  public long rows() {
    return total(SnapshotSummary.TOTAL_RECORDS_PROP)
        - total(SnapshotSummary.TOTAL_POS_DELETES_PROP);
  }

  public long bytes() {
    return total(SnapshotSummary.TOTAL_FILE_SIZE_PROP);
  }

  /** When its files last changed. Empty if it has never had any. */
  public Optional<Instant> changed() {
    return Optional.ofNullable(metadata.currentSnapshot())
        .map(snapshot -> Instant.ofEpochMilli(snapshot.timestampMillis()));
  }

  /** The data files, named as the hidden file column names them. */
  public List<String> files() {
    return tasks().map(task -> task.file().location()).toList();
  }

  /**
   * The data files that compaction rewrites: small ones that share a partition with another, and
   * those that hold deleted rows.
   */
  public List<String> untidyFiles() {
    List<FileScanTask> tasks = tasks().toList();
    return Stream.concat(
            SmallFiles.mergeable(metadata.spec(), tasks.stream().map(FileScanTask::file).toList())
                .stream(),
            tasks.stream().filter(task -> !task.deletes().isEmpty()).map(FileScanTask::file))
        .map(DataFile::location)
        .distinct()
        .toList();
  }

  /** See {@link Marking#choose}. */
  public Set<String> filesToMark(Map<String, Long> changedRows) {
    return Marking.choose(files.index().named(metadata, changedRows.keySet()), changedRows);
  }

  /** Those of a write's files that are too many for their partitions. */
  public List<String> scatteredFiles(List<WrittenFile> written) {
    List<DataFile> described =
        written.stream()
            .map(file -> TableEditor.dataFile(metadata, file).copyWithoutStats())
            .toList();
    return SmallFiles.scattered(metadata.spec(), described).stream()
        .map(DataFile::location)
        .toList();
  }

  /** As {@link #files} would name it. */
  public String locationOf(WrittenFile file) {
    return TableEditor.dataFile(metadata, file).location();
  }

  /** Tells the files, of any table, that were written for this one and are by now deleted. */
  public Predicate<WrittenFile> erasedFrom(ObjectStore store) {
    String folder = FileNames.key(metadata.location()) + "/";
    Set<String> present =
        store.list(folder).stream().map(ObjectStore.Listed::key).collect(Collectors.toSet());
    return file -> {
      String key =
          FileNames.key(
              Json.read(file.description().getBytes(), JsonNode.class).path("file-path").asText());
      return key.startsWith(folder) && !present.contains(key);
    };
  }

  /** Whether nothing but automatic merges lies between this version and another. */
  public boolean hasContentOf(Table other) {
    return entry.hasContentOf(other.entry);
  }

  /** Whether this is the same table as an earlier one, and starts with the same columns. */
  public boolean continues(Table earlier) {
    return id().equals(earlier.id())
        && Collections.indexOfSubList(
                metadata.schema().columns(), earlier.metadata.schema().columns())
            == 0;
  }

  TableMetadata metadata() {
    return metadata;
  }

  String metadataLocation() {
    return entry.metadataLocation();
  }

  TableSchema schema() {
    return TableSchema.of(metadata);
  }

  int position(String column) {
    int position = schema().indexOf(column);
    if (position < 0) {
      throw new SqlException(SqlState.UNDEFINED_COLUMN, describe(column) + " does not exist");
    }
    return position;
  }

  void requireNoColumn(String column) {
    if (schema().indexOf(column) >= 0) {
      throw new SqlException(SqlState.DUPLICATE_COLUMN, describe(column) + " already exists");
    }
  }

  private String describe(String column) {
    return "column \"" + column + "\" of relation \"" + name() + "\"";
  }

  Stream<FileScanTask> tasks() {
    return files.index().matching(metadata, Expressions.alwaysTrue());
  }

  private long total(String property) {
    Snapshot snapshot = metadata.currentSnapshot();
    return snapshot == null ? 0 : Long.parseLong(snapshot.summary().getOrDefault(property, "0"));
  }
}
