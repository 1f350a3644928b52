package dev.lanternfish.expr.aggregate;

import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** array_agg. */
final class ArrayFold implements Fold {
  private final List<@Nullable Object> elements = new ArrayList<>();

  @Override
  public long add(List<Vector> arguments, int row) {
    Object element = arguments.getFirst().get(row);
    elements.add(element);
    return Long.BYTES + Values.weigh(element);
  }

  @Override
  public @Nullable Object result() {
    return elements.isEmpty() ? null : new ArrayList<>(elements);
  }
}
