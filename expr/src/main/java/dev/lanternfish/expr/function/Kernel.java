package dev.lanternfish.expr.function;

import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import java.util.List;

/** A scalar function over a batch. A strict function's kernel is never given a NULL. */
@FunctionalInterface
public non-sealed interface Kernel extends Implementation {
  Vector apply(Batch batch);

  static Kernel byRow(RowFunction function) {
    return function::applyToAll;
  }

  /** The arguments of one call for {@code size} rows, and the type of its result. */
  record Batch(List<Vector> arguments, int size, SqlType type, StatementContext context) {
    public Vector argument(int index) {
      return arguments.get(index);
    }

    public Batch withArguments(Vector... others) {
      return new Batch(List.of(others), size, type, context);
    }

    public Vector result(long[] values) {
      return new LongVector(type, size, values, null);
    }
  }
}
