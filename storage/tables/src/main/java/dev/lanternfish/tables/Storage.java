package dev.lanternfish.tables;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.Exports;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.WatchedStore;
import dev.lanternfish.tables.commit.CommitAttempt;
import dev.lanternfish.tables.commit.FileExport;
import dev.lanternfish.tables.commit.OutsideWrite;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.files.FileListing;
import dev.lanternfish.tables.files.FileScreen;
import dev.lanternfish.tables.files.Interpretation;
import dev.lanternfish.tables.files.KnownColumns;
import dev.lanternfish.tables.files.ParquetScanner;
import dev.lanternfish.tables.files.TextScanner;
import dev.lanternfish.tables.iceberg.ExternalTables;
import dev.lanternfish.tables.iceberg.FileMerger;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MergeTask;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.Partitioner;
import dev.lanternfish.tables.iceberg.PositionDeletes;
import dev.lanternfish.tables.iceberg.RowFinder;
import dev.lanternfish.tables.iceberg.SplitPruning;
import dev.lanternfish.tables.iceberg.TableScanner;
import dev.lanternfish.tables.iceberg.TableSink;
import dev.lanternfish.tables.iceberg.TableTotals;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.io.RangeCache;
import dev.lanternfish.tables.io.SharedRanges;
import dev.lanternfish.tables.load.LoadedFiles;
import dev.lanternfish.tables.load.Loads;
import dev.lanternfish.tables.outside.ConfinedFiles;
import dev.lanternfish.tables.outside.NodeEnvironment;
import dev.lanternfish.tables.outside.OutsideCatalogs;
import dev.lanternfish.tables.parquet.FileEstimator;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.postgres.PostgresTable;
import dev.lanternfish.tables.postings.IndexTask;
import dev.lanternfish.tables.postings.PostingsFiles;
import dev.lanternfish.tables.schema.ScannedSchema;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import dev.lanternfish.tables.spi.WrittenFile;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.TextOptions;
import io.trino.parquet.metadata.BlockMetadata;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's access to the rows of tables and files. Thread-safe; methods block. */
public final class Storage implements Scanner, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  private static final Duration EXTERNAL_PATIENCE = Duration.ofSeconds(2);

  private final WatchedStore store;
  private final Locations locations;
  private final MetadataFiles metadata;
  private final PositionDeletes deletes;
  private final SharedRanges sharedRanges;
  private final ParquetFiles parquet;
  private final TableScanner tableScanner;
  private final RowFinder rowFinder;
  private final IndexFiles indexFiles;
  private final PostingsFiles postings;
  private final ParquetScanner parquetScanner;
  private final TextScanner textScanner;
  private final LoadedFiles loadedFiles;
  private final Loads loads;
  private final ExternalColumns externalColumns;
  private final OutsideCatalogs catalogs;
  private final ConfinedFiles locationFiles;
  private volatile Predicate<List<String>> eraseCopies = _ -> true;
  private volatile @Nullable String firstLocation;

  /** Takes the cluster's store, which stays the caller's to close, and the way to other buckets. */
  public Storage(ObjectStore store, S3Settings s3) {
    this(store, s3, RangeCache.NONE);
  }

  /** The same, with a cache for the tables' data, which also stays the caller's. */
  public Storage(ObjectStore store, S3Settings s3, RangeCache cache) {
    this(store, s3, cache, NodeEnvironment.NONE);
  }

  /** The same, with what other systems' catalogs need. */
  public Storage(ObjectStore store, S3Settings s3, RangeCache cache, NodeEnvironment node) {
    this.store = new WatchedStore(store);
    locations = new Locations(this.store, s3);
    metadata = new MetadataFiles(locations);
    sharedRanges = new SharedRanges(this.store, cache);
    parquet = new ParquetFiles(locations, cache == RangeCache.NONE ? null : sharedRanges);
    FileEstimator estimator = new FileEstimator(parquet);
    deletes = new PositionDeletes(locations, parquet);
    locationFiles = new ConfinedFiles(store, locations, node);
    catalogs = new OutsideCatalogs(store, locations, s3, node);
    tableScanner = new TableScanner(metadata, this::metadataOf, parquet, deletes, estimator);
    rowFinder = new RowFinder(metadata, parquet, tableScanner);
    parquetScanner = new ParquetScanner(parquet, estimator);
    textScanner = new TextScanner(locations);
    postings = new PostingsFiles(this.store);
    indexFiles = new IndexFiles(this.store);
    loadedFiles = new LoadedFiles(this.store, locations);
    loads = new Loads(locations, loadedFiles, this::describe, new FileScreen(locations, parquet));
    externalColumns = new ExternalColumns(path -> newestIceberg(path).columns(), EXTERNAL_PATIENCE);
  }

  public ConfinedFiles locationFiles() {
    return locationFiles;
  }

  @Override
  public List<Split> splits(Scan scan) {
    Scan read = ofCopy(scan);
    return scanner(read).splits(read);
  }

  @Override
  public List<SplitGroup> splitLazily(Scan scan) {
    Scan read = ofCopy(scan);
    return scanner(read).splitLazily(read);
  }

  @Override
  public List<Split> joinSplits(Scan scan, List<Split> splits) {
    Scan read = ofCopy(scan);
    return scanner(read).joinSplits(read, splits);
  }

  @Override
  public PageSource open(Scan scan, Split split) {
    Scan read = ofCopy(scan);
    return scanner(read).open(read, split);
  }

  /** As {@link #open}, for only the rows at these positions of one file of our own tables. */
  public PageSource openAt(Scan scan, Split split, RoaringBitmap positions) {
    return tableScanner.openAt(scan, split, positions);
  }

  /** The positions in a Parquet file that belong to one of its splits. */
  public RoaringBitmap positionsIn(Split split) {
    List<BlockMetadata> groups = parquet.rowGroups(split);
    long first = groups.isEmpty() ? 0 : groups.getFirst().fileRowCountOffset();
    long end = first + groups.stream().mapToLong(BlockMetadata::rowCount).sum();
    return RoaringBitmap.bitmapOfRange(first, end);
  }

  public SharedRanges sharedRanges() {
    return sharedRanges;
  }

  /**
   * The schemas with which another node can read these scans' splits without the tables' metadata.
   * Does not block.
   */
  public List<ScannedSchema> schemasOf(List<Scan> scans) {
    return tableScanner.schemas().of(scans.stream().map(scan -> ofCopy(scan).source()).toList());
  }

  /** Takes what {@link #schemasOf} gave on another node. Does not block. */
  public void receive(List<ScannedSchema> schemas) {
    tableScanner.schemas().receive(schemas);
  }

  public IndexFiles indexFiles() {
    return indexFiles;
  }

  public PostingsFiles postings() {
    return postings;
  }

  /** Empty unless the scan reads all of a table whose manifests can stand in for its rows. */
  public Optional<TableTotals> totals(Scan scan) {
    return scan.source() instanceof ScanSource.Table table && table.outside() == null
        ? tableScanner.totals(scan)
        : Optional.empty();
  }

  /** Those of a scan's splits that may hold a row that it wants. */
  public List<Split> prune(Scan scan, List<Split> splits) {
    return scan.source() instanceof ScanSource.Table table && table.outside() == null
        ? SplitPruning.apply(scan, splits, metadataOf(table), parquet)
        : splits;
  }

  /** Starts to fetch a split's file if it takes one request, and says whether it does. */
  public boolean fetchIfSmall(Split split) {
    return parquet.fetchIfSmall(split.file());
  }

  @Override
  public TableStatistics statistics(Scan scan) {
    return scan.source() instanceof ScanSource.Coordinator
        ? TableStatistics.UNKNOWN
        : scanner(scan).statistics(scan);
  }

  /** For each column of a table, an id that no other column has and that a rename keeps. */
  public List<String> columnIds(ScanSource table) {
    if (table instanceof ScanSource.Remote remote) {
      return PostgresTable.of(remote).columnIds();
    }
    TableMetadata found = metadataOf((ScanSource.Table) table);
    return TableSchema.of(found).columnIds(found.uuid());
  }

  private TableMetadata metadataOf(ScanSource.Table table) {
    return table.outside() == null
        ? metadata.table(table.metadataLocation())
        : catalogs.scanner().metadata(table);
  }

  public OutsideCatalogs catalogs() {
    return catalogs;
  }

  public Partitioner partitioner(WriteTarget target) {
    TableSink.Descriptor descriptor = TableSink.Descriptor.of(target);
    TableMetadata table =
        descriptor.outside() instanceof ScanSource.Table outside
            ? metadataOf(outside)
            : metadata.table(descriptor.metadataLocation());
    return new Partitioner(table.spec(), TableSchema.of(table));
  }

  public PageSink sink(WriteTarget target) {
    return TableSink.Descriptor.of(target).outside() instanceof ScanSource.Table outside
        ? catalogs.targets().of(outside).sink()
        : TableSink.of(locations, metadata, indexFiles, target);
  }

  /** Finds the files and columns of read_parquet, read_csv, read_json or read_iceberg. */
  public ScanSource files(String format, String path, Map<String, String> options, ZoneId zone) {
    return files(format, path, options, zone, Interpretation.PLAIN);
  }

  /** The same, going on from how earlier files were read. */
  public ScanSource files(
      String format, String path, Map<String, String> options, ZoneId zone, Interpretation kept) {
    TextOptions given = new TextOptions(options, zone);
    for (String option :
        List.of(Loads.ON_CHANGE, Loads.ON_ERROR, Loads.MAY_DROP_ROWS, Loads.FORMER_PART)) {
      if (given.has(option)) {
        throw TextOptions.invalid(option, "needs only_new => true");
      }
    }
    return switch (format) {
      case "csv", "json", "parquet" ->
          describe(
              new Loads.Call(format, path, given),
              locations.resolve(path).expand(),
              kept,
              KnownColumns.NONE);
      case "iceberg" -> {
        given.allowing(ExternalTables.VERSION, Loss.OPTION);
        yield ExternalTables.open(
                locations,
                metadata,
                path,
                given.text(ExternalTables.VERSION, ExternalTables.COMMITTED))
            .withLossy(Loss.of(given) == Loss.ALLOWED);
      }
      default -> throw SqlException.unsupported("read_" + format);
    };
  }

  /** Another engine's table, for describing its columns. Its rows may not be committed. */
  public ScanSource.Table newestIceberg(String path) {
    return ExternalTables.open(locations, metadata, path, ExternalTables.NEWEST);
  }

  /** The columns of another engine's Iceberg table, unless they cannot be read promptly. */
  public Optional<List<Column>> icebergColumns(String path) {
    return externalColumns.find(path);
  }

  public Loads loads() {
    return loads;
  }

  private ScanSource.Files describe(
      Loads.Call call, List<ScanSource.File> files, KnownColumns known) {
    return describe(call, files, known.interpretation(), known);
  }

  private ScanSource.Files describe(
      Loads.Call call, List<ScanSource.File> files, Interpretation kept, KnownColumns known) {
    return switch (call.format()) {
      case "csv" ->
          textScanner.describe(
              ScanSource.Format.CSV, call.path(), files, call.options(), kept, known);
      case "json" ->
          textScanner.describe(
              ScanSource.Format.JSON, call.path(), files, call.options(), kept, known);
      case "parquet" -> parquetScanner.describe(call.path(), files, call.options(), kept, known);
      default -> throw SqlException.unsupported("only_new for read_" + call.format());
    };
  }

  /** Opens a file on this node or on S3, for COPY FROM. */
  public InputStream readFile(String path) {
    ScanSource.File file = locations.resolve(path).file();
    return locations.resolve(file).stream(file.bytes());
  }

  /** Starts a file on this node or on S3, for COPY TO. */
  public Exports.Upload writeFile(String path) {
    return exportTarget(path).export();
  }

  private Location exportTarget(String path) {
    Location file = locations.resolve(path);
    locationFiles.checkExport(file);
    return file;
  }

  /** The same for a job. */
  public OutsideWrite export(
      String path, Consumer<OutputStream> content, Consumer<String> onUpload) {
    return new FileExport(exportTarget(path), content, onUpload);
  }

  /** Removes an upload of such an export, so that nobody can finish it. */
  public void discardUpload(String path, String id) {
    Location file = locations.resolve(path);
    file.store().exports().discard(file.key(), id);
  }

  public OutsideWrite.Outcome outcomeOf(CommitAttempt attempt) {
    return switch (attempt) {
      case CommitAttempt.Snapshot snapshot -> catalogs.targets().outcomeOf(snapshot);
      case CommitAttempt.File file -> FileExport.outcomeOf(locations.resolve(file.path()), file);
    };
  }

  @Override
  public void close() {
    catalogs.close();
    locations.close();
  }

  /** See {@link WatchedStore#silence}. */
  public Duration storeSilence() {
    return store.silence();
  }

  public WatchedStore store() {
    return store;
  }

  /** Takes where the store was before it was first restored elsewhere. */
  public void wasFirstAt(String location) {
    firstLocation = location;
  }

  /** A name for a file that a restore does not change: the URI that it had in the first store. */
  public String lastingName(String uri) {
    String root = store().uri("");
    return firstLocation instanceof String first && uri.startsWith(root)
        ? first + uri.substring(root.length())
        : uri;
  }

  /**
   * Takes a way to erase files, given by their keys, from every node's cache, which says whether
   * all confirmed.
   */
  public void eraseCopiesWith(Predicate<List<String>> eraser) {
    eraseCopies = eraser;
  }

  /**
   * The copies go first, since a file that is left is found again by the next collection.
   *
   * @param requireOwnStore throws if a restore has taken the store's place, with files of these
   *     keys
   * @return whether every node confirmed that it has erased its copies
   */
  @CanIgnoreReturnValue
  boolean delete(Deletions.Keys keys, Runnable requireOwnStore) {
    var confirmed = new AtomicBoolean(true);
    Deletions.run(
        store,
        keys,
        batch -> {
          if (!eraseCopies.test(batch)) {
            confirmed.set(false);
          }
          requireOwnStore.run();
        });
    return confirmed.get();
  }

  /** Frees a folder that no table has, without waiting. What is left goes with a collection. */
  void deleteSoon(String folder) {
    Thread.startVirtualThread(
        () -> {
          try {
            delete(
                store.list(folder + "/").stream()
                        .map(ObjectStore.Listed::key)
                        .filter(key -> FileNames.parse(key).isPresent())
                        .toList()
                    ::forEach,
                () -> {});
          } catch (SqlException e) {
            LOG.debug("Left the files in {} for later", folder, e);
          }
        });
  }

  LoadedFiles loadedFiles() {
    return loadedFiles;
  }

  /** Writes the task's file on this thread. */
  public WrittenFile merge(MergeTask task) {
    return mergeForOther(task, () -> {});
  }

  /**
   * The same for another node. It leaves no file if the check throws, before or after the write.
   */
  public WrittenFile mergeForOther(MergeTask task, Runnable checkAwaited) {
    return new FileMerger(locations, metadata, indexFiles, postings, tableScanner)
        .merge(task, checkAwaited, this::deleteWithCompanions);
  }

  private void deleteWithCompanions(String dataFile) {
    String key = FileNames.key(dataFile);
    List<String> keys =
        Stream.concat(
                Stream.of(key),
                store.list(key.replaceFirst("/data/.*", "/derived/")).stream()
                    .map(ObjectStore.Listed::key)
                    .filter(other -> DerivedFiles.sourceOf(other).equals(Optional.of(key))))
            .toList();
    delete(keys::forEach, () -> {});
  }

  /** Writes the task's file on this thread. It leaves none if a VACUUM has erased its source. */
  public void indexForOther(IndexTask task) {
    task.run(this, postings);
    String source = task.file().file().uri();
    if (store.stat(FileNames.key(source)).isEmpty()) {
      delete(List.of(DerivedFiles.companion(task.index().root(), source))::forEach, () -> {});
    }
  }

  RowFinder rowFinder() {
    return rowFinder;
  }

  PositionDeletes deletes() {
    return deletes;
  }

  MetadataFiles metadata() {
    return metadata;
  }

  /** The same scan, of the copy that a job has made of its source, if there is one. */
  private static Scan ofCopy(Scan scan) {
    return scan.source() instanceof ScanSource.Remote remote
            && remote.copy() instanceof ScanSource.Table copy
        ? new Scan(
            copy,
            scan.columns().stream().map(remote::copiedColumn).map(copy.columns()::indexOf).toList(),
            scan.filter())
        : scan;
  }

  private Scanner scanner(Scan scan) {
    return switch (scan.source()) {
      case ScanSource.Table table -> table.outside() == null ? tableScanner : catalogs.scanner();
      case ScanSource.Files files when FileListing.isListing(files) -> new FileListing();
      case ScanSource.Files files ->
          files.format() == ScanSource.Format.PARQUET ? parquetScanner : textScanner;
      case ScanSource.Remote _ -> catalogs.postgres();
      case ScanSource.Coordinator rows ->
          throw new IllegalArgumentException(rows.name() + " is not stored");
    };
  }
}
