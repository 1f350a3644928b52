package dev.lanternfish.tables.parquet;

import dev.lanternfish.tables.schema.IcebergTypes;
import io.trino.parquet.metadata.BlockMetadata;
import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionVisitors;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of a row group whose pages' bounds do not rule a filter out. It knows comparisons
 * of integers, dates and times.
 */
final class PagePruning extends ExpressionVisitors.ExpressionVisitor<RoaringBitmap> {
  /** Reading a smaller chunk whole costs less than a request for the index. */
  private static final int SMALL_CHUNK_BYTES = 128 << 10;

  private final BlockMetadata rowGroup;
  private final List<FileColumn> columns;
  private final Origin origin;
  private final Supplier<PageIndexes> indexes;
  private final Map<Integer, Optional<List<PageRange>>> pagesByField = new HashMap<>();

  private record PageRange(long firstRow, long endRow, long least, long greatest) {}

  PagePruning(
      BlockMetadata rowGroup,
      List<FileColumn> columns,
      Origin origin,
      Supplier<PageIndexes> indexes) {
    this.rowGroup = rowGroup;
    this.columns = columns;
    this.origin = origin;
    this.indexes = indexes;
  }

  @Override
  public RoaringBitmap alwaysTrue() {
    return RoaringBitmap.bitmapOfRange(0, rowGroup.rowCount());
  }

  @Override
  public RoaringBitmap alwaysFalse() {
    return new RoaringBitmap();
  }

  @Override
  public RoaringBitmap not(RoaringBitmap result) {
    return alwaysTrue();
  }

  @Override
  public RoaringBitmap and(RoaringBitmap left, RoaringBitmap right) {
    return RoaringBitmap.and(left, right);
  }

  @Override
  public RoaringBitmap or(RoaringBitmap left, RoaringBitmap right) {
    return RoaringBitmap.or(left, right);
  }

  @Override
  public <T> RoaringBitmap predicate(UnboundPredicate<T> predicate) {
    return alwaysTrue();
  }

  @Override
  public <T> RoaringBitmap predicate(BoundPredicate<T> predicate) {
    if (predicate.op() == Expression.Operation.IS_NULL) {
      List<FileColumn> tested =
          columns.stream()
              .filter(column -> column.field().fieldId() == predicate.ref().fieldId())
              .toList();
      return RowGroupMetrics.of(List.of(rowGroup), tested).nullValueCounts().containsValue(0L)
          ? alwaysFalse()
          : alwaysTrue();
    }
    Object literal =
        predicate.isLiteralPredicate() ? predicate.asLiteralPredicate().literal().value() : null;
    if (!(literal instanceof Long || literal instanceof Integer)) {
      return alwaysTrue();
    }
    long value = ((Number) literal).longValue();
    Optional<List<PageRange>> pages =
        pagesByField.computeIfAbsent(predicate.ref().fieldId(), this::pages);
    if (pages.isEmpty()) {
      return alwaysTrue();
    }
    RoaringBitmap rows = new RoaringBitmap();
    for (PageRange page : pages.get()) {
      if (mayMatch(page, predicate.op(), value)) {
        rows.add(page.firstRow, page.endRow);
      }
    }
    return rows;
  }

  private static boolean mayMatch(PageRange page, Expression.Operation operation, long value) {
    return switch (operation) {
      case EQ -> page.least <= value && value <= page.greatest;
      case LT -> page.least < value;
      case LT_EQ -> page.least <= value;
      case GT -> page.greatest > value;
      case GT_EQ -> page.greatest >= value;
      default -> true;
    };
  }

  /** A column's pages that hold a value. Empty if their bounds are not known. */
  private Optional<List<PageRange>> pages(int fieldId) {
    for (FileColumn column : columns) {
      ColumnIO stored = column.stored();
      if (column.field().fieldId() == fieldId
          && stored != null
          && stored.getType().isPrimitive()
          && IcebergTypes.isOrdered(column.type())
          && Decoding.of(stored, column, origin).filter(Decoding::comparableBounds).isPresent()) {
        return RowGroupMetrics.chunks(rowGroup, stored).findFirst().flatMap(this::pages);
      }
    }
    return Optional.empty();
  }

  private Optional<List<PageRange>> pages(ColumnChunkMetadata chunk) {
    PrimitiveTypeName type = chunk.getPrimitiveType().getPrimitiveTypeName();
    if ((type != PrimitiveTypeName.INT32 && type != PrimitiveTypeName.INT64)
        || chunk.getColumnIndexReference() == null
        || chunk.getTotalUncompressedSize() <= SMALL_CHUNK_BYTES) {
      return Optional.empty();
    }
    PageOffsets offsets = indexes.get().offsets(chunk, rowGroup.rowCount()).orElse(null);
    ColumnIndex bounds = indexes.get().bounds(chunk).orElse(null);
    if (offsets == null
        || bounds == null
        || bounds.getNull_pagesSize() != offsets.count()
        || !IntStream.range(0, offsets.count())
            .allMatch(page -> isSound(bounds, offsets, page, type))) {
      return Optional.empty();
    }
    return Optional.of(
        IntStream.range(0, offsets.count())
            .filter(page -> !bounds.getNull_pages().get(page))
            .mapToObj(
                page ->
                    new PageRange(
                        offsets.firstRow(page),
                        offsets.firstRow(page + 1),
                        value(bounds.getMin_values().get(page), type),
                        value(bounds.getMax_values().get(page), type)))
            .toList());
  }

  /** Some writers mark a page as all NULL if they merely have no bounds for it. */
  private static boolean isSound(
      ColumnIndex bounds, PageOffsets offsets, int page, PrimitiveTypeName type) {
    return bounds.getNull_pages().get(page)
        ? page < bounds.getNull_countsSize()
            && bounds.getNull_counts().get(page)
                == offsets.firstRow(page + 1) - offsets.firstRow(page)
        : value(bounds.getMin_values().get(page), type)
            <= value(bounds.getMax_values().get(page), type);
  }

  private static long value(ByteBuffer plain, PrimitiveTypeName type) {
    ByteBuffer bytes = plain.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    return type == PrimitiveTypeName.INT32 ? bytes.getInt() : bytes.getLong();
  }
}
