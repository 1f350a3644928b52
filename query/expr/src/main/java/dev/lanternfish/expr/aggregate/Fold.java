package dev.lanternfish.expr.aggregate;

import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of an aggregate for one group, for the functions that need no tight loop. */
interface Fold {
  /** Adds a row, and returns about how many bytes the state grew by. */
  long add(List<Vector> arguments, int row);

  /** As {@link Accumulator#remove}. */
  default boolean remove(List<Vector> arguments, int row) {
    return false;
  }

  @Nullable Object result();

  /** A fold that can be computed in parts. */
  interface Mergeable extends Fold {
    void save(SliceOutput out);

    /** Returns about how many bytes the state grew by. */
    long merge(SliceInput saved);
  }
}
