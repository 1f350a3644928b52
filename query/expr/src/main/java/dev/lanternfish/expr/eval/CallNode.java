package dev.lanternfish.expr.eval;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.library.Comparison;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Patchwork;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;

/**
 * Calls a kernel. Rows with a NULL argument are kept from a strict one, so its loop has no such
 * case.
 */
record CallNode(
    Kernel kernel, boolean strict, List<Node> arguments, SqlType type, StatementContext context)
    implements Node {
  @Override
  public Vector evaluate(Rows rows) {
    return apply(evaluateArguments(rows), rows.size());
  }

  @Override
  public Selection filter(Rows rows) {
    List<Vector> values = evaluateArguments(rows);
    Selection direct =
        kernel instanceof Comparison comparison
            ? comparison.select(values.getFirst(), values.getLast())
            : null;
    return direct != null ? direct : Selection.whereTrue(apply(values, rows.size()));
  }

  private List<Vector> evaluateArguments(Rows rows) {
    List<Vector> values = new ArrayList<>(arguments.size());
    for (Node argument : arguments) {
      values.add(argument.evaluate(rows));
    }
    return values;
  }

  private Vector apply(List<Vector> values, int size) {
    boolean[] nulls = strict ? Predicates.anyNull(values, size) : null;
    if (nulls == null) {
      return call(values, size);
    }
    Selection present = Selection.where(nulls, size, false);
    if (present.size() == 0) {
      return new ConstantVector(type, null, size);
    }
    values.replaceAll(present::of);
    return new Patchwork(type, size).add(present, call(values, present.size())).build();
  }

  private Vector call(List<Vector> values, int size) {
    CancellationCheck.spend(size);
    try {
      return kernel.apply(new Kernel.Batch(values, size, type, context));
    } catch (ArithmeticException | DateTimeException e) {
      // Kernels use exact arithmetic and java.time, and leave it to this place to name an overflow.
      throw Errors.outOfRange(type);
    }
  }
}
