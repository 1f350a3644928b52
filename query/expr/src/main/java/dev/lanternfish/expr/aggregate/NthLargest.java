package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * {@code nth_largest(value, n)}, or the least value if there are fewer. It holds only n of them.
 */
final class NthLargest implements Fold.Mergeable {
  private static final int BYTES_PER_VALUE = 32;

  private final PriorityQueue<Double> largest = new PriorityQueue<>();
  private long wanted = 1;

  @Override
  public long add(List<Vector> arguments, int row) {
    for (Vector argument : arguments) {
      if (argument.nulls() instanceof boolean[] nulls && nulls[row]) {
        return 0;
      }
    }
    wanted = Math.max(wanted, arguments.getLast().longs()[row]);
    return offer(Double.longBitsToDouble(arguments.getFirst().longs()[row]));
  }

  private long offer(double value) {
    if (largest.size() < wanted) {
      largest.add(value);
      return BYTES_PER_VALUE;
    }
    if (Double.compare(value, largest.element()) > 0) {
      largest.remove();
      largest.add(value);
    }
    return 0;
  }

  @Override
  public @Nullable Object result() {
    return largest.peek();
  }

  @Override
  public void save(SliceOutput out) {
    out.appendLong(wanted).appendInt(largest.size());
    largest.forEach(out::writeDouble);
  }

  @Override
  public long merge(SliceInput saved) {
    wanted = Math.max(wanted, saved.readLong());
    long grown = 0;
    for (int left = saved.readInt(); left > 0; left--) {
      grown += offer(saved.readDouble());
    }
    return grown;
  }
}
