package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** An aggregate whose state is one value of its input's type. */
final class Reduction implements Accumulator {
  private final BinaryOperator<Object> combine;
  private @Nullable Object[] values = {};
  private long valueBytes;

  Reduction(BinaryOperator<Object> combine) {
    this.combine = combine;
  }

  /** About what a value takes on the heap. */
  static long weigh(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> 48 + 2L * text.length();
      case Slice bytes -> 48L + bytes.length();
      case List<?> elements -> 48 + elements.stream().mapToLong(Reduction::weigh).sum();
      default -> 48;
    };
  }

  @Override
  public void growTo(int groupCount) {
    values = ObjectArrays.grow(values, groupCount);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      Object next = arguments.getFirst().get(row);
      Object kept = values[groups[row]];
      if (next != null) {
        values[groups[row]] = kept == null ? next : combine.apply(kept, next);
        valueBytes += weigh(values[groups[row]]) - weigh(kept);
      }
    }
  }

  @Override
  public @Nullable Object result(int group) {
    return values[group];
  }

  @Override
  public long bytes() {
    return (long) values.length * Long.BYTES + valueBytes;
  }
}
