package dev.lanternfish.tables.iceberg;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.FileEstimator;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.parquet.RowSelection;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.Pruning;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import dev.lanternfish.tables.text.Loss;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.roaringbitmap.RoaringBitmap;

/** Scans of Iceberg tables, ours or another engine's. Planning reads manifests and no data file. */
public final class TableScanner implements Scanner {
  private static final Set<Type.TypeID> UNREADABLE =
      Set.of(Type.TypeID.VARIANT, Type.TypeID.GEOMETRY, Type.TypeID.GEOGRAPHY);

  private static final int MANY_FILES = 500;
  private static final int MANY_MANIFESTS = 12;
  private static final int JUDGED_MANIFESTS = 3;
  private static final double NEARLY_ALL = 0.8;

  /** So few are usually read by the node that lists their splits. */
  private static final int FEW_ROWS = 10_000;

  private final SplitLists lists = new SplitLists();
  private final MetadataFiles metadata;
  private final Function<ScanSource.Table, TableMetadata> tables;
  private final SnapshotFiles snapshots;
  private final SentSchemas schemas;
  private final ParquetFiles parquet;
  private final PositionDeletes positions;
  private final FileEstimator estimator;

  public TableScanner(
      MetadataFiles metadata,
      Function<ScanSource.Table, TableMetadata> tables,
      ParquetFiles parquet,
      PositionDeletes positions,
      FileEstimator estimator) {
    this.positions = positions;
    this.metadata = metadata;
    this.tables = tables;
    this.snapshots = new SnapshotFiles(metadata);
    this.schemas = new SentSchemas(metadata);
    this.parquet = parquet;
    this.estimator = estimator;
  }

  public SentSchemas schemas() {
    return schemas;
  }

