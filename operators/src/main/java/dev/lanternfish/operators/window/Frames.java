package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.Window;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the rows of each row's frame. */
final class Frames {
  /** The rows from {@code start} up to {@code end}. */
  record Span(int start, int end) {
    int size() {
      return end - start;
    }
  }

  private final Window.Frame frame;
  private final SortedRows rows;

  Frames(Window.Frame frame, SortedRows rows) {
    this.frame = frame;
    this.rows = rows;
  }

  /** The frame, in order. It is one span, which may be empty, unless EXCLUDE cuts it up. */
  List<Span> at(int row) {
    int start = edge(frame.start(), row, 0);
    int end = Math.max(start, edge(frame.end(), row, 1));
    if (frame.exclusion() == Window.Exclusion.NO_OTHERS) {
      return List.of(new Span(start, end));
    }
    Span self = new Span(Math.clamp(row, start, end), Math.clamp(row + 1, start, end));
    Span cut =
        frame.exclusion() == Window.Exclusion.CURRENT_ROW
            ? self
            : new Span(
                Math.clamp(rows.peersStart(row, 0), start, end),
                Math.clamp(rows.peersStart(row, 1), start, end));
    return List.of(
        new Span(start, cut.start()),
        frame.exclusion() == Window.Exclusion.TIES ? self : new Span(start, start),
        new Span(cut.end(), end));
  }

  /**
   * @param past 0 for the first row at the bound, 1 for the first row past it
   */
  private int edge(Window.Bound bound, int row, int past) {
    int first = rows.partitionStart(row);
    int end = rows.partitionEnd(row);
    long edge =
        switch (bound.kind()) {
          case UNBOUNDED_PRECEDING -> first;
          case UNBOUNDED_FOLLOWING -> end;
          case CURRENT_ROW ->
              frame.unit() == Window.Unit.ROWS ? row + past : rows.peersStart(row, past);
          case PRECEDING, FOLLOWING ->
              switch (frame.unit()) {
                case ROWS -> row + distance(bound, row) + past;
                case GROUPS -> rows.peersStart(row, distance(bound, row) + past);
                case RANGE ->
                    search(rows.column(requireNonNull(bound.offset())).get(row), first, end, past);
              };
        };
    return Math.clamp(edge, first, end);
  }

  private long distance(Window.Bound bound, int row) {
    if (!(rows.column(requireNonNull(bound.offset())).get(row) instanceof Long distance)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
    if (distance < 0) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
    }
    return Math.min(distance, Integer.MAX_VALUE)
        * (bound.kind() == Window.BoundKind.PRECEDING ? -1 : 1);
  }

  private int search(@Nullable Object limit, int first, int end, int past) {
    SortKey key = rows.firstOrderKey();
    Vector values = rows.column(key.column());
    Comparator<Object> ascending = Ordering.ofValues(values.type());
    Comparator<Object> directed = key.descending() ? ascending.reversed() : ascending;
    Comparator<Object> order =
        key.nullsFirst() ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed);
    int low = first;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Integer.signum(order.compare(values.get(middle), limit)) < past) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
