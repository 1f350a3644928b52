package dev.lanternfish.tables.iceberg;

import dev.lanternfish.plan.ScanSource;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest's data files have in common.
 *
 * @param whole has the rows, counts and bounds of them all, as if they were one file
 * @param largest the file with most rows
 */
record ManifestSummary(DataFile whole, ScanSource.File largest, long smallestBytes) {
  /** Takes one file at least. */
  static ManifestSummary of(Schema schema, List<DataFile> files) {
    Map<Integer, Long> values = new HashMap<>();
    Map<Integer, Long> nulls = new HashMap<>();
    Map<Integer, ByteBuffer> lowers = new HashMap<>();
    Map<Integer, ByteBuffer> uppers = new HashMap<>();
    for (NestedField field : schema.columns()) {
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

    DataFile largest = Collections.max(files, Comparator.comparingLong(DataFile::recordCount));
    LongSummaryStatistics bytes =
        files.stream().mapToLong(DataFile::fileSizeInBytes).summaryStatistics();
    long rows = files.stream().mapToLong(DataFile::recordCount).sum();
    return new ManifestSummary(
        DataFiles.builder(PartitionSpec.unpartitioned())
            .withPath(largest.location())
            .withFileSizeInBytes(bytes.getSum())
            .withMetrics(new Metrics(rows, null, values, nulls, null, lowers, uppers))
            .build(),
        TableScanner.file(largest),
        bytes.getMin());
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
