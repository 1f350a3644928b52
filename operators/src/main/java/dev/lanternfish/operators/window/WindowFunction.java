package dev.lanternfish.operators.window;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.plan.Window;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window function over some sorted rows. It is asked about each row in turn. */
@FunctionalInterface
interface WindowFunction {
  @Nullable Object at(int row);

  static WindowFunction create(Window.Function call, SortedRows rows, ZoneId zone) {
    List<Vector> arguments = call.arguments().stream().map(rows::column).toList();
    Frames frames = new Frames(call.frame(), rows);
    return switch (call.function()) {
      case "row_number" -> row -> row - rows.partitionStart(row) + 1L;
      case "rank" -> row -> rows.peersStart(row, 0) - rows.partitionStart(row) + 1L;
      case "dense_rank" -> row -> (long) rows.denseRank(row);
      case "percent_rank" ->
          row ->
              (rows.peersStart(row, 0) - rows.partitionStart(row))
                  / Math.max(1.0, partitionSize(rows, row) - 1);
      case "cume_dist" ->
          row ->
              (rows.peersStart(row, 1) - rows.partitionStart(row))
                  / (double) partitionSize(rows, row);
      case "ntile" ->
          row ->
              ntile(
                  arguments.getFirst().get(rows.partitionStart(row)),
                  row - rows.partitionStart(row),
                  partitionSize(rows, row));
      case "lag" -> row -> shifted(arguments, rows, row, -1);
      case "lead" -> row -> shifted(arguments, rows, row, 1);
      case "first_value" -> row -> nth(arguments.getFirst(), frames.at(row), 1L);
      case "last_value" ->
          row ->
              frames.at(row).reversed().stream()
                  .filter(span -> span.size() > 0)
                  .findFirst()
                  .map(span -> arguments.getFirst().get(span.end() - 1))
                  .orElse(null);
      case "nth_value" ->
          row -> nth(arguments.getFirst(), frames.at(row), arguments.get(1).get(row));
      default -> new FramedAggregate(call, rows, frames, zone);
    };
  }

  private static int partitionSize(SortedRows rows, int row) {
    return rows.partitionEnd(row) - rows.partitionStart(row);
  }

  private static @Nullable Object ntile(@Nullable Object argument, int index, int size) {
    if (!(argument instanceof Long buckets)) {
      return null;
    }
    if (buckets <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
          "argument of ntile must be greater than zero");
    }
    long small = size / buckets;
    long larger = size % buckets;
    return 1 + (index < larger * (small + 1) ? index / (small + 1) : (index - larger) / small);
  }

  private static @Nullable Object shifted(
      List<Vector> arguments, SortedRows rows, int row, int direction) {
    if (!((arguments.size() > 1 ? arguments.get(1).get(row) : (Object) 1L)
        instanceof Long offset)) {
      return null;
    }
    long source = row + direction * offset;
    if (source >= rows.partitionStart(row) && source < rows.partitionEnd(row)) {
      return arguments.getFirst().get((int) source);
    }
    return arguments.size() > 2 ? arguments.get(2).get(row) : null;
  }

  private static @Nullable Object nth(
      Vector values, List<Frames.Span> frame, @Nullable Object argument) {
    if (!(argument instanceof Long place)) {
      return null;
    }
    if (place <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
          "argument of nth_value must be greater than zero");
    }
    long skip = place - 1;
    for (Frames.Span span : frame) {
      if (skip < span.size()) {
        return values.get(span.start() + (int) skip);
      }
      skip -= span.size();
    }
    return null;
  }
}
