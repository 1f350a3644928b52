package dev.lanternfish.tables.iceberg;

import static dev.lanternfish.tables.iceberg.DecodedFiles.COLUMN_BYTES;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.io.Flights;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.expressions.StrictMetricsEvaluator;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of our own tables, where each delete file names its data file. Manifests are
 * cached one by one, so a commit outdates little, and a {@link ManifestSummary} rules out most of
 * them unread.
 */
public final class ManifestIndex {

  private static final int DELETE_FILE_COLUMNS = 4;
  private static final long CACHED_COLUMNS = Runtime.getRuntime().maxMemory() / 12 / COLUMN_BYTES;

  /** Partitions and bounds are read in a schema's types. */
  private record Key(String manifest, Types.StructType schema) {
    /** What a data file weighs, with its location and partition. */
    int columns() {
      return 2 + schema.fields().size();
    }

    /** Leaves out the schema, whose hash would be computed anew for each manifest and query. */
    @Override
    public int hashCode() {
      return manifest.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && manifest.equals(key.manifest) && schema.equals(key.schema);
    }
  }

  /**
   * A manifest that a filter does not rule out, and those of its files that it does not.
   *
   * @param isReadWhole true only if those are all its files, and none has marked rows
   */
  record Candidate(
      String path,
      ManifestSummary summary,
      Supplier<Stream<FileScanTask>> files,
      BooleanSupplier isReadWhole) {}

  private final MetadataFiles metadata;
  private final Cache<Key, List<DataFile>> dataFiles =
      leastRecentlyUsed(CACHED_COLUMNS)
          .<Key, List<DataFile>>weigher((key, files) -> files.size() * key.columns())
          .build();

  /** By the data file that they name. */
  private final Cache<Key, ListMultimap<String, DeleteFile>> deleteFiles =
      leastRecentlyUsed(CACHED_COLUMNS / 2)
          .<Key, ListMultimap<String, DeleteFile>>weigher(
              (_, files) -> files.size() * DELETE_FILE_COLUMNS)
          .build();

  private final Cache<Key, ManifestSummary> summaries =
      leastRecentlyUsed(CACHED_COLUMNS / 4)
          .<Key, ManifestSummary>weigher(
              (key, summary) -> key.columns() + summary.files() * 2 * Integer.BYTES / COLUMN_BYTES)
          .build();

  private final Flights<Key, List<DataFile>> dataFlights = new Flights<>();
  private final Flights<Key, ListMultimap<String, DeleteFile>> deleteFlights = new Flights<>();
  private final Flights<Key, ManifestSummary> summaryFlights = new Flights<>();

  ManifestIndex(MetadataFiles metadata) {
    this.metadata = metadata;
  }

  /**
   * The files that partitions and bounds do not rule out. A manifest is decoded when it is reached.
   */
  public Stream<FileScanTask> matching(TableMetadata table, Expression filter) {
    return candidates(table, filter).stream().flatMap(manifest -> manifest.files.get());
  }

  /** The same, among some files. */
  public Stream<FileScanTask> matching(
      TableMetadata table, Expression filter, Set<String> locations) {
    Predicate<ManifestSummary> mayList = ManifestSummary.mayList(locations);
    return candidates(table, filter).stream()
        .filter(manifest -> mayList.test(manifest.summary))
        .flatMap(manifest -> manifest.files.get())
        .filter(task -> locations.contains(task.file().location()));
  }

  /** Those of these data files that the table has. */
  public List<FileScanTask> named(TableMetadata table, Set<String> locations) {
    return DecodedFiles.list(table, matching(table, Expressions.alwaysTrue(), locations));
  }

  List<Candidate> candidates(TableMetadata table, Expression filter) {
    PartitionSpec spec = table.spec();
    ManifestEvaluator partitionRanges = ManifestEvaluator.forRowFilter(filter, spec, true);
    var partitions =
        new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(filter));
    var bounds = new InclusiveMetricsEvaluator(table.schema(), filter);
    List<ManifestFile> manifests =
        manifests(table, ManifestContent.DATA).stream().filter(partitionRanges::eval).toList();
    Predicate<DataFile> wanted = file -> partitions.eval(file.partition()) && bounds.eval(file);
    List<ListMultimap<String, DeleteFile>> deletes = deletes(table);
    Function<DataFile, FileScanTask> task = withDeletes(table, deletes);
    Supplier<Predicate<ManifestSummary>> readWhole =
        Suppliers.memoize(() -> passesWhole(table, filter).and(mayBeMarked(deletes).negate()));
    fetch(table, manifests, summaries);

