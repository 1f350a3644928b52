package dev.lanternfish.tables.parquet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.TableStatistics.ColumnStatistics;
import dev.lanternfish.tables.PageSource;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Statistics for the planner. Counts and bounds come from metadata. The width and variety of
 * values, which metadata does not give, come from the first rows of one file.
 */
public final class Estimator {
  private static final int SAMPLE_ROWS = 1_000;
  private static final int CACHED_SAMPLES = 10_000;

  /** A sample has shown all of a column's values if it holds each this many times on average. */
  private static final int REPEATS_WHEN_COMPLETE = 4;

  private record Sampled(ScanSource.File file, NestedField field) {}

  private record Sample(double averageBytes, double distinctValues) {}

  private final ParquetFiles parquet;
  private final Cache<Sampled, Sample> samples =
      Caffeine.newBuilder().maximumSize(CACHED_SAMPLES).build();

  public Estimator(ParquetFiles parquet) {
    this.parquet = parquet;
  }

  /** Describes the scan's columns in the files, one of which is given with its columns located. */
  public TableStatistics estimate(
      Scan scan, List<DataFile> files, ScanSource.File sampled, List<FileColumn> columns) {
    double rows = files.stream().mapToLong(DataFile::recordCount).sum();
    Map<Integer, ColumnStatistics> statistics = new HashMap<>();
    for (int position : scan.columns()) {
      if (position != Scan.FILE_PATH) {
        FileColumn column = columns.get(position);
        Sample sample =
            samples.get(new Sampled(sampled, column.field()), _ -> sample(sampled, column));
        statistics.put(position, describe(column, files, rows, sample));
      }
    }
    return new TableStatistics(rows, statistics);
  }

  private static ColumnStatistics describe(
      FileColumn column, List<DataFile> files, double rows, Sample sample) {
    NestedField field = column.field();
    double nulls = 0;
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    for (DataFile file : files) {
      Long fileNulls = lookUp(file.nullValueCounts(), field);
      nulls += fileNulls == null ? Double.NaN : fileNulls;
      if (fileNulls == null || fileNulls < file.recordCount()) {
        min = Math.min(min, bound(file.lowerBounds(), field));
        max = Math.max(max, bound(file.upperBounds(), field));
      }
    }
    if (min > max) {
      min = Double.NaN;
      max = Double.NaN;
    }
    boolean dense =
        Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.DATE).contains(column.type().kind());
    // The first rows of sorted data look uniform, so a narrow range is the better evidence.
    double distinct =
        dense && (max - min < rows || Double.isNaN(sample.distinctValues()))
            ? Math.min(rows, max - min + 1)
            : sample.distinctValues();
    return new ColumnStatistics(distinct, nulls / rows, sample.averageBytes(), min, max);
  }

  private static double bound(@Nullable Map<Integer, ByteBuffer> bounds, NestedField field) {
    Object value = Conversions.fromByteBuffer(field.type(), lookUp(bounds, field));
    return value instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  private static <T> @Nullable T lookUp(@Nullable Map<Integer, T> byField, NestedField field) {
    return byField == null ? null : byField.get(field.fieldId());
  }

  private Sample sample(ScanSource.File file, FileColumn column) {
    if (column.stored() == null || Decoding.of(column.stored(), column.type()).isEmpty()) {
      return new Sample(Double.NaN, Double.NaN);
    }
    List<BlockMetadata> rowGroups = parquet.footer(file).rowGroups().stream().limit(1).toList();
    Set<Integer> hashes = new HashSet<>();
    long bytes = 0;
    int values = 0;
    int lateNewValues = 0;
    try (PageSource pages = parquet.read(file, rowGroups, List.of(column))) {
      for (int rows = 0; rows < SAMPLE_ROWS; ) {
        SourcePage page = pages.next();
        if (page == null) {
          break;
        }
        Block block = page.getBlock(0);
        rows += block.getPositionCount();
        for (int position = 0; position < block.getPositionCount(); position++) {
          Object value = Values.read(column.type(), block, position);
          if (value != null) {
            values++;
            bytes += block.getEstimatedDataSizeForStats(position);
            lateNewValues += hashes.add(value.hashCode()) && values > SAMPLE_ROWS / 2 ? 1 : 0;
          }
        }
      }
    }
    // A clustered key repeats too, but goes on bringing new values.
    boolean complete =
        values > 0
            && hashes.size() * REPEATS_WHEN_COMPLETE <= values
            && lateNewValues * REPEATS_WHEN_COMPLETE <= hashes.size();
    return new Sample((double) bytes / values, complete ? hashes.size() : Double.NaN);
  }
}
