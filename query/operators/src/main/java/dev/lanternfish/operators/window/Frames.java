package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.Window;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Finds the rows of the current row's frame. */
final class Frames {
  /** Further than any partition reaches, and small enough to add to a row's number. */
  private static final long FARTHEST = 1L << 60;

  /** The rows from {@code start} up to {@code end}. */
  record Span(long start, long end) {
    long size() {
      return end - start;
    }
  }

  private final Window.Frame frame;
  private final Window node;
  private final CurrentRow row;

  /** Under RANGE with an offset, where the start and the end last were. They only move forward. */
  private final long[] reached = new long[2];

  private final Supplier<Comparator<Object>> order = Suppliers.memoize(this::order);

  Frames(Window.Frame frame, Window node, CurrentRow row) {
    this.frame = frame;
    this.node = node;
    this.row = row;
  }

  /** Searches for the frame's ends, and returns false if it must be called again after a pause. */
  boolean seek() {
    return seek(frame.start(), 0) && seek(frame.end(), 1);
  }

  /** As {@link WindowFunction#lastRowNeeded}. Only the row after its peers shows where they end. */
  long lastRowNeeded() {
    Window.Bound end = frame.end();
    if (end.kind() == Window.BoundKind.CURRENT_ROW) {
      return frame.unit() == Window.Unit.ROWS ? row.number() : row.peersStart(1);
    }
    return frame.unit() == Window.Unit.ROWS && end.offset() != null
        ? row.number() + distance(end)
        : WindowFunction.WHOLE_PARTITION;
  }

  /** The frame, in order. It is one span, which may be empty, unless EXCLUDE cuts it up. */
  List<Span> spans() {
    long start = edge(frame.start(), 0);
    long end = Math.max(start, edge(frame.end(), 1));
    if (frame.exclusion() == Window.Exclusion.NO_OTHERS) {
      return List.of(new Span(start, end));
    }
    Span self =
        new Span(Math.clamp(row.number(), start, end), Math.clamp(row.number() + 1, start, end));
    Span cut =
        frame.exclusion() == Window.Exclusion.CURRENT_ROW
            ? self
            : new Span(
                Math.clamp(row.peersStart(0), start, end),
                Math.clamp(row.peersStart(1), start, end));
    return List.of(
        new Span(start, cut.start()),
        frame.exclusion() == Window.Exclusion.TIES ? self : new Span(start, start),
        new Span(cut.end(), end));
  }

  /**
   * @param past 0 for the first row at the bound, 1 for the first row past it
   */
  private long edge(Window.Bound bound, int past) {
    long edge =
        switch (bound.kind()) {
          case UNBOUNDED_PRECEDING -> row.partitionStart();
          case UNBOUNDED_FOLLOWING -> row.partitionEnd();
          case CURRENT_ROW ->
              frame.unit() == Window.Unit.ROWS ? row.number() + past : row.peersStart(past);
          case PRECEDING, FOLLOWING ->
              switch (frame.unit()) {
                case ROWS -> row.number() + distance(bound) + past;
                case GROUPS -> row.peersStart(distance(bound) + past);
                case RANGE -> reached[past];
              };
        };
    return Math.clamp(edge, row.partitionStart(), row.partitionEnd());
  }

  /** The binder has checked that it is neither NULL nor negative. */
  private long distance(Window.Bound bound) {
    long distance = (Long) requireNonNull(row.value(requireNonNull(bound.offset())));
    return Math.min(distance, FARTHEST) * (bound.kind() == Window.BoundKind.PRECEDING ? -1 : 1);
  }

  private boolean seek(Window.Bound bound, int past) {
    if (frame.unit() != Window.Unit.RANGE || bound.offset() == null) {
      return true;
    }
    Object limit = row.value(bound.offset());
    int column = node.orderBy().getFirst().column();
    reached[past] = Math.max(reached[past], row.partitionStart());
    while (reached[past] < row.partitionEnd()
        && Integer.signum(order.get().compare(row.rows().value(column, reached[past]), limit))
            < past) {
      reached[past]++;
      row.addWork(1);
      if (row.hasWorkedEnough()) {
        return false;
      }
    }
    return true;
  }

  private Comparator<Object> order() {
    SortKey key = node.orderBy().getFirst();
    Comparator<Object> ascending = Ordering.ofValues(node.input().types().get(key.column()));
    Comparator<Object> directed = key.descending() ? ascending.reversed() : ascending;
    return key.nullsFirst() ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed);
  }
}
