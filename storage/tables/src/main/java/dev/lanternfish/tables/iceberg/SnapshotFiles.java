package dev.lanternfish.tables.iceberg;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import dev.lanternfish.core.Heap;
import dev.lanternfish.tables.io.Locations.CacheKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types.NestedField;

/** The data files of recent snapshots, kept parsed: decoding manifests costs more than pruning. */
final class SnapshotFiles {
  /** Files times columns, each of which takes a few hundred bytes of heap. */
  private static final long CACHED_COLUMN_METRICS = 200_000;

  private static final int FILE_BYTES = 600;
  private static final int COLUMN_BYTES = 300;

  private final MetadataFiles metadata;

  /** The key has the schema too, whose types the partitions were read in. */
  private final Cache<CacheKey<String>, List<FileScanTask>> byManifestList =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_COLUMN_METRICS)
          .<CacheKey<String>, List<FileScanTask>>weigher(
              (_, tasks) ->
                  1 + tasks.stream().mapToInt(task -> task.schema().columns().size()).sum())
          .build();

  SnapshotFiles(MetadataFiles metadata) {
    this.metadata = metadata;
  }

  /**
   * The files that partitions and bounds do not rule out.
   *
   * @param read the columns whose statistics are wanted. Very many files come without them
   */
  List<FileScanTask> matching(TableMetadata table, Expression filter, List<NestedField> read) {
    if (!fitsInCache(table)) {
      return uncached(table, filter, read);
    }
    List<FileScanTask> all =
        byManifestList.get(
            metadata.cacheKey(
                table.currentSchemaId() + " " + table.currentSnapshot().manifestListLocation()),
            _ -> TableScanner.plan(metadata, table, Expressions.alwaysTrue()));
    Map<Integer, Evaluator> partitions = new HashMap<>();
    for (PartitionSpec spec : table.specs()) {
      partitions.put(
          spec.specId(),
          new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(filter)));
    }
    InclusiveMetricsEvaluator bounds = new InclusiveMetricsEvaluator(table.schema(), filter);
    return all.stream()
        .filter(
            task ->
                requireNonNull(partitions.get(task.file().specId())).eval(task.file().partition())
                    && bounds.eval(task.file()))
        .toList();
  }

  static TableScan scan(MetadataFiles files, TableMetadata table, Expression filter) {
    return new BaseTable(new StaticTableOperations(table, files), table.uuid(), _ -> {})
        .newScan()
        .filter(filter)
        .planWith(MoreExecutors.newDirectExecutorService());
  }

  /** Iceberg reads far ahead, so the files are counted before their statistics are asked for. */
  private List<FileScanTask> uncached(
      TableMetadata table, Expression filter, List<NestedField> read) {
    TableScan scan = scan(metadata, table, filter);
    List<FileScanTask> bare = list(scan, 0);
    return read.isEmpty() || (long) bare.size() * read.size() > CACHED_COLUMN_METRICS / 4
        ? bare
        : list(scan.includeColumnStats(Lists.transform(read, NestedField::name)), read.size());
  }

  private static List<FileScanTask> list(TableScan scan, int columns) {
    List<FileScanTask> all = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles();
        var memory = new Heap.Claim()) {
      for (FileScanTask task : tasks) {
        memory.add(FILE_BYTES + (long) COLUMN_BYTES * columns);
        all.add(task);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return all;
  }

  private static boolean fitsInCache(TableMetadata table) {
    Snapshot snapshot = table.currentSnapshot();
    if (snapshot == null || snapshot.manifestListLocation() == null || snapshot.summary() == null) {
      return false;
    }
    String files = snapshot.summary().get(SnapshotSummary.TOTAL_DATA_FILES_PROP);
    return files != null
        && Long.parseLong(files) * table.schema().columns().size() <= CACHED_COLUMN_METRICS / 2;
  }
}
