package dev.lanternfish.expr.key;

import io.trino.spi.block.Block;

/** Compares two positions of blocks of one type. Two NULLs are equal. */
@FunctionalInterface
public interface BlockOrder {
  int compare(Block left, int leftPosition, Block right, int rightPosition);
}
