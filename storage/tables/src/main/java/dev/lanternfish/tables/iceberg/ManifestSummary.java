package dev.lanternfish.tables.iceberg;

import com.google.common.primitives.ImmutableIntArray;
import dev.lanternfish.plan.ScanSource;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a manifest's data files have in common.
 *
 * @param whole has the rows, counts and bounds of them all, as if they were one file
 * @param largest the file with most rows
 * @param smallPartitions for each file that is small enough to be merged, its partition's hash code
 * @param nameHashes the hash code of each file's location
 */
record ManifestSummary(
    DataFile whole,
    ScanSource.File largest,
    long rowGroups,
    ImmutableIntArray smallPartitions,
    ImmutableIntArray nameHashes) {
  /** Takes one file at least. */
  static ManifestSummary of(TableMetadata table, List<DataFile> files) {
    return new ManifestSummary(
        asOneFile(table, files),
        TableScanner.file(Collections.max(files, Comparator.comparingLong(DataFile::recordCount))),
        files.stream().mapToLong(file -> SplitRanges.rowGroupEnds(file).length).sum(),
        ImmutableIntArray.copyOf(
            files.stream()
                .filter(MergePolicy::isSmall)
                .mapToInt(file -> SmallFiles.partitionOf(table.spec(), file).hashCode())),
        ImmutableIntArray.copyOf(files.stream().mapToInt(file -> file.location().hashCode())));
  }

  static DataFile asOneFile(TableMetadata table, List<DataFile> files) {
    Map<Integer, Long> values = new HashMap<>();
    Map<Integer, Long> nulls = new HashMap<>();
    Map<Integer, ByteBuffer> lowers = new HashMap<>();
    Map<Integer, ByteBuffer> uppers = new HashMap<>();
    for (NestedField field : table.schema().columns()) {
      int id = field.fieldId();
      combine(files, DataFile::valueCounts, id, Long::sum).ifPresent(sum -> values.put(id, sum));
      combine(files, DataFile::nullValueCounts, id, Long::sum).ifPresent(sum -> nulls.put(id, sum));
      if (field.type().isPrimitiveType()) {
        Comparator<ByteBuffer> order =
            Comparator.comparing(
                bound -> Conversions.fromByteBuffer(field.type(), bound),
                Comparators.forType(field.type().asPrimitiveType()));
        List<DataFile> withValues =
            files.stream()
                .filter(
                    file ->
                        !metric(file.nullValueCounts(), id).equals(Optional.of(file.recordCount())))
                .toList();
        combine(withValues, DataFile::lowerBounds, id, BinaryOperator.minBy(order))
            .ifPresent(least -> lowers.put(id, least));
        combine(withValues, DataFile::upperBounds, id, BinaryOperator.maxBy(order))
            .ifPresent(greatest -> uppers.put(id, greatest));
      }
    }

    long bytes = files.stream().mapToLong(DataFile::fileSizeInBytes).sum();
    long rows = files.stream().mapToLong(DataFile::recordCount).sum();
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(files.getFirst().location())
        .withFileSizeInBytes(bytes)
        .withMetrics(new Metrics(rows, null, values, nulls, null, lowers, uppers))
        .build();
  }

  int files() {
    return nameHashes.length();
  }

  /** Passes each manifest that lists one of these files, and rarely another. */
  static Predicate<ManifestSummary> mayList(Set<String> locations) {
    RoaringBitmap hashes =
        RoaringBitmap.bitmapOfUnordered(locations.stream().mapToInt(String::hashCode).toArray());
    return summary -> !hashes.isEmpty() && summary.nameHashes.stream().anyMatch(hashes::contains);
  }

  /** Empty unless every file has the metric. */
  private static <T> Optional<T> combine(
      List<DataFile> files,
      Function<DataFile, Map<Integer, T>> metrics,
      int id,
      BinaryOperator<T> both) {
    List<T> known =
        files.stream().flatMap(file -> metric(metrics.apply(file), id).stream()).toList();
    return known.size() == files.size() ? known.stream().reduce(both) : Optional.empty();
  }

  private static <T> Optional<T> metric(@Nullable Map<Integer, T> byField, int id) {
    return Optional.ofNullable(byField == null ? null : byField.get(id));
  }
}
