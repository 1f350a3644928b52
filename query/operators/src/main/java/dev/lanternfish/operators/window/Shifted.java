package dev.lanternfish.operators.window;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** lag, whose direction is -1, and lead. */
record Shifted(List<Integer> arguments, CurrentRow row, int direction) implements WindowFunction {
  @Override
  public long lastRowNeeded() {
    return source() instanceof Long source ? source : row.number();
  }

  @Override
  public @Nullable Object value() {
    if (!(source() instanceof Long source)) {
      return null;
    }
    if (source >= row.partitionStart() && source < row.partitionEnd()) {
      return row.rows().value(arguments.getFirst(), source);
    }
    return arguments.size() > 2 ? row.value(arguments.get(2)) : null;
  }

  private @Nullable Long source() {
    return (arguments.size() > 1 ? row.value(arguments.get(1)) : (Object) 1L) instanceof Long offset
        ? row.number() + direction * offset
        : null;
  }
}
