package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.Functions;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.accumulator.Accumulator;
import dev.lanternfish.operators.accumulator.Accumulators;
import dev.lanternfish.plan.Window;
import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over each row's frame. A frame that only grows at its end goes on from the last one.
 * Any other starts afresh, but takes whole blocks of rows from partial results that are computed
 * once.
 */
final class FramedAggregate implements WindowFunction {
  private static final int BLOCK_ROWS = 256;

  private final SortedRows rows;
  private final Frames frames;
  private final Supplier<Accumulator> create;
  private final List<Vector> arguments;

  private final @Nullable Vector filter;

  /** All zeros: there is one group. */
  private final int[] groups;

  /** Null if the aggregate cannot be split, or if splitting would change a float's rounding. */
  private final @Nullable SqlType stateType;

  private final Map<Integer, Vector> blockStates = new HashMap<>();
  private Accumulator accumulator;
  private Frames.Span covered = new Frames.Span(-1, -1);
  private @Nullable Object result;

  FramedAggregate(Window.Function call, SortedRows rows, Frames frames, ZoneId zone) {
    this.rows = rows;
    this.frames = frames;
    arguments = call.arguments().stream().map(rows::column).toList();
    List<SqlType> types = arguments.stream().map(Vector::type).toList();
    create =
        () -> {
          Accumulator created = Accumulators.create(call.function(), types, call.type(), zone);
          created.growTo(1);
          return created;
        };
    stateType =
        call.type().layout() == Layout.DOUBLE && !Set.of("min", "max").contains(call.function())
            ? null
            : Functions.aggregateStateType(call.function(), types);
    groups = new int[rows.size()];
    filter = call.filter() == null ? null : rows.column(call.filter());
    accumulator = create.get();
  }

  @Override
  public @Nullable Object at(int row) {
    List<Frames.Span> frame = frames.at(row);
    Frames.Span first = frame.getFirst();
    if (frame.size() == 1 && first.equals(covered)) {
      return result;
    }
    if (frame.size() == 1 && first.start() == covered.start() && first.end() > covered.end()) {
      add(accumulator, covered.end(), first.end());
    } else {
      accumulator = create.get();
      frame.forEach(this::addInBlocks);
    }
    covered = first;
    result = accumulator.result(0);
    rows.addWork(accumulator.bytes() / Long.BYTES);
    return result;
  }

  private void addInBlocks(Frames.Span span) {
    int next = span.start();
    while (next < span.end()) {
      // The largest block that starts here and ends within the span. Each size is 16 of the one
      // before.
      int size = 0;
      for (long larger = BLOCK_ROWS;
          stateType != null && next % larger == 0 && next + larger <= span.end();
          larger *= 16) {
        size = (int) larger;
      }
      if (size == 0) {
        size = Math.min(span.end() - next, BLOCK_ROWS - next % BLOCK_ROWS);
        add(accumulator, next, next + size);
      } else {
        accumulator.merge(new int[1], blockState(next, size));
        rows.addWork(16);
      }
      next += size;
    }
  }

  private Vector blockState(int start, int size) {
    // A block's middle row belongs to no other block as its middle.
    return blockStates.computeIfAbsent(
        start + size / 2,
        _ -> {
          Accumulator block = create.get();
          add(block, start, start + size);
          SqlType type = requireNonNull(stateType);
          return Vector.of(type, Values.block(type, Collections.singletonList(block.state(0))));
        });
  }

  private void add(Accumulator target, int from, int to) {
    if (filter == null) {
      target.add(groups, arguments, from, to);
    } else {
      for (int row = from; row < to; row++) {
        if (Boolean.TRUE.equals(filter.get(row))) {
          target.add(groups, arguments, row, row + 1);
        }
      }
    }
    rows.addWork(to - from);
  }
}