    List<Candidate> candidates = new ArrayList<>();
    for (ManifestFile manifest : manifests) {
      ManifestSummary summary = summary(table, manifest);
      if (bounds.eval(summary.whole())) {
        candidates.add(
            new Candidate(
                manifest.path(),
                summary,
                () -> files(table, manifest).stream().filter(wanted).map(task),
                () -> readWhole.get().test(summary)));
      }
    }
    return candidates;
  }

  private static Predicate<ManifestSummary> passesWhole(TableMetadata table, Expression filter) {
    var everyRow = new StrictMetricsEvaluator(table.schema(), filter);
    return summary -> everyRow.eval(summary.whole());
  }

  private static Predicate<ManifestSummary> mayBeMarked(
      List<ListMultimap<String, DeleteFile>> deletes) {
    return ManifestSummary.mayList(
        deletes.stream().flatMap(each -> each.keySet().stream()).collect(Collectors.toSet()));
  }

  /**
   * The files that have marked rows, or are small and may share a partition with another. They come
   * without their bounds, which for all of a table's files would not fit in memory.
   */
  public List<FileScanTask> smallOrMarked(TableMetadata table) {
    List<Candidate> manifests = candidates(table, Expressions.alwaysTrue());
    Multiset<Integer> small = HashMultiset.create();
    manifests.forEach(each -> small.addAll(each.summary.smallPartitions().asList()));
    Predicate<ManifestSummary> mayBeMerged =
        summary -> summary.smallPartitions().stream().anyMatch(hash -> small.count(hash) > 1);
    Predicate<ManifestSummary> mayBeMarked = mayBeMarked(deletes(table));
    var slim = tasksOf(table);
    return manifests.stream()
        .filter(each -> mayBeMerged.or(mayBeMarked).test(each.summary))
        .flatMap(each -> each.files.get())
        .filter(task -> MergePolicy.isSmall(task.file()) || !task.deletes().isEmpty())
        .map(task -> slim.apply(task.file().copyWithoutStats(), task.deletes()))
        .toList();
  }

  private static Function<DataFile, FileScanTask> withDeletes(
      TableMetadata table, List<ListMultimap<String, DeleteFile>> deletes) {
    var task = tasksOf(table);
    return file -> {
      List<DeleteFile> own = new ArrayList<>();
      deletes.forEach(manifest -> own.addAll(manifest.get(file.location())));
      return task.apply(file, own);
    };
  }

  /** The delete files of each manifest. */
  private List<ListMultimap<String, DeleteFile>> deletes(TableMetadata table) {
    List<ManifestFile> manifests = manifests(table, ManifestContent.DELETES);
    fetch(table, manifests, deleteFiles);
    return manifests.stream()
        .map(
            manifest ->
                cached(
                    deleteFiles,
                    deleteFlights,
                    key(table, manifest),
                    () ->
                        Multimaps.index(
                            read(table, manifest, DeleteFile.class),
                            DeleteFile::referencedDataFile)))
        .toList();
  }

  /** Joins a data file of the table and its delete files. */
  static BiFunction<DataFile, List<DeleteFile>, FileScanTask> tasksOf(TableMetadata table) {
    String schema = SchemaParser.toJson(table.schema());
    String spec = PartitionSpecParser.toJson(table.spec());
    ResidualEvaluator anyRow = ResidualEvaluator.unpartitioned(Expressions.alwaysTrue());
    return (file, deletes) ->
        new BaseFileScanTask(file, deletes.toArray(DeleteFile[]::new), schema, spec, anyRow);
  }

  private List<ManifestFile> manifests(TableMetadata table, ManifestContent content) {
    return table.currentSnapshot() instanceof Snapshot snapshot
        ? new TableFiles(metadata, table)
            .manifests(snapshot).stream()
                .filter(
                    manifest ->
                        manifest.content() == content
                            && (manifest.hasAddedFiles() || manifest.hasExistingFiles()))
                .toList()
        : List.of();
  }

  /** Brings the bytes of those that have not been seen into the cache, side by side. */
  private void fetch(TableMetadata table, List<ManifestFile> manifests, Cache<Key, ?> seen) {
    Requests.forEach(
        manifests.stream()
            .map(manifest -> key(table, manifest))
            .filter(key -> !seen.asMap().containsKey(key))
            .toList(),
        key -> metadata.newInputFile(key.manifest));
  }

  private ManifestSummary summary(TableMetadata table, ManifestFile manifest) {
    return cached(
        summaries,
        summaryFlights,
        key(table, manifest),
        () -> ManifestSummary.of(table, files(table, manifest)));
  }

  private List<DataFile> files(TableMetadata table, ManifestFile manifest) {
    return cached(
        dataFiles, dataFlights, key(table, manifest), () -> read(table, manifest, DataFile.class));
  }

  private <F> List<F> read(TableMetadata table, ManifestFile manifest, Class<F> kind) {
    return new TableFiles(metadata, table).contents(manifest).stream().map(kind::cast).toList();
  }

  /**
   * A statement needs a manifest for its statistics, and at once again for its splits. Caffeine
   * would have turned it away in between, as rarely used.
   */
  static CacheBuilder<Object, Object> leastRecentlyUsed(long weight) {
    return CacheBuilder.newBuilder().concurrencyLevel(1).maximumWeight(weight);
  }

  /** Statements that shared a read of the catalog meet a new manifest together, and one decodes. */
  static <K, V> V cached(Cache<K, V> cache, Flights<K, V> flights, K key, Supplier<V> load) {
    V known = cache.getIfPresent(key);
    return known != null ? known : flights.share(key, () -> loadUnlessCached(cache, key, load));
  }

  /** Loads outside the cache's lock, so that a slow read holds up no other. */
  private static <K, V> V loadUnlessCached(Cache<K, V> cache, K key, Supplier<V> load) {
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = load.get();
      cache.put(key, value);
    }
    return value;
  }

  private static Key key(TableMetadata table, ManifestFile manifest) {
    return new Key(manifest.path(), table.schema().asStruct());
  }
}
