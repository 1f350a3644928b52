package dev.lanternfish.tables.iceberg;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.Projections;

/** The data files of recent snapshots, kept parsed: decoding manifests costs more than pruning. */
final class SnapshotFiles {
  /** Files times columns, each of which takes a few hundred bytes of heap. */
  private static final long CACHED_COLUMN_METRICS = 200_000;

  private final MetadataFiles metadata;

  /** The key has the schema too, whose types the partitions were read in. */
  private final Cache<String, List<FileScanTask>> byManifestList =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_COLUMN_METRICS)
          .<String, List<FileScanTask>>weigher(
              (_, tasks) ->
                  1 + tasks.stream().mapToInt(task -> task.schema().columns().size()).sum())
          .build();

  SnapshotFiles(MetadataFiles metadata) {
    this.metadata = metadata;
  }

  /** The files that partitions and bounds do not rule out. */
  List<FileScanTask> matching(TableMetadata table, Expression filter) {
    if (!fitsInCache(table)) {
      return TableScanner.plan(metadata, table, filter);
    }
    List<FileScanTask> all =
        byManifestList.get(
            table.currentSchemaId() + " " + table.currentSnapshot().manifestListLocation(),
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
