package dev.lanternfish.exec;

import io.trino.spi.Page;

/** The first operator of a pipeline. */
public interface SourceOperator extends Operator {
  @Override
  default boolean needsInput() {
    return false;
  }

  @Override
  default void addInput(Page page) {
    throw new IllegalStateException("a source takes no input");
  }

  @Override
  default void finish() {}
}
