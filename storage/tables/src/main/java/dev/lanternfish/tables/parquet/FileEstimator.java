package dev.lanternfish.tables.parquet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableStatistics;
import dev.lanternfish.plan.TableStatistics.ColumnStatistics;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.io.Locations.CacheKey;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Statistics for the planner. Counts and bounds come from metadata. The width and variety of
 * values, which metadata does not give, come from the first rows of one file, and how common the
 * texts in a filter are, from those of several.
 */
public final class FileEstimator {
  private static final int SAMPLE_ROWS = 1_000;
  private static final int SAMPLED_FILES = 12;
  private static final int CACHED_SAMPLES = 10_000;

  /** Each may hold a few megabytes while it is sampled. */
  private static final int COLUMNS_AT_ONCE = 8;

  /** A sample has shown all of a column's values if it holds each this many times on average. */
  private static final int REPEATS_WHEN_COMPLETE = 4;

  /** Shares are kept only for columns of a few short texts, which bounds the cache. */
  private static final int MAX_LABELS = 32;

  private static final int MAX_LABEL_BYTES = 40;

  /** Bounds what is read of a very large row group. */
  private static final int MAX_STRIDE = 128;

  private record Sampled(ScanSource.File file, NestedField field) {}

  private record Sample(double averageBytes, double distinctValues, Map<String, Double> shares) {}

  /** A file that may be sampled. */
  public record Candidate(ScanSource.File file, long rows) {}

  private final ParquetFiles parquet;
  private final Cache<CacheKey<Sampled>, Sample> samples =
      Caffeine.newBuilder().maximumSize(CACHED_SAMPLES).build();

  public FileEstimator(ParquetFiles parquet) {
    this.parquet = parquet;
  }

  /**
   * Describes the scan's columns in the files.
   *
   * @param candidates the same files, or some of them
   * @param locate finds the source's columns in a file
   */
  public TableStatistics estimate(
      Scan scan,
      List<DataFile> files,
      List<Candidate> candidates,
      Function<ScanSource.File, List<FileColumn>> locate) {
    double rows = files.stream().mapToLong(DataFile::recordCount).sum();
    ScanSource.File largest =
        Collections.max(candidates, Comparator.comparingLong(Candidate::rows)).file();
    List<FileColumn> columns = locate.apply(largest);
    List<FileColumn> unsampled =
        scan.columns().stream()
            .filter(position -> position >= 0)
            .map(columns::get)
            .filter(
                column ->
                    !samples
                        .asMap()
                        .containsKey(parquet.cacheKey(new Sampled(largest, column.field()))))
            .toList();
    Lists.partition(unsampled, COLUMNS_AT_ONCE)
        .forEach(some -> Requests.forEach(some, column -> cached(largest, column)));

    Map<Integer, ColumnStatistics> statistics = new HashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      int position = scan.columns().get(index);
      if (position >= 0) {
        FileColumn column = columns.get(position);
        Sample sample = cached(largest, column);
        if (!sample.shares().isEmpty() && scan.filter() != null && reads(scan.filter(), index)) {
          Map<String, Double> shares =
              shares(candidates, file -> cached(file, locate.apply(file).get(position)));
          sample =
              new Sample(
                  sample.averageBytes(), Math.max(sample.distinctValues(), shares.size()), shares);
        }
        statistics.put(position, describe(column, files, rows, sample));
      }
    }
    return new TableStatistics(rows, statistics);
  }

  private Sample cached(ScanSource.File file, FileColumn column) {
    return samples.get(
        parquet.cacheKey(new Sampled(file, column.field())), _ -> sample(file, column));
  }

  private static boolean reads(Expr expr, int column) {
    return expr instanceof Expr.ColumnRef reference
        ? reference.index() == column
        : expr.arguments().stream().anyMatch(argument -> reads(argument, column));
  }

  /**
   * Files differ: open tickets are all recent, for one. So this takes files from across the table.
   */
  private static Map<String, Double> shares(
      List<Candidate> candidates, Function<ScanSource.File, Sample> sample) {
    int count = Math.min(SAMPLED_FILES, candidates.size());
    List<Candidate> spread =
        IntStream.range(0, count)
            .mapToObj(i -> candidates.get(i * candidates.size() / count))
            .toList();
    List<Sample> found =
        spread.stream()
            .map(Candidate::file)
            .gather(Gatherers.mapConcurrent(count, sample))
            .toList();
    double rows = Math.max(1, spread.stream().mapToLong(Candidate::rows).sum());
    Map<String, Double> shares = new HashMap<>();
    for (int i = 0; i < count; i++) {
      double weight = spread.get(i).rows() / rows;
      found
          .get(i)
          .shares()
          .forEach((text, share) -> shares.merge(text, share * weight, Double::sum));
    }
    return shares;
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
    return new ColumnStatistics(
        distinct, nulls / rows, sample.averageBytes(), min, max, sample.shares());
  }

  private static double bound(@Nullable Map<Integer, ByteBuffer> bounds, NestedField field) {
    Object value = Conversions.fromByteBuffer(field.type(), lookUp(bounds, field));
    return value instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  private static <T> @Nullable T lookUp(@Nullable Map<Integer, T> byField, NestedField field) {
    return byField == null ? null : byField.get(field.fieldId());
  }

  private Sample sample(ScanSource.File file, FileColumn column) {
    if (column.stored() == null || Decoding.of(column.stored(), column, Origin.OURS).isEmpty()) {
      return new Sample(Double.NaN, Double.NaN, Map.of());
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
    boolean labels =
        complete
            && column.type().kind() == Kind.TEXT
            && hashes.size() <= MAX_LABELS
            && bytes <= (long) values * MAX_LABEL_BYTES;
    return new Sample(
        (double) bytes / values,
        complete ? hashes.size() : Double.NaN,
        labels ? labelShares(file, column) : Map.of());
  }

  /**
   * Labels drift within a file too, and are cheap to read, so this looks across a whole row group.
   */
  private Map<String, Double> labelShares(ScanSource.File file, FileColumn column) {
    List<BlockMetadata> rowGroups = parquet.footer(file).rowGroups();
    BlockMetadata middle = rowGroups.get(rowGroups.size() / 2);
    int stride = Math.clamp(middle.rowCount() / SAMPLE_ROWS, 1, MAX_STRIDE);
    Map<String, Double> counts = new HashMap<>();
    int rows = 0;
    try (PageSource pages = parquet.read(file, List.of(middle), List.of(column))) {
      for (SourcePage page; rows < 2 * SAMPLE_ROWS && (page = pages.next()) != null; ) {
        Block block = page.getBlock(0);
        // Irregular steps, so that values which repeat with a period are not missed.
        for (int position = 0;
            position < block.getPositionCount();
            position += 1 + rows++ % (2 * stride - 1)) {
          if (Values.read(column.type(), block, position) instanceof String text) {
            counts.merge(text, 1.0, Double::sum);
          }
        }
      }
    }
    double sampled = rows;
    counts.replaceAll((_, count) -> count / sampled);
    return counts.size() <= MAX_LABELS ? Map.copyOf(counts) : Map.of();
  }
}
