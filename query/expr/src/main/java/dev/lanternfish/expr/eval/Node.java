package dev.lanternfish.expr.eval;

import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;

/** A compiled expression. It keeps state between batches, so it belongs to one thread at a time. */
@FunctionalInterface
public interface Node {
  /** One value for each of the rows, of which there is at least one. */
  Vector evaluate(Rows rows);

  /** The rows for which a condition is true. */
  default Selection filter(Rows rows) {
    return Selection.whereTrue(evaluate(rows));
  }
}
