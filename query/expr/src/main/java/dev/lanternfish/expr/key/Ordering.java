package dev.lanternfish.expr.key;

import com.google.common.collect.Comparators;
import dev.lanternfish.core.type.Interval;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.value.Intervals;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Texts;
import io.airlift.slice.Slice;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.VariableWidthBlock;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** PostgreSQL's order for each type, with text ordered by its bytes. */
public final class Ordering {
  private Ordering() {}

  /** Whether values of the type can be compared, grouped and sorted. */
  public static boolean isOrderable(SqlType type) {
    return type.kind() == Kind.ARRAY ? isOrderable(type.elementType()) : type.kind() != Kind.JSON;
  }

  /** Whether comparing the stored bytes compares the values. */
  public static boolean isBytewise(SqlType type) {
    return type.layout() == Layout.BYTES
        && type.kind() != Kind.CHAR
        && type.kind() != Kind.NUMERIC
        && type.kind() != Kind.INTERVAL
        && type.kind() != Kind.JSONB;
  }

  /** Compares values in their {@link Values} form that are not NULL. */
  public static Comparator<Object> ofValues(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Comparator.comparing(Boolean.class::cast);
      case SMALLINT, INTEGER, BIGINT, OID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          (a, b) -> Long.compare((Long) a, (Long) b);
      case REAL, DOUBLE -> Comparator.comparingDouble(value -> (Double) value + 0.0);
      case NUMERIC -> Comparator.comparing(BigDecimal.class::cast);
      case INTERVAL -> Comparator.comparing(Interval.class::cast, Intervals.ORDER);
      case BYTEA -> Comparator.comparing(Slice.class::cast);
      case JSONB -> Comparator.comparing(String.class::cast, JsonText::compare);
      case CHAR ->
          Comparator.comparing(value -> Texts.trimTrailingSpaces((String) value), Texts::compare);
      case TEXT, VARCHAR, NAME, UUID, JSON, UNKNOWN ->
          (a, b) -> Texts.compare((String) a, (String) b);
      case ARRAY ->
          Comparator.comparing(
              array -> Collections.<Object>unmodifiableList((List<?>) array),
              Comparators.lexicographical(Comparator.nullsLast(ofValues(type.elementType()))));
    };
  }

  public static BlockOrder ofBlocks(SqlType type, boolean descending, boolean nullsFirst) {
    BlockOrder values = ofValueBlocks(type);
    return (left, leftPosition, right, rightPosition) -> {
      boolean leftNull = left.isNull(leftPosition);
      boolean rightNull = right.isNull(rightPosition);
      if (leftNull || rightNull) {
        return nullsFirst
            ? Boolean.compare(rightNull, leftNull)
            : Boolean.compare(leftNull, rightNull);
      }
      int order =
          values.compare(
              left.getUnderlyingValueBlock(),
              left.getUnderlyingValuePosition(leftPosition),
              right.getUnderlyingValueBlock(),
              right.getUnderlyingValuePosition(rightPosition));
      return descending ? -order : order;
    };
  }

  private static BlockOrder ofValueBlocks(SqlType type) {
    if (type.layout() == Layout.LONG) {
      return (a, i, b, j) ->
          Long.compare(((LongArrayBlock) a).getLong(i), ((LongArrayBlock) b).getLong(j));
    }
    if (isBytewise(type)) {
      return (a, i, b, j) ->
          ((VariableWidthBlock) a).getSlice(i).compareTo(((VariableWidthBlock) b).getSlice(j));
    }
    Comparator<Object> order = ofValues(type);
    return (a, i, b, j) -> order.compare(Values.read(type, a, i), Values.read(type, b, j));
  }
}
