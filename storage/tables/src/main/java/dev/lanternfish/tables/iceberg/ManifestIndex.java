package dev.lanternfish.tables.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.store.Requests;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.ContentFile;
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
import org.apache.iceberg.types.Types;

/**
 * Finds the files of our own tables, where each delete file names its data file. Manifests are
 * cached one by one, so a commit outdates little, and a {@link ManifestSummary} rules out most of
 * them unread.
 */
public final class ManifestIndex {
  /** What one column of one file takes of the heap. */
  private static final int COLUMN_BYTES = 400;

  private static final long CACHED_COLUMNS = Runtime.getRuntime().maxMemory() / 12 / COLUMN_BYTES;

  /** Partitions and bounds are read in a schema's types. */
  private record Key(String manifest, Types.StructType schema) {}

  private record Parsed(List<ContentFile<?>> files, int columns) {}

  private final MetadataFiles metadata;
  private final Cache<Key, Parsed> parsed =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_COLUMNS)
          .<Key, Parsed>weigher((_, each) -> each.files.size() * (2 + each.columns))
          .build();
  private final Cache<Key, ManifestSummary> summaries =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_COLUMNS / 4)
          .<Key, ManifestSummary>weigher((key, _) -> 2 + key.schema.fields().size())
          .build();

  ManifestIndex(MetadataFiles metadata) {
    this.metadata = metadata;
  }

  /**
   * The files that partitions and bounds do not rule out. A manifest is decoded when it is reached.
   */
  public Stream<FileScanTask> matching(TableMetadata table, Expression filter) {
    PartitionSpec spec = table.spec();
    ManifestEvaluator partitionRanges = ManifestEvaluator.forRowFilter(filter, spec, true);
    var partitions =
        new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(filter));
    var bounds = new InclusiveMetricsEvaluator(table.schema(), filter);
    List<ManifestFile> manifests =
        manifests(table, ManifestContent.DATA).stream().filter(partitionRanges::eval).toList();
    fetch(table, manifests);
    return tasks(
        table,
        manifests.stream().filter(manifest -> bounds.eval(summary(table, manifest).whole())),
        file -> partitions.eval(file.partition()) && bounds.eval(file));
  }

  /** The files that are under a size, or have marked rows. */
  public List<FileScanTask> smallOrMarked(TableMetadata table, long bytes) {
    boolean anyMarked = !manifests(table, ManifestContent.DELETES).isEmpty();
    List<ManifestFile> manifests = manifests(table, ManifestContent.DATA);
    fetch(table, manifests);
    return tasks(
            table,
            manifests.stream()
                .filter(manifest -> anyMarked || summary(table, manifest).smallestBytes() < bytes),
            _ -> true)
        .filter(task -> task.length() < bytes || !task.deletes().isEmpty())
        .toList();
  }

  List<ManifestSummary> summaries(TableMetadata table) {
    List<ManifestFile> manifests = manifests(table, ManifestContent.DATA);
    fetch(table, manifests);
    return manifests.stream().map(manifest -> summary(table, manifest)).toList();
  }

  private Stream<FileScanTask> tasks(
      TableMetadata table, Stream<ManifestFile> manifests, Predicate<DataFile> wanted) {
    List<ManifestFile> ofDeletes = manifests(table, ManifestContent.DELETES);
    fetch(table, ofDeletes);
    Map<String, List<DeleteFile>> deletes =
        ofDeletes.stream()
            .flatMap(manifest -> files(table, manifest, DeleteFile.class))
            .collect(Collectors.groupingBy(DeleteFile::referencedDataFile));
    var task = tasksOf(table);
    return manifests
        .flatMap(manifest -> files(table, manifest, DataFile.class))
        .filter(wanted)
        .map(file -> task.apply(file, deletes.getOrDefault(file.location(), List.of())));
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
  private void fetch(TableMetadata table, List<ManifestFile> manifests) {
    Requests.forEach(
        manifests.stream()
            .map(manifest -> key(table, manifest))
            .filter(key -> !summaries.asMap().containsKey(key) && !parsed.asMap().containsKey(key))
            .toList(),
        key -> metadata.newInputFile(key.manifest));
  }

  private ManifestSummary summary(TableMetadata table, ManifestFile manifest) {
    return cached(
        summaries,
        key(table, manifest),
        () -> ManifestSummary.of(table.schema(), files(table, manifest, DataFile.class).toList()));
  }

  private <F> Stream<F> files(TableMetadata table, ManifestFile manifest, Class<F> kind) {
    return cached(
            parsed,
            key(table, manifest),
            () ->
                new Parsed(
                    new TableFiles(metadata, table).contents(manifest),
                    table.schema().columns().size()))
        .files
        .stream()
        .map(kind::cast);
  }

  /** Loads outside the cache's lock, so that a slow read holds up no other. */
  private static <V> V cached(Cache<Key, V> cache, Key key, Supplier<V> load) {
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
