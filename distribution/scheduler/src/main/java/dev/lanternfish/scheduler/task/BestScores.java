package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import java.util.function.DoubleUnaryOperator;

/** The best scores among the rows that a task's scan has given to its top-k. Thread-safe. */
final class BestScores {
  private final TopKPath path;
  private final DoubleUnaryOperator scoreOfKey;
  private final DoubleHeapPriorityQueue worstFirst = new DoubleHeapPriorityQueue();
  private volatile double toBeat = Double.NEGATIVE_INFINITY;

  /**
   * @param scoreOfKey is greater for a better value of the first sort key
   */
  BestScores(TopKPath path, DoubleUnaryOperator scoreOfKey) {
    this.path = path;
    this.scoreOfKey = scoreOfKey;
  }

  void observe(Page output) {
    if (output.getPositionCount() > 0) {
      add(path.keysOf(output));
    }
  }

  private synchronized void add(Block keys) {
    for (int row = 0; row < keys.getPositionCount(); row++) {
      if (Values.read(SqlType.DOUBLE, keys, row) instanceof Double key && Double.isFinite(key)) {
        worstFirst.enqueue(scoreOfKey.applyAsDouble(key));
        if (worstFirst.size() > path.top.count()) {
          worstFirst.dequeueDouble();
        }
      }
    }
    if (worstFirst.size() == path.top.count()) {
      toBeat = worstFirst.firstDouble();
    }
  }

  /** The worst of the best, or negative infinity until there are enough. */
  double toBeat() {
    return toBeat;
  }
}
