package dev.lanternfish.tables.parquet;

import com.google.common.base.Utf8;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableSchema;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/**
 * Parquet's statistics as Iceberg's. Manifests record them for whole files, and the evaluator that
 * prunes files prunes single row groups with them too.
 */
public final class RowGroupMetrics {
  private static final int TEXT_BOUND_LENGTH = 16;

  private final Map<Integer, Long> sizes = new HashMap<>();
  private final Map<Integer, Long> values = new HashMap<>();
  private final Map<Integer, Long> nulls = new HashMap<>();
  private final Map<Integer, ByteBuffer> lower = new HashMap<>();
  private final Map<Integer, ByteBuffer> upper = new HashMap<>();

  private RowGroupMetrics() {}

  public static Metrics of(List<BlockMetadata> rowGroups, List<FileColumn> columns) {
    RowGroupMetrics metrics = new RowGroupMetrics();
    long rows = rowGroups.stream().mapToLong(BlockMetadata::rowCount).sum();
    for (FileColumn column : columns) {
      ColumnIO stored = column.stored();
      if (stored != null && stored.getType().isPrimitive() && stored.getRepetitionLevel() == 0) {
        metrics.values.put(column.field().fieldId(), rows);
        metrics.add(
            column,
            Decoding.of(stored, column, Origin.OURS).filter(Decoding::comparableBounds).isPresent(),
            rowGroups.stream().flatMap(group -> chunks(group, stored)).toList());
      }
    }
    return new Metrics(
        rows, metrics.sizes, metrics.values, metrics.nulls, null, metrics.lower, metrics.upper);
  }

  /** The row groups in which the filter may be true of some row. */
  public static List<BlockMetadata> matching(
      List<BlockMetadata> rowGroups, Schema schema, List<FileColumn> columns, Expression filter) {
    if (filter.op() == Expression.Operation.TRUE) {
      return rowGroups;
    }
    InclusiveMetricsEvaluator evaluator = new InclusiveMetricsEvaluator(schema, filter);
    Set<Integer> used = Binder.boundReferences(schema.asStruct(), List.of(filter), true);
    List<FileColumn> filtered =
        columns.stream().filter(column -> used.contains(column.field().fieldId())).toList();
    return rowGroups.stream()
        .filter(group -> evaluator.eval(asFile(List.of(group), filtered)))
        .toList();
  }

  /** Whether the filter may be true of rows in which some columns have these values. */
  public static boolean mayMatch(
      TableSchema schema, Map<Integer, Channel.Constant> byPosition, Expression filter) {
    RowGroupMetrics known = new RowGroupMetrics();
    byPosition.forEach(
        (position, constant) -> {
          int id = schema.field(position).fieldId();
          Object value = constant.value();
          known.values.put(id, 1L);
          known.nulls.put(id, value == null ? 1L : 0L);
          if (value != null && IcebergTypes.isOrdered(constant.type())) {
            known.lower.put(
                id,
                Conversions.toByteBuffer(
                    schema.field(position).type(), IcebergTypes.value(constant.type(), value)));
          }
        });
    return new InclusiveMetricsEvaluator(schema.iceberg(), filter)
        .eval(
            asFile(
                new Metrics(1L, null, known.values, known.nulls, null, known.lower, known.lower)));
  }

  /** Row groups described as if they were a table's data file. */
  public static DataFile asFile(List<BlockMetadata> rowGroups, List<FileColumn> columns) {
    return asFile(of(rowGroups, columns));
  }

  private static DataFile asFile(Metrics metrics) {
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath("rows.parquet")
        .withFileSizeInBytes(0)
        .withMetrics(metrics)
        .build();
  }

  static Stream<ColumnChunkMetadata> chunks(BlockMetadata rowGroup, ColumnIO column) {
    return rowGroup.columns().stream()
        .filter(chunk -> chunk.getPath().iterator().next().equals(column.getName()));
  }

  private void add(FileColumn column, boolean comparable, List<ColumnChunkMetadata> chunks) {
    int id = column.field().fieldId();
    sizes.put(id, chunks.stream().mapToLong(ColumnChunkMetadata::getTotalSize).sum());
    if (chunks.stream().anyMatch(chunk -> chunk.getStatistics() == null)) {
      return;
    }
    // A count of zero proves nothing without bounds: writers drop both for long values.
    if (chunks.stream()
        .allMatch(
            chunk ->
                chunk.getStatistics().isNumNullsSet()
                    && (chunk.getStatistics().hasNonNullValue() || isAllNull(chunk)))) {
      nulls.put(id, chunks.stream().mapToLong(chunk -> chunk.getStatistics().getNumNulls()).sum());
    }
    if (comparable && IcebergTypes.isOrdered(column.type())) {
      addBounds(id, column.field().type().asPrimitiveType(), chunks);
    }
  }

  private void addBounds(int id, Type.PrimitiveType type, List<ColumnChunkMetadata> chunks) {
    List<Object> ends = new ArrayList<>();
    for (ColumnChunkMetadata chunk : chunks) {
      Statistics<?> statistics = chunk.getStatistics();
      if (statistics.hasNonNullValue()) {
        ends.add(value(type, statistics.genericGetMin()));
        ends.add(value(type, statistics.genericGetMax()));
      } else if (!isAllNull(chunk)) {
        return;
      }
    }
    if (ends.isEmpty() || ends.contains(null)) {
      return;
    }
    Comparator<Object> order = Comparators.forType(type);
    Object least = Collections.min(ends, order);
    Object greatest = Collections.max(ends, order);
    if (least instanceof String text) {
      least = UnicodeUtil.truncateStringMin(text, TEXT_BOUND_LENGTH);
      greatest = UnicodeUtil.truncateStringMax((String) greatest, TEXT_BOUND_LENGTH);
    }
    lower.put(id, Conversions.toByteBuffer(type, least));
    if (greatest != null) {
      upper.put(id, Conversions.toByteBuffer(type, greatest));
    }
  }

  private static boolean isAllNull(ColumnChunkMetadata chunk) {
    return chunk.getStatistics().getNumNulls() == chunk.getValueCount();
  }

  /** Null for a bound that its writer cut in the middle of a character. */
  private static @Nullable Object value(Type.PrimitiveType type, Object stored) {
    return switch (type) {
      case Types.DecimalType decimal ->
          new BigDecimal(
              stored instanceof Binary bytes
                  ? new BigInteger(bytes.getBytes())
                  : BigInteger.valueOf(((Number) stored).longValue()),
              decimal.scale());
      case Types.StringType _ ->
          Utf8.isWellFormed(((Binary) stored).getBytes())
              ? ((Binary) stored).toStringUsingUTF8()
              : null;
      case Types.LongType _ -> Long.valueOf(((Number) stored).longValue());
      default -> stored;
    };
  }
}
