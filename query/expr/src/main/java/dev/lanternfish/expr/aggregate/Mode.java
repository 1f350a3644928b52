package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.vector.Vector;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first of the most frequent values, from values in order. */
final class Mode implements Fold {
  private final Comparator<Object> order;
  private @Nullable Object current;
  private long currentCount;
  private @Nullable Object best;
  private long bestCount;

  Mode(SqlType type) {
    order = Ordering.ofValues(type);
  }

  @Override
  public long add(List<Vector> arguments, int row) {
    Object value = arguments.getFirst().get(row);
    if (current == null || order.compare(current, value) != 0) {
      current = value;
      currentCount = 0;
    }
    if (++currentCount > bestCount) {
      best = current;
      bestCount = currentCount;
    }
    return 0;
  }

  @Override
  public @Nullable Object result() {
    return best;
  }
}