  /** The data files that partitions and bounds do not rule out. */
  public static List<FileScanTask> plan(
      MetadataFiles files, TableMetadata table, Expression filter) {
    try (CloseableIterable<FileScanTask> tasks =
        SnapshotFiles.scan(files, table, filter).includeColumnStats().planFiles()) {
      return Lists.newArrayList(tasks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Stream<FileScanTask> plan(Scan scan) {
    TableMetadata table = table(scan);
    Set<String> named = Pruning.files(scan).orElse(null);
    if (!isStored(scan)) {
      return snapshots.matching(table, pruning(scan), readFields(scan)).stream()
          .filter(task -> named == null || named.contains(task.file().location()));
    }
    ManifestIndex index = metadata.index();
    return named == null
        ? index.matching(table, pruning(scan))
        : index.matching(table, pruning(scan), named);
  }

  private Expression pruning(Scan scan) {
    return Pruning.of(scan, table(scan));
  }

  /** Whether the table is in our catalog, so that no other engine can have changed it. */
  private boolean isStored(Scan scan) {
    return ((ScanSource.Table) scan.source()).schemaHash() == null
        && TableSchema.isOurs(table(scan));
  }

  private boolean readsAllOfManyFiles(Scan scan) {
    return isStored(scan)
        && table(scan).currentSnapshot() instanceof Snapshot snapshot
        && Long.parseLong(
                snapshot.summary().getOrDefault(SnapshotSummary.TOTAL_DATA_FILES_PROP, "0"))
            > MANY_FILES
        && pruning(scan).op() == Expression.Operation.TRUE
        && !Pruning.namesFiles(scan);
  }

  /** Those that the filter leaves, unless the table is not ours or the scan names its files. */
  private List<ManifestIndex.Candidate> manifests(Scan scan) {
    return isStored(scan) && !Pruning.namesFiles(scan)
        ? metadata.index().candidates(table(scan), pruning(scan))
        : List.of();
  }

  /**
   * Whether the manifests' summaries can stand in for the scan's files, judging by a few of them.
   */
  private boolean readsNearlyAll(Scan scan, List<ManifestIndex.Candidate> all) {
    return readsAllOfManyFiles(scan)
        || (all.size() > MANY_MANIFESTS
            && IntStream.rangeClosed(1, JUDGED_MANIFESTS)
                .mapToObj(i -> all.get(i * all.size() / (JUDGED_MANIFESTS + 1)))
                .allMatch(
                    each ->
                        each.isReadWhole().getAsBoolean()
                            || each.files().get().count() >= NEARLY_ALL * each.summary().files()));
  }

  @Override
  public List<Split> joinSplits(Scan scan, List<Split> splits) {
    return Split.joinAdjacent(splits);
  }

  @Override
  public List<SplitGroup> splitLazily(Scan scan) {
    List<ManifestIndex.Candidate> manifests = manifests(scan);
    return manifests.size() <= 1 || !readsNearlyAll(scan, manifests)
        ? Scanner.super.splitLazily(scan)
        : manifests.stream().map(manifest -> unlisted(scan, manifest)).toList();
  }

  private SplitGroup unlisted(Scan scan, ManifestIndex.Candidate manifest) {
    ManifestSummary summary = manifest.summary();
    return new SplitGroup(
        summary.files(),
        summary.whole().recordCount(),
        Split.whole(summary.largest(), 0).memoryBytes(),
        Suppliers.memoize(() -> listSplits(scan, List.of(manifest))));
  }

  @Override
  public List<Split> splits(Scan scan) {
    List<ManifestIndex.Candidate> manifests = manifests(scan);
    List<Split> splits =
        manifests.isEmpty() ? listSplits(scan, plan(scan)) : listSplits(scan, manifests);
    if (splits.size() <= FEW_ROWS
        && !readsAllOfManyFiles(scan)
        && splits.stream().mapToLong(Split::rows).sum() <= FEW_ROWS) {
      parquet.prefetchSmall(Lists.transform(splits, Split::file));
    }
    return splits;
  }

  private List<Split> listSplits(Scan scan, List<ManifestIndex.Candidate> manifests) {
    return lists.of(manifests, readFieldIds(scan), describer(scan));
  }

  private List<Split> listSplits(Scan scan, Stream<FileScanTask> files) {
    List<Split> splits = new ArrayList<>();
    Stream<FileScanTask> tasks = files;
    PartitionSpec spec = table(scan).spec();
    if (spec.isPartitioned() && Pruning.namesFiles(scan)) {
      // Their rows are about to be written again, which gives a file for each partition and reader.
      Map<Boolean, List<FileScanTask>> chained =
          tasks.collect(
              Collectors.partitioningBy(
                  task -> SmallFiles.isSmall(task.file()) && task.deletes().isEmpty()));
      for (List<DataFile> group :
          SmallFiles.groups(
              spec, Lists.transform(requireNonNull(chained.get(true)), FileScanTask::file))) {
        splits.add(
            Split.chain(
                Lists.transform(group, data -> Split.whole(file(data), data.recordCount()))));
      }
      tasks = requireNonNull(chained.get(false)).stream();
    }
    splits.addAll(SplitLists.cut(tasks.map(describer(scan)).toList()));
    return splits;
  }

  private Function<FileScanTask, SplitLists.Uncut> describer(Scan scan) {
    boolean ours = TableSchema.isOurs(table(scan));
    List<Integer> readFields = readFieldIds(scan);
    return task ->
        new SplitLists.Uncut(
            file(task.file()),
            task.file().recordCount(),
            SplitRanges.Layout.of(task.file(), readFields),
            deletes(task),
            ours ? List.of() : partitionFields(task));
  }

  private List<Integer> readFieldIds(Scan scan) {
    return readFields(scan).stream().map(NestedField::fieldId).toList();
  }

  private List<NestedField> readFields(Scan scan) {
    return scan.columns().stream()
        .filter(column -> column >= 0)
        .map(TableSchema.of(table(scan))::field)
        .toList();
  }

  private static List<Integer> partitionFields(FileScanTask task) {
    List<PartitionField> fields = task.spec().fields();
    return IntStream.range(0, fields.size())
        .filter(
            i ->
                fields.get(i).transform().isIdentity()
                    && task.file().partition().get(i, Object.class) != null)
        .mapToObj(i -> fields.get(i).sourceId())
        .toList();
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    if (split.following().isEmpty()) {
      return openFile(scan, split);
    }
    return chain(scan, Stream.concat(Stream.of(split), split.following().stream()).toList());
  }

  /** A whole file of one of our tables. */
  static Split whole(FileScanTask task) {
    return new Split(file(task.file()), 0, task.length(), task.file().recordCount(), deletes(task));
  }

  /** Reads whole files in order. */
  PageSource chain(Scan scan, List<Split> files) {
    parquet.prefetchSmall(Lists.transform(files, Split::file));
    return new ChainedPageSource(
        Iterators.transform(files.iterator(), file -> openFile(scan, file)));
  }

  private static List<Split.DeleteFile> deletes(FileScanTask task) {
    return task.deletes().stream().map(TableScanner::deleteFile).toList();
  }

  /** Reads those of a split's rows that are at these positions of its file. */
  public PageSource openAt(Scan scan, Split split, RoaringBitmap positions) {
    return openFile(scan, split, rows -> RowSelection.within(rows, positions));
  }

  private PageSource openFile(Scan scan, Split split) {
    return openFile(scan, split, UnaryOperator.identity());
  }

  private PageSource openFile(Scan scan, Split split, UnaryOperator<List<RowSelection>> narrow) {
    Supplier<TableMetadata> table = Suppliers.memoize(() -> table(scan));
    Optional<TableSchema> sent = schemas.find((ScanSource.Table) scan.source());
    TableSchema schema = sent.orElseGet(() -> TableSchema.of(table.get()));
    boolean ours = sent.isPresent() || TableSchema.isOurs(table.get());
    List<FileColumn> columns = locate(table, schema, split.file());
    List<Channel> channels =
        (ours
                ? RowIdentity.channels(
                    scan, columns, parquet.footer(split.file()), split.file().uri())
                : Channel.of(scan, columns))
            .stream()
                .map(
                    channel ->
                        channel instanceof FileColumn column
                            ? values(table, split, column)
                            : channel)
                .toList();
    Loss loss = ((ScanSource.Table) scan.source()).lossy() ? Loss.ALLOWED : Loss.REFUSED;
    Expression filter = Pruning.of(scan, schema, List.of(), !ours);
    List<RowSelection> rows =
        narrow.apply(parquet.select(scan, split, schema.iceberg(), columns, filter, channels));
    boolean marked = scan.columns().contains(Scan.MARKED);
    return split.deletes().isEmpty() && !marked
        ? parquet.read(split.file(), rows, channels, loss)
        : new DeletingPageSource(
            parquet,
            positions,
            metadata,
            split,
            rows,
            channels,
            marked,
            loss,
            (file, id) -> locate(table.get(), file, id),
            column -> values(table, split, column));
  }

  /** Where a column's values come from. It fails only the scans that need that column. */
  private Channel values(Supplier<TableMetadata> table, Split split, FileColumn column) {
    NestedField field = column.field();
    if (column.stored() != null) {
      if (TypeUtil.find(field.type(), type -> UNREADABLE.contains(type.typeId()))
          instanceof Type type) {
        throw SqlException.unsupported(
            "reading the Iceberg type %s, in column \"%s\",".formatted(type, field.name()));
      }
      return column;
    }
    // A file with ids that lacks a column is older than it. An imported one may leave it to its
    // folder.
    if (split.partitionFields().contains(field.fieldId())
        || (!parquet.footer(split.file()).hasFieldIds()
            && isIdentityPartition(table.get(), field))) {
      throw SqlException.unsupported(
          "reading column \"%s\" from an Iceberg partition value rather than from the data file"
              .formatted(field.name()));
    }
    return new Channel.Constant(column.type(), IcebergTypes.initialDefault(field));
  }

  public Optional<TableTotals> totals(Scan scan) {
    return isStored(scan) && scan.filter() == null
        ? TableTotals.read(scan, table(scan), metadata.index())
        : Optional.empty();
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    TableMetadata table = table(scan);
    Function<ScanSource.File, List<FileColumn>> locate =
        file -> locate(() -> table, TableSchema.of(table), file);
    List<ManifestSummary> summaries = summaries(scan);
    if (!summaries.isEmpty()) {
      return estimator.estimate(
          scan,
          Lists.transform(summaries, ManifestSummary::whole),
          Lists.transform(
              summaries,
              each -> new FileEstimator.Candidate(each.largest(), each.whole().recordCount())),
          locate);
    }

    List<DataFile> files = plan(scan).map(FileScanTask::file).toList();
    if (files.isEmpty()) {
      return new TableStatistics(0, Map.of());
    }
    List<FileEstimator.Candidate> candidates =
        files.stream()
            .map(file -> new FileEstimator.Candidate(file(file), file.recordCount()))
            .toList();
    return estimator.estimate(scan, files, candidates, locate);
  }

  /** Of the files that the scan reads, by manifest. Empty if they are few enough to list. */
  private List<ManifestSummary> summaries(Scan scan) {
    List<ManifestIndex.Candidate> manifests = manifests(scan);
    if (readsNearlyAll(scan, manifests)) {
      return Lists.transform(manifests, ManifestIndex.Candidate::summary);
    }
    return manifests.size() <= MANY_MANIFESTS
        ? List.of()
        : manifests.stream()
            .map(each -> each.files().get().map(FileScanTask::file).toList())
            .filter(files -> !files.isEmpty())
            .map(files -> ManifestSummary.of(table(scan), files))
            .toList();
  }

  private TableMetadata table(Scan scan) {
    return tables.apply((ScanSource.Table) scan.source());
  }

  private List<FileColumn> locate(
      Supplier<TableMetadata> table, TableSchema schema, ScanSource.File file) {
    Footer footer = parquet.footer(file);
    return IntStream.range(0, schema.columns().size())
        .mapToObj(i -> find(table, footer, schema.field(i), schema.type(i)))
        .toList();
  }

  /** A column that equality deletes name, which may have been dropped since. */
  private FileColumn locate(TableMetadata table, ScanSource.File file, int id) {
    NestedField field =
        Stream.concat(Stream.of(table.schema()), table.schemas().reversed().stream())
            .map(schema -> schema.asStruct().field(id))
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(() -> SqlException.unsupported("an equality delete on a nested field"));
    return find(() -> table, parquet.footer(file), field, TableSchema.column(table, field).type());
  }

  private static FileColumn find(
      Supplier<TableMetadata> table, Footer footer, NestedField field, SqlType type) {
    return footer.hasFieldIds()
        ? new FileColumn(field, type, footer.byId(field.fieldId()), null)
        : FileColumn.mapped(field, type, footer, mapping(table.get()));
  }

  /** Files that were imported into a table have names only. */
  private static MappedFields mapping(TableMetadata table) {
    String mapping = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping == null) {
      throw SqlException.unsupported(
          "an Iceberg data file with neither field ids nor a name mapping");
    }
    return NameMappingParser.fromJson(mapping).asMappedFields();
  }

  private static boolean isIdentityPartition(TableMetadata table, NestedField field) {
    return table.specs().stream()
        .anyMatch(spec -> spec.identitySourceIds().contains(field.fieldId()));
  }

  private static Split.DeleteFile deleteFile(DeleteFile delete) {
    if (delete.format() == FileFormat.PUFFIN) {
      return new Split.DeleteFile(
          new ScanSource.File(delete.location(), delete.fileSizeInBytes(), 0),
          List.of(),
          new Split.Vector(
              delete.contentOffset(), delete.contentSizeInBytes(), delete.recordCount()));
    }
    return new Split.DeleteFile(
        file(delete),
        delete.content() == FileContent.EQUALITY_DELETES ? delete.equalityFieldIds() : List.of(),
        null);
  }

  static ScanSource.File file(ContentFile<?> file) {
    if (file.format() != FileFormat.PARQUET) {
      throw SqlException.unsupported("an Iceberg file in " + file.format() + " format");
    }
    return new ScanSource.File(file.location(), file.fileSizeInBytes(), 0);
  }
}
