package dev.lanternfish.expr.function;

import java.util.stream.Stream;

/** A set-returning function. */
@FunctionalInterface
public interface SetFunction extends Implementation {
  /**
   * Its rows, lazily: the values themselves if it has one column, and else a list for each row. A
   * text may be a Slice.
   */
  Stream<?> apply(Row arguments);
}
