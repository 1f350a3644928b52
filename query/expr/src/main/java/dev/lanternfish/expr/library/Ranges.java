package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.value.Times;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Tests of ranges. There is no range type: the binder passes each range as its two ends and its
 * bounds, such as {@code [)}.
 */
final class Ranges {
  /** Among the edges at one value, those that leave it out lie after it or before it. */
  private record Edge(@Nullable Object value, int side) {}

  private record Range(Edge lower, Edge upper) {}

  private final Row row;
  private final Kind kind;
  private final Comparator<Object> order;

  private Ranges(Row row) {
    this.row = row;
    this.kind = row.type(0).kind();
    this.order = Ordering.ofValues(row.type(0));
  }

  static void declare(Library library) {
    library
        .add("ends_overlap(O, O, text, O, O, text) bool", row -> new Ranges(row).overlap())
        .seesNulls();
    library
        .add("ends_contain(O, O, text, O, O, text) bool", row -> new Ranges(row).contain())
        .seesNulls();
    library.add("ends_hold(O, O, text, O) bool", row -> new Ranges(row).hold()).seesNulls();
  }

  private boolean overlap() {
    Range first = range(0);
    Range second = range(3);
    return !isEmpty(first)
        && !isEmpty(second)
        && inOrder(first.lower, second.upper)
        && inOrder(second.lower, first.upper);
  }

  private boolean contain() {
    Range outer = range(0);
    Range inner = range(3);
    return isEmpty(inner) || contains(outer, inner);
  }

  private @Nullable Boolean hold() {
    Range range = range(0);
    Edge point = new Edge(row.nullable(3), 0);
    return point.value == null ? null : contains(range, new Range(point, point));
  }

  private boolean contains(Range outer, Range inner) {
    return inOrder(outer.lower, inner.lower) && inOrder(inner.upper, outer.upper);
  }

  private boolean isEmpty(Range range) {
    return !inOrder(range.lower, range.upper);
  }

  private boolean inOrder(Edge first, Edge second) {
    if (first.value == null || second.value == null) {
      return (first.value == null ? first.side : 0) <= (second.value == null ? second.side : 0);
    }
    int sign = order.compare(first.value, second.value);
    return sign < 0 || (sign == 0 && first.side <= second.side);
  }

  private Range range(int index) {
    if (!(row.nullable(index + 2) instanceof String bounds)) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
    }
    if (bounds.length() != 2
        || "[(".indexOf(bounds.charAt(0)) < 0
        || "])".indexOf(bounds.charAt(1)) < 0) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid range bound flags");
    }
    Object lower = row.nullable(index);
    Object upper = row.nullable(index + 1);
    if (lower != null && upper != null && order.compare(lower, upper) > 0) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION,
          "range lower bound must be less than or equal to range upper bound");
    }
    return new Range(edge(lower, bounds.startsWith("["), 1), edge(upper, bounds.endsWith("]"), -1));
  }

  /** A NULL end lies beyond every value. Whole numbers and dates step to the first one inside. */
  private Edge edge(@Nullable Object value, boolean included, int inward) {
    if (value == null || included) {
      return new Edge(value, value == null ? -inward : 0);
    }
    boolean steps =
        kind == Kind.DATE
            ? !Times.isInfiniteDate((Long) value)
            : kind == Kind.INTEGER || kind == Kind.BIGINT;
    return steps ? new Edge(Math.addExact((Long) value, inward), 0) : new Edge(value, inward);
  }
}
